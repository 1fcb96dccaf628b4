//go:build linux

package main

import (
	"slices"
	"testing"
)

// calls has the service published as 40 and 41, at 300 s and 301 s. One caller gets these answers at c1, a second apart from then on.
func calls(from float64, name string, answers ...Op) func(*planter) {
	return func(p *planter) {
		p.put(300, serviceName, 40, usual...)
		p.put(301, serviceName, 41, usual...)
		for i, answer := range answers {
			p.ask(from+float64(i), "c1", "call", name, answer.by("cookie"))
		}
	}
}

func (op Op) ranBy(module int) Op {
	op.Service = uint64(module)
	op.Ran = module
	return op
}

var noFile = Op{Status: statusNoFile}

func asksAt(at float64, kind, name string, ops ...Op) func(*planter) {
	return func(p *planter) {
		for i, op := range ops {
			p.ask(at+float64(i), "c1", kind, name, op)
		}
	}
}

// hoards has puts of these sizes acknowledged in a bucket with a quota, from 300 s on. Another, of 5,000 bytes, then gets 507.
func hoards(sizes ...int) func(*planter) {
	return func(p *planter) {
		for i, size := range sizes {
			p.write(300+float64(i), Op{Kind: "put", Name: "capped1/0", Version: uint64(30 + i), Sent: 30 + i, Bytes: size}, usual...)
		}
		p.ask(320, "a0", "put", "capped1/0", Op{Status: 507, Sent: 39, Bytes: 5000})
	}
}

// fills has these disks full from 300 s to 340 s, and a put refused meanwhile.
func fills(used int, boxes ...string) func(*planter) {
	return func(p *planter) {
		for _, box := range boxes {
			p.Faults = append(p.Faults, &Fault{Kind: "full", Box: box, T0: 300, T1: 340, Used: used, Limit: 1000})
		}
		p.ask(320, "a0", "put", "main/y", Op{Status: 507, Sent: 39})
	}
}

func servesAfterATheft(published float64) func(*planter) {
	return func(p *planter) {
		p.put(published, "main/y", 30, usual...)
		p.fault(300, Fault{Kind: "shut-out", Box: "c1"})
		p.get(330, "c1", "main/y", served(30).stale())
		p.Faults = append(p.Faults, &Fault{Kind: "retired", Box: "c1", T0: 300, T1: 340})
	}
}

// bridged parts a from b at 300 s, while c reaches both. A box refuses a name whose only running holder is a0.
func bridged(box string) func(*planter) {
	return func(p *planter) {
		p.put(250, "main/y", 30, usual...)
		p.fault(300, Fault{Kind: "cut", Sites: []string{"a"}, From: []string{"b"}})
		p.fault(300, Fault{Kind: "kill", Box: "b0"})
		p.fault(300, Fault{Kind: "kill", Box: "c0"})
		p.get(320, box, "main/y", unavailable)
	}
}

// givesUp has a sequel in which main/f is published as 50, and as 51 behind a cut. A recovery gives that up, and it is in lost+found.
func givesUp(spoil func(*planter)) func(*planter) {
	return func(p *planter) {
		s := &planter{}
		s.put(700, "main/f", 50)
		s.cutOffC(710)
		s.put(711, "main/f", 51)
		s.get(712, "b1", "main/f", served(51).by("cookie"))
		s.fault(720, Fault{Kind: "recovery", Box: "c0"})
		s.fault(721, Fault{Kind: "cut"})
		s.get(730, "b1", "main/f", unavailable.by("cookie"))
		s.get(760, "b1", "main/f", Op{Status: 200, Version: 50, Got: 50, Final: true})
		s.get(760, "b1", "main/x", Op{Status: 200, Version: 2, Got: 2, Exact: 2, Want: 2})
		s.disk(770, "found", 51, "a0")
		spoil(s)
		p.Sequel = &s.Record
	}
}

