package diagnosis

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

// A town is a well network, seen from s0-0, that a scenario then harms.
type town struct{ View }

func newTown(sites, boxesEach int) *town {
	w := &town{View{From: "s0-0", Fresh: true, Voters: []roster.Box{"s0-0", "s1-0", "s2-0"}}}
	for i := range sites * boxesEach {
		site := fmt.Sprint("s", i/boxesEach)
		w.Boxes = append(w.Boxes, Box{
			Name: roster.Box(fmt.Sprint(site, "-", i%boxesEach)), Site: roster.Site(site),
			Health: &Health{Ready: true, Fresh: true, DiskBytes: 1000, FloorBytes: 300, DemandBytes: 700, Requests: 1000, Version: "0.1.0"},
		})
	}
	return w
}

// at changes the boxes, or the sites' boxes, that are named. "*" is all that answer.
func (w *town) at(names string, change func(*Box)) {
	for i, b := range w.Boxes {
		if named := strings.Fields(names); names == "*" && b.Health != nil || slices.Contains(named, string(b.Name)) || slices.Contains(named, string(b.Site)) {
			change(&w.Boxes[i])
		}
	}
}

func mute(b *Box)  { b.Health = nil }
func short(b *Box) { b.Health.BelowFloor = 2 }
func stale(b *Box) { b.Health.Fresh = false }

func TestWhatIsWrongAndWhoIsToBlame(t *testing.T) {
	for _, scenario := range []struct {
		name     string
		harm     func(*town)
		findings []string
		blamed   string // the sites that are marked
	}{
		{
			name: "a disk full of demand copies, and one failed read, are well",
			harm: func(w *town) {
				w.at("s1-1", func(b *Box) {
					b.Health.Requests = 1
					b.Health.Errors = 1
				})
			},
			findings: nil,
			blamed:   "",
		},
		{
			name: "versions with no copy left are told once, and blamed on nobody",
			harm: func(w *town) {
				w.at("s1 s2", func(b *Box) { b.Health.Lost = 3 })
			},
			findings: []string{"At least 3 versions have no floor copy to be found"},
			blamed:   "",
		},
		{
			name: "a cut is blamed on its site, and not on those that miss it",
			harm: func(w *town) {
				w.at("s3", mute)
				w.at("*", short)
			},
			findings: []string{"s3 is cut off or down", "16 floor copies are of versions that have too few copies"},
			blamed:   "s3",
		},
		{
			name: "it is the same site from behind the cut",
			harm: func(w *town) {
				w.at("s1 s2 s3 s4", mute)
				w.at("*", stale)
				w.Fresh = false
			},
			findings: []string{"s0 is cut off from 4 other sites"},
			blamed:   "s0",
		},
		{
			name:     "even if the leader is behind it",
			harm:     func(w *town) { w.at("s1 s2 s3 s4", mute) },
			findings: []string{"s0 is cut off from 4 other sites"},
			blamed:   "s0",
		},
		{
			name: "a box that reaches nobody blames itself",
			harm: func(w *town) {
				w.at("s0-1 s1 s2 s3 s4", mute)
			},
			findings: []string{"s0-0 is cut off from every other box"},
			blamed:   "s0",
		},
		{
			name: "of two equal sides, the one with the leader is the network",
			harm: func(w *town) {
				w.Boxes = w.Boxes[:8]
				w.at("s2 s3", mute)
			},
			findings: []string{"s2 is cut off or down", "s3 is cut off or down"},
			blamed:   "s2 s3",
		},
		{
			name: "and the one without is cut off",
			harm: func(w *town) {
				w.Boxes = w.Boxes[:8]
				w.Fresh = false
				w.at("s2 s3", mute)
			},
			findings: []string{"2 sites are cut off from 2 other sites"},
			blamed:   "s0 s1",
		},
		{
			name: "one site alone may be asked, and be silent",
			harm: func(w *town) {
				w.Boxes = w.Boxes[8:]
				w.at("s4", mute)
			},
			findings: []string{"s4 is cut off or down"},
			blamed:   "s4",
		},
		{
			name: "sites that have not been asked yet are not accused",
			harm: func(w *town) {
				w.at("s1 s2 s3 s4", func(b *Box) {
					b.Health = nil
					b.Unasked = true
				})
			},
			findings: nil,
			blamed:   "",
		},
		{
			name:     "a dead box is not a cut",
			harm:     func(w *town) { w.at("s2-1", mute) },
			findings: []string{"s2-1, at s2, doesn't answer"},
			blamed:   "s2",
		},
		{
			name: "with no leader, no box is blamed for being behind",
			harm: func(w *town) {
				w.at("s1-0 s2-0", mute)
				w.at("*", stale)
				w.Fresh = false
			},
			findings: []string{"No leader of the ledger is in reach", "s1-0, at s1, doesn't answer", "s2-0, at s2, doesn't answer"},
			blamed:   "s1 s2",
		},
		{
			name:     "with one, it is",
			harm:     func(w *town) { w.at("s4-1", stale) },
			findings: []string{"s4-1, at s4, is behind the ledger"},
			blamed:   "s4",
		},
		{
			name: "the worst comes first",
			harm: func(w *town) {
				w.at("s0-1", func(b *Box) { b.Draining = true })
				w.at("s1-0", func(b *Box) { b.Health.ClockAheadS = -90 })
				w.at("s2-0", func(b *Box) { b.Health.FloorBytes = 990 })
				w.at("s3-0", func(b *Box) { b.Health.DiskFault = "read-only file system" })
				w.at("s4-0", func(b *Box) { b.Health.Errors = 20 })
				w.at("s4-1", func(b *Box) { b.Health.Errors = 500 })
			},
			findings: []string{
				"s3-0, at s3, has a sick disk", "s4-1, at s4, is failing requests", "s4-0, at s4, is failing requests",
				"s2-0, at s2, is full", "s1-0, at s1, has a wrong clock", "s0-1, at s0, is draining",
			},
			blamed: "s1 s2 s3 s4",
		},
		{name: "disks that will last a month are well", harm: func(w *town) { w.DiskDaysLeft = new(30.0) }, findings: nil, blamed: ""},
		{
			name:     "disks that will last for hours are not",
			harm:     func(w *town) { w.DiskDaysLeft = new(1.0 / 3) },
			findings: []string{"The disks will be full in 8.0 hours"},
			blamed:   "",
		},
		{
			name: "a broken service is not its box's fault",
			harm: func(w *town) {
				w.at("s1-1", func(b *Box) {
					b.Health.Errors = 400
					b.Health.Upstream = 400
				})
			},
			findings: []string{"A service or an origin is failing"},
			blamed:   "",
		},
		{
			name: "what ails many is said once",
			harm: func(w *town) {
				w.at("*", func(b *Box) { b.Health.HeldBack = "no BBR" })
				w.at("s1 s2", func(b *Box) { b.Health.LagMs = 300 })
			},
			findings: []string{"4 boxes are short of CPU", "10 boxes are slowed by their hosts' TCP settings"},
			blamed:   "s1 s2",
		},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			w := newTown(5, 2)
			scenario.harm(w)
			d := Diagnose(w.View)
			var titles, blamed []string
			for _, f := range d.Findings {
				titles = append(titles, f.Title)
			}
			for _, site := range slices.Sorted(maps.Keys(d.Sites)) {
				if d.Sites[site].Severity != "" {
					blamed = append(blamed, string(site))
				}
			}
			if !slices.Equal(titles, scenario.findings) || strings.Join(blamed, " ") != scenario.blamed {
				t.Errorf("found %q, and blamed %v", titles, blamed)
			}
		})
	}
}

