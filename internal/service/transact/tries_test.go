package transact

import (
	"context"
	"errors"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A receiptLedger keeps only receipts.
type receiptLedger struct {
	folderLedger
	receipts map[object.ReceiptID]object.Receipt
	now      time.Time
}

func newReceiptLedger() *receiptLedger {
	return &receiptLedger{receipts: map[object.ReceiptID]object.Receipt{}, now: time.Now()}
}

func (l *receiptLedger) Now() time.Time { return l.now }

func (l *receiptLedger) Receipt(id object.ReceiptID) (object.Receipt, bool) {
	receipt, found := l.receipts[id]
	return receipt, found
}

func (l *receiptLedger) Transact(_ context.Context, _ string, t object.Transaction) (object.Version, error) {
	for _, id := range t.Receipts {
		if _, found := l.receipts[id]; found {
			return 0, errConflict
		}
	}
	for _, id := range t.Receipts {
		l.receipts[id] = object.Receipt{Position: l.Position()}
	}
	return l.Position(), nil
}

var errConflict = object.Refuse(object.Conflict, "nothing was written")

func TestNoEarlierTryWritesOnceARetryHasBeenToldOfAConflict(t *testing.T) {
	ledger := newReceiptLedger()
	for range 10 { // the key can still be used after each
		first := beginRun(t, ledger, Key{{}})
		g, _ := first.bucket.form([]*member{newMember(t.Context(), first, Changes{Removed: []string{"s/seat"}}, nil)})
		if len(g.members) != 1 || first.CheckKey(t.Context()) != nil {
			t.Fatal("the first try was refused")
		}
		onItsWay, _ := g.contents(ledger.Now())
		if err := beginRun(t, ledger, Key{{}}).Conclude(t.Context(), errConflict); !errors.Is(err, errConflict) {
			t.Fatalf("the retry got %v", err)
		}
		if _, err := ledger.Transact(t.Context(), "app", onItsWay); err == nil {
			t.Fatal("the first try then wrote")
		}
		if err := first.CheckKey(t.Context()); !errors.Is(err, errSuperseded) {
			t.Fatalf("its next run got %v", err)
		}
	}
}

func TestATryThatBeginsAfterAConflictRunsOnlyIfItCameAfterItToo(t *testing.T) {
	ledger := newReceiptLedger()
	_ = beginRun(t, ledger, Key{{}}).Conclude(t.Context(), errConflict)
	for fence, want := range map[object.Version]error{ledger.Position(): nil, ledger.Position() - 1: errSuperseded} {
		late := beginRun(t, ledger, Key{{}})
		late.caller.Client = &Client{Fence: fence}
		late.caller.Look = func(_ context.Context, _ Client, at object.Version) Presence { return Presence{Fence: at} }
		if err := late.CheckKey(t.Context()); !errors.Is(err, want) {
			t.Errorf("with a fence of %d it got %v", fence, err)
		}
	}
}

func TestOneTryAtATimeMaySendRequests(t *testing.T) {
	for ending, end := range map[string]func(*Call, *receiptLedger){
		"ends": func(c *Call, _ *receiptLedger) { _ = c.Conclude(t.Context(), nil) },
		"dies": func(_ *Call, l *receiptLedger) { l.now = l.now.Add(leasePeriod) },
	} {
		ledger := newReceiptLedger()
		sender := beginRun(t, ledger, Key{{}})
		rival := beginRun(t, ledger, Key{{}})
		if err := errors.Join(sender.leaseKey(t.Context()), sender.leaseKey(t.Context())); err != nil {
			t.Fatal(err)
		}
		if err := rival.leaseKey(t.Context()); !errors.Is(err, errSuperseded) {
			t.Errorf("a try that began with it got %v", err)
		}
		ledger.now = ledger.now.Add(leasePeriods * leasePeriod)
		if err := beginRun(t, ledger, Key{{}}).CheckKey(t.Context()); !errors.Is(err, ErrStillRunning) {
			t.Errorf("a try that began later got %v", err)
		}
		end(sender, ledger)
		if err := beginRun(t, ledger, Key{{}}).CheckKey(t.Context()); err != nil {
			t.Errorf("once the first %s, a try gets %v", ending, err)
		}
	}
}

// lateTry is for a client that is still waiting, at a box that had yet to hear of the ledger's last entry.
func lateTry(t *testing.T, ledger *receiptLedger, client uint64) *Call {
	try := beginRun(t, ledger, Key{{}})
	try.caller.Client = &Client{ID: client, Fence: ledger.Position() - 1}
	try.caller.Look = func(_ context.Context, _ Client, at object.Version) Presence {
		return Presence{Fence: at, IsWaiting: true}
	}
	return try
}

func sendAndEnd(t *testing.T, try *Call) {
	err := errors.Join(try.leaseKey(t.Context()), try.Conclude(t.Context(), nil))
	if err != nil {
		t.Fatal(err)
	}
}

func TestARetryRunsThoughItsBoxHadYetToHearOfTheLastTrysEnd(t *testing.T) {
	ledger := newReceiptLedger()
	sendAndEnd(t, lateTry(t, ledger, 1))
	for client, want := range map[uint64]error{1: errSuperseded, 2: nil} {
		err := lateTry(t, ledger, client).CheckKey(t.Context())
		if !errors.Is(err, want) {
			t.Errorf("once client 1 has an outcome, a try for client %d gets %v", client, err)
		}
	}
}

func TestATryThatMayBeFromBeforeAConflictIsRefusedThoughItsClientWaits(t *testing.T) {
	ledger := newReceiptLedger()
	_ = lateTry(t, ledger, 2).Conclude(t.Context(), errConflict)
	for later := range uint64(2) {
		err := lateTry(t, ledger, 1).CheckKey(t.Context())
		if !errors.Is(err, errSuperseded) {
			t.Errorf("after %d more tries it gets %v", later, err)
		}
		sendAndEnd(t, lateTry(t, ledger, 3+later))
	}
}
