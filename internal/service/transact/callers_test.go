package transact

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/object"
)

// A gateLedger refuses every transaction that rests on the token "ended", though the box takes that for good. Each takes it a second.
type gateLedger struct{ folderLedger }

func (gateLedger) LastWritten(object.Name) object.Version { return 0 }

func (l gateLedger) Transact(ctx context.Context, _ string, _ object.Transaction) (object.Version, error) {
	time.Sleep(time.Second)
	who, _ := caller.Of(ctx)
	if slices.Contains(who.Tokens, "ended") {
		return 0, object.Refuse(object.Unauthenticated, "a token has expired")
	}
	return l.Position(), nil
}

func TestATokenThatOnlyTheLedgerKnowsToHaveEndedHoldsUpNoOtherCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := New(Config{Ledger: gateLedger{}})
		ctx, cancel := context.WithTimeout(t.Context(), commitTime)
		defer cancel()
		ended := make(chan struct{})
		tokens := []string{"good", "ended", "good", "ended", "", "good", "ended", "good", "ended", "good", "ended", "good"}
		for i, token := range tokens {
			go func() {
				defer func() { ended <- struct{}{} }()
				c, _ := m.Begin(ctx, "app", nil, Caller{Token: token, Permit: func() error { return nil }}, true)
				c.BeginRun()
				_, err := c.Commit(ctx, Changes{Removed: []string{fmt.Sprint("s/", i)}}, nil)
				if isForToken(err) != (token == "ended") || err != nil && token != "ended" {
					t.Errorf("a call by the token %q got %v", token, err)
				}
			}()
			synctest.Wait()
		}
		for range tokens {
			<-ended
		}
	})
}

func TestAnAppendsKeyHasTheNetworksDate(t *testing.T) {
	ledger := newReceiptLedger()
	c := beginRun(t, ledger, nil)
	g, _ := c.bucket.form([]*member{newMember(t.Context(), c, Changes{Appends: map[string][]byte{"s/orders/": []byte("x")}}, nil)})
	_, files := g.contents(time.UnixMilli(4_000_000_000_000))
	if !strings.HasPrefix(files[0].key, "s/orders/4000000000000-") {
		t.Errorf("its key is %s", files[0].key)
	}
}
