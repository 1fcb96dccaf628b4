package catalog

import (
	"testing"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
)

func (d depot) versionsInCopysets() (count int64) {
	for _, set := range d.Copysets() {
		count += set.Versions
	}
	return count
}

func TestALargeCatalogueIsPutInCopysetsAFewRecordsAtATimeWhileWritesGoOn(t *testing.T) {
	d := newDepot(t, 0)
	var all []object.Record
	for range 4 * sweepSteps {
		all = append(all, d.publish("abc", 0))
	}
	d.do(BeginFormat(Format4, 0))
	if grouped := d.versionsInCopysets(); grouped != sweepSteps || d.Summary().HasCopysets() {
		t.Fatalf("the format's entry put %d of %d versions in copysets", grouped, len(all))
	}
	for _, gone := range []object.Record{all[0], all[len(all)-1]} { // one is in a copyset, and one is not
		d.expectNames(gone, "abc")
		d.do(Command{Op: OpErase, Record: gone})
	}
	all = append(all[1:len(all)-1], d.publish("", d.CopysetOn(boxesIn("abc"))))

	for wasTold := false; !wasTold; {
		if !d.NeedsSweep() || d.Summary().HasCopysets() {
			t.Fatal("the sweeps have ended, and nobody was told to take stock")
		}
		before := d.versionsInCopysets()
		d.Apply([]chain.Entry{{Position: d.Position() + 1, Command: Command{Op: OpSweep}.Entry(Format4)}}, func(c Change) { wasTold = c.Reset })
		if grouped := d.versionsInCopysets() - before; grouped > sweepSteps {
			t.Fatalf("one sweep rewrote %d records", grouped)
		}
	}
	if grouped := d.versionsInCopysets(); grouped != int64(len(all)) || !d.Summary().HasCopysets() {
		t.Errorf("%d of %d versions are in copysets", grouped, len(all))
	}
	for _, r := range all {
		if newest, _ := d.Newest(r.Name); newest.Copyset == 0 {
			t.Fatalf("version %d is in no copyset", r.Version)
		}
	}
}