var toolPlants = []plant{
	planted("service", broken, "another module runs than is named", calls(302, "main/x", Op{Status: 200, Version: 20, Got: 20, Service: 41, Ran: 40})),
	planted("service", broken, "it reads another version's bytes", calls(302, "main/x", Op{Status: 200, Version: 20, Got: 2}.ranBy(41))),
	planted("service", broken, "it reads an old version, unmarked", calls(302, "main/x", served(2).ranBy(41))),
	planted("service", broken, "an old module runs, unmarked", calls(320, "main/x", served(20).ranBy(40))),
	planted("service", broken, "it finds no file for a name that was never deleted", calls(302, "main/x", noFile.stale().ranBy(41))),
	planted("service", broken, "a refusal with no fault", calls(320, "main/x", unavailable)),
	planted("service", broken, "or while it is compiled", calls(320, "main/x", Op{Status: 503, Detail: "still compiling"})),
	planted("forward-service", broken, "an older module", calls(302, "main/x", served(20).ranBy(41), served(20).ranBy(40))),
	planted("forward-service", broken, "an older file", calls(302, "main/x", served(20).ranBy(41), served(2).stale().ranBy(41))),
	planted("forward-service", broken, "a file again, after its deletion",
		calls(302, "main/gone", served(3).stale().ranBy(41), noFile.ranBy(41), served(3).stale().ranBy(41))),
	planted("confined", broken, "it opens another bucket's file", asks("escape", "paid/x", Op{Status: 200, Detail: "read /objects/../paid/x"})),
	planted("runaway", broken, "what it wrote before a trap is an answer", asks("runaway", "trap", Op{Status: 200})),
	planted("runaway", broken, "it spins for 12 s", asksAt(300, "runaway", "spin", Op{Status: 504, T1: 312})),

	planted("command", broken, "get fails, and leaves a part", asks("fetch", "main/x", Op{Err: "exit status 1", Got: wrongBytes})),
	planted("command", broken, "get joins two versions", asks("fetch", "main/x", Op{Status: 200, Version: 20, Got: wrongBytes})),
	planted("command", broken, "get goes below --min-version", asks("fetch", "main/x", Op{Status: 200, Version: 2, Got: 2, Min: 20, Stale: true})),
	planted("command", broken, "get doesn't say that a version is old", asks("fetch", "main/x", served(2))),
	planted("command", broken, "get doesn't resume", asksAt(300, "fetch", "main/x", Op{Err: "exit status 1"})),
	planted("command", broken, "watch goes backwards", asksAt(300, "watch", "main/x", served(20).by("watcher"), served(2).by("watcher"))),
	planted("command", broken, "watch takes a version for a deletion", asks("watch", "main/x", Op{Status: 404, Version: 20})),
	planted("listed", broken, "a cut-off box lists what it has", asks("list", "main/x", Op{Status: 200, Listing: map[uint64]int{1: 1, 2: 2}})),
	planted("listed", broken, "a released version is listed", func(p *planter) {
		p.write(300, Op{Kind: "release", Name: "main/x", Exact: 1})
		p.ask(320, "c1", "list", "main/x", Op{Status: 200, Listing: map[uint64]int{1: 1, 2: 2, 20: 20}})
	}),
	planted("joined", broken, "a heal splices an S3 download", asksAt(199, "join", "main/x", Op{Status: 200, S3: true, Parts: []uint64{2, 2, 20}, Got: wrongBytes, T1: 203})),
	planted("joined", broken, "or gives it only ranges of a later version", asksAt(199, "join", "main/x", Op{Status: 200, S3: true, Parts: []uint64{2, 20, 20}, Got: 20, T1: 203})),
	planted("joined", broken, "a cut gives it only ranges of an earlier one", asksAt(150, "join", "main/x", Op{Status: 200, S3: true, Parts: []uint64{20, 2, 2}, Got: 2, T1: 153})),
	planted("joined", broken, "or no fault does", asksAt(50, "join", "main/x", Op{Status: 200, S3: true, Parts: []uint64{2, 1, 1}, Got: 1, T1: 53})),
	planted("joined", broken, "or of a later one that was never acknowledged, and was read long before", func(p *planter) {
		p.disk(300, "made", 30, usual...)
		p.ask(300, "a0", "put", "main/x", Op{Sent: 30, Status: 503})
		p.get(301, "b1", "main/x", served(30))
		p.ask(400, "c1", "join", "main/x", Op{Status: 200, S3: true, Parts: []uint64{20, 30, 30}, Got: 30})
	}),
	planted("joined", broken, "or its HEAD's bytes under a later number", asksAt(199, "join", "main/x", Op{Status: 200, S3: true, Parts: []uint64{2, 20, 20}, Got: 2, T1: 203})),
	planted("joined", broken, "a signed one is spliced", asks("join", "main/x", Op{Status: 200, Bare: true, Parts: []uint64{20, 20, 2}, Got: wrongBytes}.signed(byReadersKey, ""))),
	planted("joined", cantJoin, "one with no If-Match is spliced", asks("join", "main/x", Op{Status: 200, S3: true, Bare: true, Parts: []uint64{20, 20, 2}, Got: wrongBytes})),
	planted("joined", broken, "or is wrong, though all of one version", asks("join", "main/x", Op{Status: 200, S3: true, Bare: true, Parts: []uint64{2, 2, 2}, Got: wrongBytes})),
	planted("position", broken, "a stale listing lacks what its position covers", asks("list", "main/x", Op{Status: 200, Stale: true, Position: 11, Listing: map[uint64]int{1: 1}})),
	planted("held", broken, "a cut refuses a patient read at once", answers(150, "main/y", Op{Status: 503, Waits: 12, Min: 21})),
	planted("held", broken, "or one of a name that the box knows", answers(150, "main/x", Op{Status: 503, Waits: 12, Exact: 20})),
	planted("held", broken, "or of any name, with no fault", answers(50, "main/y", Op{Status: 503, Waits: 12})),
	planted("exact", broken, "a date hides a later version", answers(50, "main/x", Op{Status: 304, S3: true, ByDate: true, Version: 2, Held: 1})),
	planted("refused", broken, "a put with a wrong checksum is published", func(p *planter) {
		p.write(300, Op{Kind: "put", Name: "main/x", Version: 30, Sent: 30, S3: true, Garbled: "Content-Md5"}, usual...)
	}),
	planted("joined", broken, "a publish splices one with If-Match", asksAt(109, "join", "main/x", Op{Status: 200, Parts: []uint64{2, 2, 20}, Got: wrongBytes, T1: 113})),
	planted("joined", broken, "or one over S3", asksAt(109, "join", "main/x", Op{Status: 200, S3: true, Parts: []uint64{2, 2, 20}, Got: wrongBytes, T1: 113})),
	planted("in-parts", broken, "a part of the newest version is refused", answers(50, "main/x", Op{Status: 412, Began: 2})),
	planted("in-parts", broken, "or of the newest that a cut-off box can have heard of", answers(150, "main/x", Op{Status: 503, Began: 2})),
	planted("in-parts", broken, "or is taken for another download's",
		answers(50, "main/x", Op{Status: 503, Began: 2, S3: true, Detail: "a download from this address may have begun with another version"})),

	planted("quota", broken, "rivals overshoot", hoards(9000, 9000, 9000)),
	planted("quota", broken, "a disk passes its budget", fills(1001, "a0", "a1", "b0", "b1")),
	planted("room", broken, "507 within the quota", hoards(9000)),
	planted("room", broken, "507 with three boxes free", fills(900, "a0", "a1", "b0")),

	planted("stolen", broken, "a thief publishes", asks("forge", "main/x", Op{Status: 201})),
	planted("stolen", broken, "a token is on its disk", asks("search", "secrets", Op{Status: 200})),
	planted("stolen", broken, "it is still fed after it was revoked", servesAfterATheft(315)),
	planted("visible", broken, "a refusal at the box that bridges a cut", bridged("c1")),

	planted("forward-cookie", broken, "backwards, past a version that was given up", givesUp(func(s *planter) { s.get(731, "b1", "main/f", served(50).by("cookie")) })),
	planted("ordered", broken, "a number that was given up is given again", givesUp(func(s *planter) { s.write(740, Op{Kind: "put", Name: "main/g", Version: 51, Sent: 52}) })),
	planted("kept", broken, "a recovery loses what came before it", givesUp(func(s *planter) { s.get(761, "b1", "main/x", Op{Status: 404, Exact: 1, Want: 1}) })),
	planted("epoch", broken, "a box keeps to the old epoch", givesUp(func(s *planter) { s.get(761, "a1", "main/f", Op{Status: 200, Version: 51, Got: 51, Final: true}) })),
	planted("found", broken, "the files are deleted", givesUp(func(s *planter) {
		s.Copies = slices.DeleteFunc(s.Copies, func(c *Copy) bool { return c.What == "found" })
	})),
}

