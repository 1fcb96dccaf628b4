//go:build linux

package main

import "testing"

// visits has releases 30 and 31 made at 300 s and 301 s, and a rollback, 32, at 340 s. One visitor gets these answers from then on.
func visits(from float64, answers ...Op) func(*planter) {
	return func(p *planter) {
		p.ask(300, "a0", "rules", ruledBucket, Op{Status: 201, Version: 30, Rules: 130})
		p.ask(301, "a0", "rules", ruledBucket, Op{Status: 201, Version: 31, Rules: 131})
		p.ask(340, "a0", "rules", ruledBucket, Op{Status: 201, Version: 32, Rules: 130})
		for i, answer := range answers {
			p.ask(from+float64(i), "c1", "visit", ruledIndex, answer.by("cookie"))
		}
	}
}

var secondPage = Op{Status: 200, Version: 31, Got: 131, Rules: 131}

func redirect(rules int) Op { return Op{Status: 302, Rules: rules} }

// settles has a publisher write a name behind an origin. A rider sees that, and then gets this in a cut.
func settles(answer Op) func(*planter) {
	return func(p *planter) {
		p.put(120, movedFolder+"1", 21, outsideC...)
		p.get(121, "a0", movedFolder+"1", served(21).by("cookie"))
		p.get(122, "c1", movedFolder+"1", answer.by("cookie"))
	}
}

// lists has b1 killed at 300 s, and named as ready at that time.
func lists(at float64) func(*planter) {
	return func(p *planter) {
		p.fault(300, Fault{Kind: "kill", Box: "b1"})
		p.ask(at, "c1", "boxes", "", Op{Status: 200, Boxes: []string{"c1", "b1"}})
	}
}

var sitePlants = []plant{
	planted("rules", broken, "a page has another release's headers", visits(302, Op{Status: 200, Version: 31, Got: 131, Rules: 130})),
	planted("rules", broken, "or none", visits(302, Op{Status: 200, Version: 31, Got: 131})),
	planted("rules", broken, "a cookie gets an earlier release's redirect", visits(302, secondPage, redirect(130).stale())),
	planted("rules", broken, "a redirect outlasts its release, unmarked", visits(320, redirect(130))),
	planted("rules", broken, "a 404.html outlasts a rollback", visits(360, Op{Status: 404, Rules: 131})),
	planted("forward-origin", broken, "a redirect, after a version", settles(redirect(0).stale())),
	planted("forward-origin", broken, "or a 404", settles(Op{Status: 404})),
	planted("ready", broken, "a box is named 6 s after it died", lists(306)),
	planted("ready", broken, "an empty disk is ready in a cut", func(p *planter) {
		p.restart(150, "c1", 0)
		p.fault(150.5, Fault{Kind: "wipe", Box: "c1"})
		p.get(155, "c1", "main/gone", Op{Status: 503, ReadyAt: 154.9})
	}),
}

func TestRightAnswersAtSitesAndOfReadinessAreNotBlamed(t *testing.T) {
	requireNoBlame(t, map[string]func(*planter){
		"rules move forward":                visits(302, redirect(130), secondPage, redirect(131)),
		"a rollback brings the old back":    visits(339, secondPage, redirect(131), redirect(130)),
		"a box that is behind refuses":      settles(unavailable),
		"a box is named 2 s after it died":  lists(302),
		"a ready box knows of the deletion": answers(150, "main/gone", Op{Status: 404, Version: 4, ReadyAt: 149.9}),
	})
}
