package world

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/lab/bench/generate"
	"harborline.example/tidewater/lab/bench/workload"
	"harborline.example/tidewater/lab/scale/machine"
	"harborline.example/tidewater/lab/scale/network"
)

const (
	fewestTrusted = 5
	// usualObjects is the catalogue's, for each box.
	usualObjects = 10
	// A disk has room for floorShares of a box's part of the floor, and for demandShare of the catalogue. That makes the
	// target's 2% among 4,000 boxes, and a smaller network's reads miss about as often.
	floorShares = 4
	demandShare = 0.01725
)

// A site is boxes that share an uplink.
type site struct {
	*network.Site
	boxes []*box
	// inNeighbourhood is set for the sites that a cut takes away. They have about 8% of the boxes.
	inNeighbourhood bool
}

// layOut makes the sites and boxes of the target's town.
func (w *world) layOut() error {
	town, _, err := generate.Generate(generate.Options{
		Scenario: "target",
		Seed:     w.Seed,
		Boxes:    w.Boxes,
		Objects:  5 * w.Boxes,
		Sample:   100,
		Warmup:   time.Second,
		Duration: 20 * time.Second,
	})
	if err != nil {
		return fmt.Errorf("generate the town: %w", err)
	}
	cutOff := sitesCutOff(town)
	publishedPerBox := w.Publishes * (warmup + calm + w.Fault + w.After).Seconds() / float64(w.Boxes)
	objectsPerBox := float64(max(w.ObjectsPerBox, usualObjects)) // a smaller disk would hardly hold the largest object
	diskObjects := floorShares*floorCopies*max(objectsPerBox, publishedPerBox) + demandShare*objectsPerBox*float64(w.Boxes)
	net := network.New(roundTrips(town))
	for _, s := range town.Sites {
		here := &site{Site: net.AddSite(s.UplinkMbit / w.Narrower), inNeighbourhood: slices.Contains(cutOff, s.Name)}
		for _, name := range s.BoxNames() {
			b := &box{site: here, machine: machine.New(boxCores)}
			b.Member = roster.Member{
				Box:       roster.Box(name),
				Site:      roster.Site(s.Name),
				Addr:      name + ":7000",
				DiskBytes: int64(diskObjects * meanObjectBytes),
			}
			b.host = net.AddHost(b.Addr, here.Site, s.BoxMbit/w.Narrower, b.machine)
			b.disk = newDisk(b, w.promises)
			here.boxes = append(here.boxes, b)
			w.boxes = append(w.boxes, b)
		}
		w.sites = append(w.sites, here)
	}
	w.chooseTrusted()
	w.chooseReaders()
	return nil
}

func sitesCutOff(town *workload.Workload) []string {
	for event := range town.Events {
		if event.Op == workload.Cut {
			return strings.Split(event.Arg, "+")
		}
	}
	return nil
}

func roundTrips(town *workload.Workload) [][]time.Duration {
	numbers := map[string]int{}
	rtt := make([][]time.Duration, len(town.Sites))
	for i, s := range town.Sites {
		numbers[s.Name] = i
		rtt[i] = make([]time.Duration, len(town.Sites))
	}
	for _, pair := range town.RTTs {
		rtt[numbers[pair.A]][numbers[pair.B]] = pair.Time
		rtt[numbers[pair.B]][numbers[pair.A]] = pair.Time
	}
	return rtt
}

// chooseTrusted puts one trusted box in each of the largest sites that a cut leaves alone.
func (w *world) chooseTrusted() {
	sites := slices.DeleteFunc(slices.Clone(w.sites), func(s *site) bool { return s.inNeighbourhood })
	slices.SortStableFunc(sites, func(a, b *site) int { return cmp.Compare(len(b.boxes), len(a.boxes)) })
	for _, s := range sites[:min(len(sites), w.Trusted)] {
		s.boxes[0].Trusted = true
		w.trusted = append(w.trusted, s.boxes[0])
	}
}

// chooseReaders gives readers to an exact share of the ordinary boxes, inside the neighbourhood and outside it.
func (w *world) chooseReaders() {
	seen := map[bool]int{}
	for _, i := range rand.New(rand.NewPCG(w.Seed, 1)).Perm(len(w.boxes)) {
		b := w.boxes[i]
		if !b.Trusted {
			b.hasReaders = seen[b.site.inNeighbourhood]%w.ReadersOneIn == 0
			seen[b.site.inNeighbourhood]++
		}
	}
}
