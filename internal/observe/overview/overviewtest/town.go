// Package overviewtest is a town of any size whose boxes have real overviews and made-up lives.
package overviewtest

import (
	"cmp"
	"fmt"
	"math"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/observe/tally"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// Name is the town's one object. The first three sites have its floor, and every fifth has a demand copy.
const Name = "town/map"

// Reason is that of every decision. It would do harm if a page took it for HTML.
const Reason = `<img src=x onerror="document.title='hacked'">`

// A Town is a network in memory.
type Town struct {
	*peertest.World
	// View is the overview of its first box.
	View *overview.Overview
	// Last is that of its last.
	Last *overview.Overview
	// Recorders are its boxes' histories, which are not running.
	Recorders []*tally.History
	harms     sync.Map
	positions sync.Map
	members   *roster.Roster
}

// Enrol puts the boxes that have been added to the World on the roster. Call it before anyone looks.
func (t *Town) Enrol() { t.members = t.World.Roster() }

// Harm changes what a box says of its health from now on.
func (t *Town) Harm(box roster.Box, harm func(*diagnosis.Health)) { t.harms.Store(box, harm) }

// Advance moves a box on to a position in the ledger.
func (t *Town) Advance(box roster.Box, to object.Version) { t.positions.Store(box, to) }

func (t *Town) positionOf(box roster.Box) object.Version {
	stored, _ := t.positions.Load(box)
	position, _ := stored.(object.Version)
	return position
}

// New lays sites out along eight railways that meet.
// A box reads once each time that it is asked how it is.
func New(sites, boxesEach int) *Town {
	world := peertest.New(1)
	at := map[roster.Site]complex128{}
	world.SetRTT(func(a, b roster.Site) time.Duration {
		apart := at[a] - at[b]
		return time.Duration((2 + math.Hypot(real(apart), imag(apart))) * float64(time.Millisecond))
	})
	town := &Town{World: world}
	for s := range sites {
		site := roster.Site(fmt.Sprintf("stop%03d", s))
		out := 2 + 38*float64(s)/float64(sites)
		sin, cos := math.Sincos(float64(s%8)*math.Pi/4 + out/50)
		at[site] = complex(out*cos, out*sin)
		for b := range boxesEach {
			var copies []overview.Copy
			if b == 0 && s < 3 {
				copies = []overview.Copy{{Version: 1, Kind: overview.Floor}}
			} else if b == 0 && s%5 == 0 {
				copies = []overview.Copy{{Version: 1, Kind: overview.Demand}}
			}
			reads := new(tally.Tally)
			decided := []placement.Decision{{At: time.Now(), Rule: placement.Clone, Name: Name, Reason: Reason}}
			self := roster.Member{Box: roster.Box(fmt.Sprint(site, "-", b)), Site: site}
			past := tally.NewHistory(func() tally.Counters {
				waits := reads.Stats().Waits[api.FromBox]
				all := tally.Traffic{Requests: waits.Count()}
				return tally.Counters{Traffic: all, Waits: waits, Buckets: map[string]tally.Traffic{"town": all}}
			})
			o := overview.New(overview.Config{
				Net:     world.Add(self),
				Roster:  func() *roster.Roster { return town.members },
				Tally:   reads,
				History: past,
				Health: func() diagnosis.Health {
					reads.Read(&api.Answer{Source: api.FromBox}, nil, time.Millisecond)
					h := diagnosis.Health{Ready: true, Fresh: true, DiskBytes: 1e9, FloorBytes: 1e8, Version: "0.1.0"}
					if harm, ok := town.harms.Load(self.Box); ok {
						harm.(func(*diagnosis.Health))(&h)
					}
					return h
				},
				Ledger:         func() (bool, []roster.Box) { return true, nil },
				Position:       func() object.Version { return town.positionOf(self.Box) },
				ReadsPerMinute: func() map[object.Name]uint64 { return map[object.Name]uint64{Name: 60} },
				Calls:          func() uint64 { return 0 },
				UplinkBytes:    func() int64 { return 0 },
				Copies:         func(object.Name) []overview.Copy { return copies },
				Running:        func(object.Name) (object.Version, bool) { return 0, false },
				Decisions:      func() []placement.Decision { return decided },
			})
			town.View = cmp.Or(town.View, o)
			town.Last = o
			town.Recorders = append(town.Recorders, past)
		}
	}
	town.Enrol()
	return town
}
