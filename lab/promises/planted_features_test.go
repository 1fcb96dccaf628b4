//go:build linux

package main

import "testing"

const offer = shopBucket + "/offer/0"

func (p *planter) ask(at float64, box, kind, name string, op Op) {
	op.Kind = kind
	op.Name = name
	p.op(at, box, op)
}

func asks(kind, name string, op Op) func(*planter) {
	return func(p *planter) { p.ask(150, "c1", kind, name, op) }
}

var fallback = Op{Status: 200, Version: 6, Got: 6, Fallback: true}

// browses has an offer published as 30 and 31 and deleted as 32, a second apart from 300 s on. A shopper gets these answers after that.
func browses(answers ...Op) func(*planter) {
	return func(p *planter) {
		p.put(300, offer, 30, usual...)
		p.put(301, offer, 31, usual...)
		p.write(302, Op{Kind: "delete", Name: offer, Version: 32})
		for i, answer := range answers {
			p.ask(302.1+float64(i), "b1", "browse", offer, answer.by("etag"))
		}
	}
}

func hangs(p *planter, box string, from, to float64) {
	p.Faults = append(p.Faults, &Fault{Kind: "hang", Box: box, T0: from, T1: to, Note: allCalls})
}

// hurries sends the contents 30 and 31 without waiting. In the end, the name has these versions.
func hurries(listing map[uint64]int) func(*planter) {
	return func(p *planter) {
		for content := 30; content <= 31; content++ {
			p.ask(270+float64(content), "a0", "put", "main/y", Op{Sent: content, Hurried: true})
			p.disk(302, "made", content, usual...)
		}
		p.ask(500, "a0", "versions", "main/y", Op{Status: 200, Listing: listing})
	}
}

var featurePlants = []plant{
	planted("forward-parallel", broken, "backwards", goesBack("parallel")),
	planted("forward-host", broken, "an older page", browses(served(31), served(30))),
	planted("forward-host", broken, "a page again, after the fallback", browses(served(31), fallback, served(31))),
	planted("forward-host", broken, "the fallback, after a page that was never deleted", func(p *planter) {
		p.put(300, offer, 30, usual...)
		p.ask(301, "a0", "browse", offer, served(30).by("cookie"))
		p.ask(302, "c1", "browse", offer, fallback.stale().by("cookie"))
	}),
	planted("fallback", broken, "the fallback, just after the acknowledgement", func(p *planter) {
		p.put(300, offer, 30, usual...)
		p.ask(300.2, "c1", "browse", offer, fallback)
	}),
	planted("exact", broken, "wrong bytes at a host name", browses(Op{Status: 200, Version: 31, Got: 30})),
	planted("unexpired", broken, "an unchanged file expires early", asks("leased", "leased1/logo", Op{Status: 404, Version: 31, Deployed: 30, Until: 170})),
	planted("copied", broken, "a copy of what was replaced 40 s before", asks("copy", "main/x", Op{Status: 200, Got: 2})),
	planted("copied", broken, "a copy of no version", asks("copy", "main/x", Op{Status: 200, Got: wrongBytes})),
	planted("copied", broken, "a source is said not to exist", asks("copy", "main/x", Op{Status: 404, Detail: "NoSuchKey"})),
	planted("ordered", broken, "an upload that is completed twice is published twice", func(p *planter) {
		p.write(300, Op{Kind: "put", Name: "main/y", Version: 31, Sent: 30, InParts: true}, usual...)
		p.get(300.05, "c1", "main/y", served(30))
	}),
	planted("origin", broken, "a part, though there was a length", asks("pull", "mirror/1", Op{Status: 200, Got: 41, Want: 40, Framing: byLength})),
	planted("origin", broken, "a part, with no length", asks("pull", "mirror/1", Op{Status: 200, Got: 41, Want: 40, Framing: byClose})),
	planted("origin", broken, "one reader's answer is shared", asks("pull", "mirror/1", Op{Status: 200, Got: 40})),
	planted("origin", broken, "404 for what the origin has", asks("pull", "mirror/1", Op{Status: 404, Want: 40})),
	planted("purged", broken, "the old bytes, unmarked", asks("purged", "mirror/1", Op{Status: 200, Got: 40, Want: 41})),
	planted("rights", broken, "an observer publishes", asks("misuse", "main/y", Op{Status: 201})),
	planted("rights", broken, "or does so after a 503", func(p *planter) {
		p.ask(300, "a0", "misuse", "main/y", Op{Status: 503, Sent: 30})
		p.get(310, "c1", "main/y", served(30))
	}),
	planted("unawaited", broken, "the second put is dropped", hurries(map[uint64]int{30: 30})),
	planted("unawaited", broken, "or overtakes the first", hurries(map[uint64]int{30: 31, 31: 30})),
	planted("saved", broken, "a rollback to a file that has one copy", func(p *planter) {
		p.disk(290, "lost", 110, "a0", "b0")
		p.Ops[len(p.Ops)-2].Listing[30] = 10
		p.write(300, Op{Kind: "rollback", Name: appBucket, Version: 30})
	}),
	planted("release", broken, "one deploy makes two releases", func(p *planter) {
		p.Ops[len(p.Ops)-1].Listing[30] = 111
		p.Ops[len(p.Ops)-2].Listing[30] = 11
	}),
	planted("explicit", broken, "a read hangs with its box's disk", func(p *planter) {
		hangs(p, "c1", 300, 340)
		p.get(305, "c1", "main/x", Op{Err: "timeout", T1: 335})
	}),
	planted("repaired", broken, "a hung disk's copies are never made again", func(p *planter) { hangs(p, "c0", 300, 420) }),
	planted("repaired", broken, "a repair takes 70 s, and the only full disk is not needed", func(p *planter) {
		p.restart(300, "b0", 0)
		p.disk(300.5, "lost", 2, "b0")
		p.Faults = append(p.Faults, &Fault{Kind: "full", Box: "c1", T0: 300, T1: 340})
		p.disk(371, "made", 2, "b0")
	}),
	planted("fallback", broken, "the fallback, after an unanswered release of an older version", func(p *planter) {
		p.put(280, offer, 30, usual...)
		p.put(281, offer, 31, usual...)
		p.ask(282, "a0", "release", offer, Op{Exact: 30, Err: "timeout"})
		p.ask(300, "c1", "browse", offer, fallback)
	}),
	planted("fallback", broken, "or of one that had been replaced, though not for 10 s", func(p *planter) {
		p.put(280, offer, 30, usual...)
		p.put(295, offer, 31, usual...)
		p.ask(296, "a0", "release", offer, Op{Exact: 30, Err: "timeout"})
		p.ask(300, "c1", "browse", offer, fallback)
	}),
	planted("repaired", broken, "a repair takes 70 s, and only the disk that it needs has room", func(p *planter) {
		p.restart(300, "b0", 0)
		p.disk(300.5, "lost", 2, "b0")
		for _, box := range []string{"a0", "a1", "b1", "c0", "c1"} {
			p.lasting(300, 380, Fault{Kind: "full", Box: box})
		}
		p.disk(371, "made", 2, "b0")
	}),
	planted("visible", broken, "a refusal at a host name, with no fault", browses(unavailable)),
	planted("floor", broken, "a drained box is switched off with a copy that it never handed on", func(p *planter) {
		p.disk(300, "deleted", 2, "b0")
		p.fault(300, Fault{Kind: "retired", Box: "b0"})
	}),
	planted("recovers", broken, "no publish is taken after a voter has left", func(p *planter) {
		p.fault(280, Fault{Kind: "kill", Box: "b1"})
		p.fault(280, Fault{Kind: "retired", Box: "b1"})
		p.op(300, "a0", Op{Kind: "put", Name: "main/x", Sent: 30, Status: 503})
	}),
}

