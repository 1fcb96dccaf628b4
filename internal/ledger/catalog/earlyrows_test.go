package catalog

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/tables"
)

func TestAnUpgradeCountsTheRecordsThatAnEarlyBuildNeverCounted(t *testing.T) {
	d := newDepot(t, 0)
	for range sweepSteps + 1 {
		d.publish("abc", 0)
	}
	want := d.Usage("maps")
	d.store.Update(func(e *tables.Edit) { e.Delete(usages, "maps") }) // format 1 had no such table
	d.do(BeginFormat(Format4, 0))
	d.do(BeginFormat(Format5, 0))
	if got := d.Usage("maps"); got != want || got.Bytes == 0 {
		t.Errorf("it counts %+v, and not %+v", got, want)
	}
}

func TestAnUpgradeDatesAnEarlyBuildsReleaseByWhenItWasMade(t *testing.T) {
	s := &site{Catalog: newDepot(t, 0).Catalog, t: t}
	s.wait(5 * time.Second)
	s.deploy(s.stage("index.html", 100))
	undated := s.historyOf("app")
	undated.CarriedMs = nil
	s.store.Update(func(e *tables.Edit) { e.Put(releases, "app", encodeRow(undated)) })
	s.wait(10 * time.Second)
	s.order(BeginFormat(Format5, 0))
	if got := s.historyOf("app").CarriedMs; got == nil || *got != 5000 {
		t.Errorf("it is dated %v", got)
	}
}
