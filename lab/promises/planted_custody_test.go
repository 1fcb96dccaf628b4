//go:build linux

package main

import "testing"

// adopts has a put of content 30 get this status, and stay on these boxes, during the cut. In the end lost+found gives these answers.
func adopts(status int, holders []string, answers ...Op) func(*planter) {
	return adoptsFrom(150, status, holders, answers...)
}

func adoptsFrom(at float64, status int, holders []string, answers ...Op) func(*planter) {
	return func(p *planter) {
		put := Op{Sent: 30, Status: status}
		if put.acked() {
			put.Version = 30
		}
		p.ask(at, "c0", "put", "main/y", put)
		p.disk(300, "made", 30, holders...)
		asksAt(590, "adopted", "main/y", answers...)(p)
	}
}

var orphan = Op{Status: 200, Got: 30, Upload: "30"}

// keeps makes the first box of each site trusted. A version's floor has one of them, and these boxes have kept copies.
func keeps(trustedHolders ...string) func(*planter) {
	return func(p *planter) {
		p.Setup.Trusted = usual
		p.put(300, "main/y", 30, "a0", "b1", "c1")
		for _, box := range trustedHolders {
			p.Kept = append(p.Kept, &Copy{What: "kept", Box: box, Content: 30})
		}
	}
}

func seats(voters ...string) func(*planter) {
	return asksAt(300, "voters", "", Op{Status: 200, Boxes: voters})
}

// seatsAfter has a trusted box retired with this note, and then these voters.
func seatsAfter(note string, voters ...string) func(*planter) {
	return func(p *planter) {
		p.Setup.Trusted = []string{"a0", "a1", "b0", "b1", "c0", "c1"}
		p.fault(290, Fault{Kind: "retired", Box: "c1", Note: note})
		seats(voters...)(p)
	}
}

// showsAndForgets has main/gone deleted again, as 19, beyond the cut. After the heal c1 shows version 20, and then the earlier deletion.
func showsAndForgets(at float64, shown Op) func(*planter) {
	return func(p *planter) {
		p.write(105, Op{Kind: "delete", Name: "main/gone", Version: 19})
		p.get(at, "c1", "main/x", shown)
		p.get(at+1, "c1", "main/gone", Op{Status: 404, Version: 4}.stale())
	}
}

var custodyPlants = []plant{
	planted("caught-up", broken, "a box that had caught up goes back past a deletion", showsAndForgets(201, served(20))),
	planted("caught-up", broken, "or one that was stale 10 s after the heal", showsAndForgets(211, served(20).stale())),
	planted("adopted", broken, "an upload is on two boxes", adopts(503, usual[:2], orphan)),
	planted("adopted", broken, "or four", adopts(503, []string{"a0", "a1", "b0", "c0"}, orphan)),
	planted("adopted", broken, "it is there twice", adopts(503, usual, orphan, orphan)),
	planted("adopted", broken, "it was refused", adopts(412, usual, orphan)),
	planted("adopted", broken, "or found no room, with no fault", adoptsFrom(250, 507, usual, orphan)),
	planted("adopted", broken, "or in a cut", adopts(507, usual, orphan)),
	planted("adopted", broken, "it is a version", adopts(201, usual, orphan)),
	planted("adopted", broken, "anybody can read it", adopts(503, usual, Op{Status: 200, Got: 30, Upload: "30", Shared: true})),
	planted("adopted", broken, "it has nobody's bytes", adopts(503, nil, Op{Status: 200, Got: wrongBytes})),
	planted("settled", broken, "another upload of its bytes stays", adopts(503, usual, Op{Status: 200, Got: 30, Upload: "ff"})),
	planted("keepers", broken, "one trusted box has a version", keeps()),
	planted("keepers", broken, "or has it twice", keeps("a0")),
	planted("keepers", broken, "or an ordinary box keeps the second", keeps("b1")),
	planted("keepers", broken, "none has it at the acknowledgement", func(p *planter) {
		p.write(300, Op{Kind: "put", Name: "main/y", Version: 30, Sent: 30, UnkeptAt: 300.2}, usual...)
	}),
	planted("seats", broken, "two voters", seats("a0", "b0")),
	planted("seats", broken, "or two after a drain", seatsAfter("", "a0", "b0")),
	planted("seats", broken, "two after a revocation", seatsAfter(revokedNote, "a0", "b0")),
	planted("seats", broken, "or one", seatsAfter(revokedNote, "a0")),
	planted("seats", broken, "six", seats("a0", "a1", "b0", "b1", "c0", "c1")),
	planted("synced", broken, "an order is acknowledged from two disks", asks("order-syncs", "traced", Op{Logged: usual[:2]})),
}

func TestRightCustodyIsNotBlamed(t *testing.T) {
	requireNoBlame(t, map[string]func(*planter){
		"an unanswered upload is adopted": adopts(503, usual, orphan),
		"a floor copy and a kept one":     keeps("b0"),
		"a box is lent one record":        showsAndForgets(201, served(20).stale()),
		"three voters":                    seats(usual...),
		"an order is on three disks":      asks("order-syncs", "traced", Op{Logged: usual}),
	})
}
