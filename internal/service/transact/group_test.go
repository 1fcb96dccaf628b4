package transact

import (
	"fmt"
	"sort"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A folderLedger has one folder's records, in order of name.
type folderLedger struct {
	Ledger
	records []object.Record
}

func (l folderLedger) First(_, after string) (object.Record, bool) {
	i := sort.Search(len(l.records), func(i int) bool { return string(l.records[i].Name) > after })
	if i == len(l.records) {
		return object.Record{}, false
	}
	return l.records[i], true
}

func (l folderLedger) FirstFile(prefix, after string) (object.Record, bool, object.Version) {
	r, ok := l.First(prefix, after)
	return r, ok, 0
}

func (folderLedger) Newest(object.Name) (object.Record, bool) { return object.Record{}, false }
func (folderLedger) Forgotten(object.Name) object.Version     { return 0 }
func (folderLedger) Position() object.Version                 { return 9 }
func (folderLedger) Now() time.Time                           { return time.Now() }
func (folderLedger) Usage(string) (int64, int64)              { return 0, 0 }

func (folderLedger) Bucket(string) object.Bucket {
	return object.Bucket{Powers: &object.Powers{Writable: []string{"s/"}}}
}

func folderAfter(removals int, hasFile bool) (l folderLedger) {
	for i := range removals {
		l.records = append(l.records, object.Record{Name: object.Name(fmt.Sprintf("app/s/holds/%05d", i)), Version: 1, Deleted: true})
	}
	l.records = append(l.records, object.Record{Name: "app/s/holds/last", Version: 9, Deleted: !hasFile})
	return l
}

func beginRun(t *testing.T, ledger Ledger, key Key) *Call {
	c, err := New(Config{Ledger: ledger}).Begin(t.Context(), "app", key, Caller{Permit: func() error { return nil }}, true)
	if err != nil {
		t.Fatal(err)
	}
	c.BeginRun()
	return c
}

var holds = object.Subject{Key: "s/holds/", Aspect: object.FolderExists}

func TestACallMayWriteInAFolderThatHasHadMoreRemovalsThanTheLedgerLooksThrough(t *testing.T) {
	for hasFile, want := range map[bool]object.Subject{true: {Key: "s/holds/last"}, false: {Key: "s/holds/", Aspect: object.FolderUnfilled}} {
		c := beginRun(t, folderAfter(object.MaxListedInTransaction+1, hasFile), nil)
		found, err := c.Look(t.Context(), holds)
		if err != nil || found.Exists != hasFile {
			t.Fatalf("the look gave %v (%v)", found.Exists, err)
		}
		m := newMember(t.Context(), c, Changes{Files: map[string][]byte{"s/holds/next": nil}}, nil)
		g, _ := c.bucket.form([]*member{m})
		if m.size.check() != nil || m.err != nil || g.reads[want] != 9 {
			t.Errorf("the call gets %v, and its conditions are %v", m.err, g.reads)
		}
	}
}

// A fullLedger's bucket is at its quota.
type fullLedger struct{ folderLedger }

func (fullLedger) Usage(string) (int64, int64) { return 1, 1 }

func (fullLedger) Receipt(object.ReceiptID) (object.Receipt, bool) { return object.Receipt{}, false }

func TestACallWithAKeyMayRemoveAFileAtAFullQuota(t *testing.T) {
	c := beginRun(t, fullLedger{}, Key{{}})
	removal := newMember(t.Context(), c, Changes{Removed: []string{"s/old"}}, nil)
	c.bucket.form([]*member{removal})
	if removal.err != nil {
		t.Error(removal.err)
	}
	write := newMember(t.Context(), c, Changes{Files: map[string][]byte{"s/new": nil}}, nil)
	c.bucket.form([]*member{write})
	if write.err == nil || object.AsRefusal(write.err).Reason != object.NoRoom {
		t.Errorf("a write got %v", write.err)
	}
}