func TestRightAnswersToServicesToolsAndThievesAreNotBlamed(t *testing.T) {
	requireNoBlame(t, map[string]func(*planter){
		"a service moves forward":                       calls(302, "main/x", served(2).stale().ranBy(40), served(20).ranBy(41)),
		"it finds no file after a deletion":             calls(302, "main/gone", noFile.ranBy(41)),
		"a runaway is stopped":                          asksAt(300, "runaway", "spin", Op{Status: 504, T1: 306}),
		"get fails in a cut":                            asks("fetch", "main/x", Op{Err: "exit status 1", Min: 20}),
		"a cut-off box refuses a listing":               asks("list", "main/x", unavailable),
		"a part is refused after a publish":             answers(205, "main/x", Op{Status: 412, Began: 2}),
		"a stale listing says how far it has got":       asks("list", "main/x", Op{Status: 200, Stale: true, Position: 11, Listing: map[uint64]int{1: 1, 2: 2}}),
		"a patient read is refused when its time is up": answers(150, "main/y", Op{Status: 503, Waits: 12, T1: 162}),
		"a wrong checksum is refused":                   asksAt(300, "put", "main/x", Op{Status: 400, Sent: 30, S3: true, Garbled: "Content-Md5"}),
		"a quota is used up":                            hoards(9000, 9000),
		"only two boxes have room":                      fills(900, "a0", "a1", "b0", "b1"),
		"a revoked box serves what it had":              servesAfterATheft(250),
		"a refusal at an end of a bridged cut":          bridged("b1"),
		"a recovery gives a version up":                 givesUp(func(*planter) {}),
	})
}