func TestRightAnswersToTheFeaturesAreNotBlamed(t *testing.T) {
	requireNoBlame(t, map[string]func(*planter){
		"pages in order, and then the fallback": browses(served(30), served(31), fallback, fallback),
		"puts that nobody waits for":            hurries(map[uint64]int{30: 30, 31: 31}),
		"or only the last of them": func(p *planter) {
			hurries(map[uint64]int{31: 31})(p)
			p.disk(303, "deleted", 30, usual...)
		},
		"a purged file, marked stale": asks("purged", "mirror/1", Op{Status: 200, Got: 40, Want: 41, Stale: true}),
		"a copy of the newest":        asks("copy", "main/x", Op{Status: 200, Got: 20}),
		"an origin that died is 502":  asks("pull", "mirror/1", Op{Status: 502, Want: 40}),
		"a name expires in time":      asks("leased", "leased1/logo", Op{Status: 404, Version: 31, Deployed: 30, Until: 149}),
		"a box is behind the release": asks("leased", "leased1/logo", Op{Status: 404, Version: 29, Deployed: 30, Until: 170}),
		"two old disks wait for a third box": func(p *planter) {
			for _, box := range []string{"a1", "b0", "b1", "c0"} {
				p.op(150, box, Op{Kind: "delete", Name: "main/x", Status: 401})
			}
			p.fault(280, Fault{Kind: "kill", Box: "c0"})
			p.fault(280, Fault{Kind: "old", Box: "b0"})
			p.fault(280, Fault{Kind: "old", Box: "b1"})
			p.op(300, "a0", Op{Kind: "put", Name: "main/x", Sent: 30, Status: 503})
		},
		"a box with a hung disk refuses its read": func(p *planter) {
			hangs(p, "c1", 300, 340)
			p.get(305, "c1", "main/x", unavailable)
		},
	})
}
