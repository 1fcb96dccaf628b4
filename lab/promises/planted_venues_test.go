//go:build linux

package main

import "testing"

// meters makes site c metered from 300 s to 400 s, and publishes.
func meters(at float64, holders ...string) func(*planter) {
	return func(p *planter) {
		p.Faults = append(p.Faults, &Fault{Kind: "metered", Sites: []string{"c"}, T0: 300, T1: 400})
		p.put(at, "main/y", 30, holders...)
	}
}

func asksA0(at float64, op Op) func(*planter) { return func(p *planter) { p.op(at, "a0", op) } }

// refusesBehindNAT hides sites b and c, and has c1 refuse what only b has, while these boxes are dead.
func refusesBehindNAT(dead ...string) func(*planter) {
	return func(p *planter) {
		p.Setup.Hidden = []string{"b", "c"}
		p.put(300, "main/y", 30, "a0", "b0", "b1")
		p.get(301, "c1", "main/y", served(30))
		for _, box := range dead {
			p.fault(310, Fault{Kind: "kill", Box: box})
			p.fault(340, Fault{Kind: "up", Box: box})
		}
		p.get(330, "c1", "main/y", unavailable)
	}
}

// leavesALine has a client leave a0 at 300.1 s, and its put replace those of rivals who wait at a box.
// A write of another name comes before them all in the ledger.
func leavesALine(rivals int, box string, otherBegan float64) func(*planter) {
	return func(p *planter) {
		p.put(otherBegan, "main/other", 30, usual...)
		listing := map[uint64]int{50: 50}
		for number := 40; number < 40+rivals; number++ {
			p.disk(300, "made", number, usual...)
			p.op(299.9, box, Op{Kind: "put", Name: "main/y", Sent: number, Status: 201, Version: uint64(number), T1: 301})
			listing[uint64(number)] = number
		}
		p.disk(300, "made", 50, usual...)
		p.op(300, "a0", Op{Kind: "put", Name: "main/y", Sent: 50, Hurried: true})
		p.op(500, "a0", Op{Kind: "versions", Name: "main/y", Status: 200, Listing: listing})
	}
}

var venuePlants = []plant{
	planted("metered", broken, "a metered site takes a floor copy", meters(311, usual...)),
	planted("steered", broken, "a rider's site comes second", asksA0(300, Op{Kind: "boxes", RiderOf: "c", Boxes: []string{"a0", "c0"}})),
	planted("counted", broken, "a read is counted twice", asksA0(300, Op{Kind: "top", Reads: 3, Counted: 4})),
	planted("counted", broken, "a running box is left out", asksA0(300, Op{Kind: "top", Boxes: []string{"c0"}})),
	planted("counted", broken, "a dead box is not named", func(p *planter) {
		p.restart(300, "c0", 0)
		p.op(300.5, "a0", Op{Kind: "top"})
	}),
	planted("opens", broken, "ports stay closed for 11 s", func(p *planter) {
		p.fault(300, Fault{Kind: "kill", Box: "c0"})
		p.Faults = append(p.Faults, &Fault{Kind: "up", Box: "c0", T0: 301, T1: 312})
	}),
	planted("visible", broken, "two hidden sites don't meet at the one box that is left", refusesBehindNAT("a0")),
	planted("fenced", broken, "an abandoned put replaces what was committed after it left", leavesALine(1, "a0", 300.2)),
	planted("fenced", broken, "or several such at another box", leavesALine(3, "b0", 300.2)),
	planted("fenced", broken, "or several in its own line", leavesALine(3, "a0", 300.2)),
}

func TestRightAnswersInVenuesAreNotBlamed(t *testing.T) {
	requireNoBlame(t, map[string]func(*planter){
		"a site takes a copy 9 s after it became metered": meters(309, usual...),
		"other sites take them afterwards":                meters(311, outsideC...),
		"a rider's site comes first":                      asksA0(300, Op{Kind: "boxes", RiderOf: "c", Boxes: []string{"c0", "a0"}}),
		"top names the boxes behind a cut":                asksA0(150, Op{Kind: "top", Reads: 3, Counted: 2, Boxes: []string{"c0", "c1"}}),
		"two hidden sites have nowhere to meet":           refusesBehindNAT("a0", "a1"),
		"a rival may have been committed before it left":  leavesALine(1, "a0", 300),
	})
}