func TestABoxIsShownByItsWorstFault(t *testing.T) {
	w := newTown(3, 2)
	w.at("s1-1", func(b *Box) {
		b.Health.ClockAheadS = 600
		b.Health.DiskFault = "input/output error"
	})
	w.at("s2-0", func(b *Box) { b.Health.ClockAheadS = 600 })
	d := Diagnose(w.View)
	for box, want := range map[roster.Box]string{"s1-0": "ok", "s1-1": "sick disk", "s2-0": "clock 10 min fast"} {
		if got := d.Boxes[box].Label; got != want {
			t.Errorf("%s is %q", box, got)
		}
	}
}

func TestNobodyIsSimplyToldToEmptyADiskThatMayOnlyHaveTheWrongOwner(t *testing.T) {
	if advice := wordingOf(sickDisk).advice; !strings.Contains(advice, "permissions") {
		t.Errorf("the advice is: %s", advice)
	}
}

func TestAnUpgradeListsTheNewestVersionFirst(t *testing.T) {
	w := newTown(3, 2)
	run := func(names, version string, uptimeS int64) {
		w.at(names, func(b *Box) {
			b.Health.Version = version
			b.Health.UptimeS = uptimeS
		})
	}
	run("s0", "", 0)
	run("s1-0", "0.9.0+aaa", 5) // an old box that has just been restarted
	run("s1-1", "0.10.0+fff", 9000)
	run("s2-0", "0.10.0+bbb", 60)
	w.at("s2-1", mute)
	r := Versions(w.Boxes)
	var got []string
	for _, v := range r.Versions {
		got = append(got, fmt.Sprint(v.Version, v.Boxes))
	}
	if want := []string{"0.10.0+bbb[s2-0]", "0.10.0+fff[s1-1]", "0.9.0+aaa[s1-0]", "[s0-0 s0-1]"}; !slices.Equal(got, want) || len(r.Unknown) != 1 {
		t.Errorf("got %q, and %v unknown", got, r.Unknown)
	}
}

func TestTheAdviceOnADrainSaysHowToFinishOneThatWasInterrupted(t *testing.T) {
	w := newTown(3, 1)
	w.at("s0-0", func(b *Box) { b.Draining = true })
	if advice := Diagnose(w.View).Findings[0].Advice; !strings.Contains(advice, "run it again") {
		t.Errorf("it says %q", advice)
	}
}
