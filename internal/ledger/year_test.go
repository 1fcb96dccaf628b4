package ledger

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

type anyoneSigns struct{}

func (anyoneSigns) Sign([]byte) ([]byte, error) { return []byte("signed"), nil }
func (anyoneSigns) Verify(_, _ []byte) bool     { return true }

// One replica takes a year's entries, with one long tick for each day. Every day brings new names,
// the deletion of those from a week before, and a new version of each name that lasts.
func TestUnderARuleAYearOfPublishesAndDeletionsLeavesTheLedgerFlat(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const daily = 5
		dir := t.TempDir()
		r, err := replica.Open(dir, Progress{}, anyoneSigns{}, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			r.Run(t.Context())
		}()
		t.Cleanup(func() {
			<-stopped
			r.Close()
		})
		commit := func(commands []catalog.Command) {
			var entries []chain.Entry
			for i, c := range commands {
				c.ID = catalog.NewRequestID()
				c.Until = r.Catalog.Summary().Tick
				entries = append(entries, chain.Entry{Position: r.Position() + object.Version(1+i), Term: 1, Command: wire.Encode(c)})
			}
			if err := r.Commit(entries); err != nil {
				t.Fatal(err)
			}
		}
		rule, _ := json.Marshal(Retention{KeepVersions: 2, KeepDays: 3})
		commit([]catalog.Command{catalog.BeginFormat(catalog.Format4, 0), {Op: catalog.OpSet, Key: RetentionKey("clips"), Value: rule}})

		type size struct{ records, snapshotBytes, diskBytes int64 }
		var sizes []size
		var deletion object.Record
		meta := map[string]string{"caption": strings.Repeat("x", 12_000)} // so that the log is full by the spring
		for day := range 365 {
			var commands []catalog.Command
			for i := range daily {
				for _, rec := range []object.Record{
					{Name: object.Name(fmt.Sprintf("clips/day%d/%d", day, i)), Size: 1, Meta: meta},
					{Name: object.Name(fmt.Sprintf("clips/day%d/%d", day-7, i)), Deleted: true},
					{Name: object.Name(fmt.Sprint("clips/latest/", i)), Size: 1, Meta: meta},
				} {
					commands = append(commands, catalog.Command{Op: catalog.OpPublish, Record: rec})
				}
			}
			commit(append(commands, catalog.Command{Op: catalog.OpTick, Time: catalog.Time{ElapsedMs: (24 * time.Hour).Milliseconds()}}))
			if day == 7 {
				deletion, _ = r.Catalog.Newest("clips/day0/0")
			}
			if day%14 == 12 { // and so on both days that are measured
				time.Sleep(3 * time.Minute) // a flush
			}
			if day == 180 || day == 362 {
				s := size{records: r.Catalog.Summary().Records}
				_, _ = r.Catalog.Export(func(page []byte) error {
					s.snapshotBytes += int64(len(page))
					return nil
				})
				_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, _ error) error {
					s.diskBytes += info.Size()
					return nil
				})
				sizes = append(sizes, s)
			}
		}
		june := sizes[0]
		december := sizes[1]
		t.Logf("on day 180: %+v; on day 362: %+v", june, december)
		// The log is trimmed an eighth at a time, and the catalogue grows by the megabyte. With no bound they would double.
		if december.records != june.records || december.snapshotBytes > june.snapshotBytes*102/100 || december.diskBytes > june.diskBytes*125/100 {
			t.Error("the ledger grew")
		}
		if _, remembered := r.Catalog.Newest(deletion.Name); remembered || !deletion.Deleted || r.Catalog.Forgotten("clips") < deletion.Version {
			t.Errorf("%+v: remembered %t, under a horizon of %d", deletion, remembered, r.Catalog.Forgotten("clips"))
		}
	})
}
