// Package overviewtest is a town of any size whose boxes have real overviews and made-up lives.
package overviewtest

import (
	"fmt"
	"math"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/overview"
	"harborline.example/tidewater/internal/frontend/survey"
	"harborline.example/tidewater/internal/frontend/tally"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// Name is the town's one object. The first three sites have its floor, and every fifth has a demand copy.
const Name = "town/map"

// Reason is that of every decision. It would do harm if a page took it for HTML.
const Reason = `<img src=x onerror="document.title='hacked'">`

// New lays sites out along eight railways that meet, and returns the overview of the first box.
// A box reads once each time that it is asked how it is.
func New(sites, boxesEach int) (*peertest.World, *overview.Overview) {
	world, at := peertest.New(1), map[roster.Site]complex128{}
	world.SetRTT(func(a, b roster.Site) time.Duration {
		apart := at[a] - at[b]
		return time.Duration((2 + math.Hypot(real(apart), imag(apart))) * float64(time.Millisecond))
	})
	var members *roster.Roster
	var first *overview.Overview
	for s := range sites {
		site, out := roster.Site(fmt.Sprintf("stop%03d", s)), 2+38*float64(s)/float64(sites)
		sin, cos := math.Sincos(float64(s%8)*math.Pi/4 + out/50)
		at[site] = complex(out*cos, out*sin)
		for b := range boxesEach {
			var copies []survey.Copy
			if b == 0 && s < 3 {
				copies = []survey.Copy{{Version: 1, Kind: survey.Floor}}
			} else if b == 0 && s%5 == 0 {
				copies = []survey.Copy{{Version: 1, Kind: survey.Demand}}
			}
			reads, decided := new(tally.Tally), []placement.Decision{{At: time.Now(), Rule: placement.Clone, Name: Name, Reason: Reason}}
			o := overview.New(overview.Config{
				Net:    world.Add(roster.Member{Box: roster.Box(fmt.Sprint(site, "-", b)), Site: site}),
				Roster: func() *roster.Roster { return members }, Tally: reads,
				Health: func() survey.Health {
					reads.Read(&api.Answer{Source: api.FromBox}, nil, time.Millisecond)
					return survey.Health{Fresh: true, DiskBytes: 1e9, FloorBytes: 1e8}
				},
				Calls: func() uint64 { return 0 }, UplinkBytes: func() int64 { return 0 },
				Copies:    func(object.Name) []survey.Copy { return copies },
				Decisions: func() []placement.Decision { return decided },
			})
			if first == nil {
				first = o
			}
		}
	}
	members = world.Roster()
	return world, first
}
