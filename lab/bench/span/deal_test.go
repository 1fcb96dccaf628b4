package span

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/workload"
)

// town is an interchange of 12 boxes, and 27 stations of four. Each box has 50 reads a second for 10 s, and
// those of the interchange have hubRate. The faults come half way.
func town(t *testing.T, hubRate int, faults ...workload.Event) ([]workload.Site, expectation) {
	w := &workload.Workload{Sites: []workload.Site{{Name: "hub", Boxes: 12}}}
	for i := range 27 {
		w.Sites = append(w.Sites, workload.Site{Name: fmt.Sprint("station", i), Boxes: 4})
	}
	var events []workload.Event
	for second := range time.Duration(10) {
		if second == 5 {
			for _, fault := range faults {
				fault.At = second * time.Second
				events = append(events, fault)
			}
		}
		for _, site := range w.Sites {
			for _, box := range site.BoxNames() {
				get := []workload.Event{{At: second * time.Second, Op: workload.Get, Box: box}}
				events = append(events, slices.Repeat(get, cmp.Or(map[string]int{"hub": hubRate}[site.Name], 50))...)
			}
		}
	}
	w.Events = workload.List(events)
	x, err := expect(w, 1)
	if err != nil {
		t.Fatal(err)
	}
	return w.Sites, x
}

// equal is so many hosts of one core.
func equal(hosts int) []float64 { return slices.Repeat([]float64{1}, hosts) }

func TestAHostThatIsThriceAsFastGetsThriceTheBoxes(t *testing.T) {
	sites, x := town(t, 50)
	hands := deal(sites, x, []float64{1, 3}, 1000)
	if slow := len(hands[0].boxes); slow < 26 || slow > 34 {
		t.Errorf("the slow host has %d of the 120 boxes", slow)
	}
}

func TestABusySiteIsSpreadOutAndQuietOnesStayWhole(t *testing.T) {
	sites, x := town(t, 500)
	hands := deal(sites, x, equal(10), 1000)
	if busiest := forecast(hands, equal(10)).Busiest * 10 * costPerCore / join(hands).load.peak(); busiest > 1.25 {
		t.Errorf("the busiest host has %.2f times the mean load", busiest)
	}
	hostsOf := map[string]map[int]bool{}
	for host, h := range hands {
		for _, box := range h.boxes {
			if hostsOf[workload.SiteOf(box)] == nil {
				hostsOf[workload.SiteOf(box)] = map[int]bool{}
			}
			hostsOf[workload.SiteOf(box)][host] = true
		}
	}
	for site, hosts := range hostsOf {
		if (site == "hub") != (len(hosts) > 1) {
			t.Errorf("%s is on %d hosts", site, len(hosts))
		}
	}
	if boxes := slices.Sorted(slices.Values(join(hands).boxes)); len(boxes) != 120 || len(slices.Compact(boxes)) != 120 {
		t.Errorf("the boxes dealt were %v", boxes)
	}
}

func TestADeadBoxsReadsAreExpectedAtTheNext(t *testing.T) {
	_, x := town(t, 500, workload.Event{Op: workload.Kill, Box: "hub-10"}, workload.Event{Op: workload.Pause, Box: "hub-11"})
	if extra := x.loads["hub-0"].peak() - x.loads["hub-1"].peak(); extra < 999 || extra > 1001 {
		t.Errorf("the next box expects %.0f more reads a second than its neighbour, want 1000", extra)
	}
}

func TestBoxesThatAreKilledTogetherHaveHostsToThemselves(t *testing.T) {
	var kills []workload.Event
	for _, box := range []string{"station1-*", "station5-*", "station9-*", "hub-3"} {
		kills = append(kills, workload.Event{Op: workload.Kill, Box: box})
	}
	sites, x := town(t, 50, kills...)
	failing := 0
	for _, h := range deal(sites, x, equal(10), 1000) {
		spared := slices.DeleteFunc(slices.Clone(h.boxes), func(box string) bool { return slices.Contains(x.outage, box) })
		if len(spared) == 0 {
			failing++
		} else if len(spared) < len(h.boxes) {
			t.Errorf("only some of %v are killed", h.boxes)
		}
	}
	if failing != 2 {
		t.Errorf("%d of 10 hosts fail, want 2 for 13 of the 120 boxes", failing)
	}
}

func TestASiteThatIsCutOffStaysWholeAndHasRoomToCatchUp(t *testing.T) {
	cut := workload.Event{Op: workload.Cut, Arg: "station3+station4"}
	sites, x := town(t, 50, cut, workload.Event{Op: workload.Heal})
	for _, h := range deal(sites, x, equal(10), 1000) {
		for _, site := range cut.Sites() {
			if slices.Contains(h.boxes, site+"-0") && (len(h.boxes) > 8 || !slices.Contains(h.boxes, site+"-3")) {
				t.Errorf("%s-0 is on a host with %v, want all of its site, and 8 boxes at most where the mean is 12", site, h.boxes)
			}
		}
	}
}

func TestNoHostIsDealtMoreBoxesThanItsDiskHolds(t *testing.T) {
	sites := []workload.Site{{Name: "busy", Boxes: 2, DiskMB: 1000}, {Name: "a", Boxes: 5, DiskMB: 1000}, {Name: "b", Boxes: 5, DiskMB: 1000}}
	x := expectation{loads: map[string]load{}}
	for _, site := range sites {
		for _, box := range site.BoxNames() {
			x.loads[box] = load{100 / float64(site.Boxes)}
		}
	}
	on := Hosts{Machines: make([]Machine, 3), DiskGB: 4.5}
	most, err := on.mostBoxes(sites)
	if err != nil {
		t.Fatal(err)
	}
	hands := deal(sites, x, equal(3), most)
	for _, h := range hands {
		if len(h.boxes) != 4 {
			t.Errorf("a host with room for four has %v", h.boxes)
		}
	}
	if dealt := slices.Compact(slices.Sorted(slices.Values(join(hands).boxes))); len(dealt) != 12 {
		t.Errorf("only %v were dealt", dealt)
	}
	on.DiskGB = 3.9
	if _, err := on.mostBoxes(sites); err == nil {
		t.Error("twelve boxes were to fit in the room of nine")
	}
}
