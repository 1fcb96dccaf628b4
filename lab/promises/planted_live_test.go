//go:build linux

package main

import "testing"

const livePart = liveBucket + "/stream1/part1.m4s"

// readsPart has a part published as 30 at 300 s, and its copies deleted at some time. It is read once.
func readsPart(deleted, read float64, answer Op) func(*planter) {
	return func(p *planter) {
		p.put(300, livePart, 30, usual...)
		p.disk(deleted, "deleted", 30, usual...)
		p.get(read, "c1", livePart, answer)
	}
}

// rolls restarts b0 at 310 s, when this request is made.
func rolls(box string, op Op) func(*planter) {
	return func(p *planter) {
		p.Faults = append(p.Faults, &Fault{Kind: "roll", T0: 300, T1: 330}, &Fault{Kind: "stop", Box: "b0", T0: 310, T1: 311})
		p.fault(312, Fault{Kind: "up", Box: "b0"})
		op.Name = "main/x"
		p.op(310, box, op)
	}
}

var livePlants = []plant{
	planted("unexpired", broken, "a new part is 404, with the bucket's horizon", readsPart(350, 301, Op{Status: 404, Version: 25})),
	planted("unexpired", broken, "a part expires early", readsPart(350, 340, Op{Status: 404, Version: 35})),
	planted("floor", broken, "its copies go early", readsPart(340, 301, served(30))),
	planted("visible", broken, "it is refused", readsPart(350, 320, unavailable)),
	planted("expired", broken, "it outlives its expiry", readsPart(350, 390, served(30))),
	planted("graceful", broken, "a restart fails a publish elsewhere", rolls("a0", Op{Kind: "put", Sent: 30, Status: 503})),
	planted("graceful", broken, "a stop breaks off an answer", rolls("b0", Op{Kind: "get", Status: 200, Version: 20, Got: 20, Err: "EOF"})),
	planted("graceful", broken, "a box does not stop", func(p *planter) {
		p.Faults = append(p.Faults, &Fault{Kind: "stop", Box: "b0", T0: 300, T1: 331})
	}),
	planted("visible", broken, "a slow box refuses", func(p *planter) {
		p.Faults = append(p.Faults, &Fault{Kind: "slow", Box: "c1", T0: 300, T1: 340})
		p.get(320, "c1", "main/x", unavailable)
	}),
}

func TestATimelyExpiryAndAStoppingBoxsRefusalAreNotBlamed(t *testing.T) {
	requireNoBlame(t, map[string]func(*planter){
		"a part expires in time":           readsPart(350, 351, Op{Status: 404, Version: 35}),
		"or a little late":                 readsPart(370, 369, served(30)),
		"a stopping box refuses a publish": rolls("b0", Op{Kind: "put", Sent: 30, Status: 503}),
	})
}
