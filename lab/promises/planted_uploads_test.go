//go:build linux

package main

import (
	"slices"
	"testing"
)

// files changes the floor files of one of a content's uploads.
func (p *planter) files(at float64, what string, content int, upload string, boxes ...string) {
	for _, box := range boxes {
		p.Copies = append(p.Copies, &Copy{What: what, T: at, Box: box, File: upload + ".t1", Content: content})
	}
}

var failedHolders = []string{"b1", "c0", "c1"}

// retries has main/x completed twice as version 30. The first try's files stay until 340 s, and the second's are on these boxes.
func retries(holders []string, meanwhile func(*planter)) func(*planter) {
	return func(p *planter) {
		p.files(290, "made", 30, "failed", failedHolders...)
		p.files(300, "made", 30, "published", holders...)
		p.write(300, Op{Kind: "put", Name: "main/x", Version: 30, Sent: 30, InParts: true})
		meanwhile(p)
		p.files(340, "deleted", 30, "failed", failedHolders...)
	}
}

// releasedSoon has version 30 released, and its files deleted, while those of its failed try are still on these boxes.
func releasedSoon(failed, holders []string, meanwhile func(*planter)) func(*planter) {
	return func(p *planter) {
		p.files(290, "made", 30, "failed", failed...)
		p.files(300, "made", 30, "published", holders...)
		p.write(300, Op{Kind: "put", Name: "main/x", Version: 30, Sent: 30, InParts: true})
		p.get(300.7, "c1", "main/x", served(30))
		meanwhile(p)
		p.write(332, Op{Kind: "release", Name: "main/x", Exact: 30, Version: 31})
		p.files(333, "deleted", 30, "published", holders...)
		p.files(345, "deleted", 30, "failed", failed...)
	}
}

// refusesInACut has a box behind a cut refuse a name to a client that has seen version 30.
func refusesInACut(name string) func(*planter) {
	return func(p *planter) {
		p.cutOffC(301)
		p.get(320, "c1", name, Op{Status: 503, Min: 30})
		p.fault(330, Fault{Kind: "cut"})
	}
}

// redeploys has a release send the script again, unchanged, to these boxes.
func redeploys(then func(*planter), holders ...string) func(*planter) {
	return func(p *planter) {
		for _, listing := range p.Ops[len(p.Ops)-2:] {
			listing.Listing[30] = map[string]int{appIndex: 30, "app/main.js": 111}[listing.Name]
		}
		p.files(300, "made", 111, "again", holders...)
		p.disk(300, "made", 30, usual...)
		p.write(300, Op{Kind: "deploy", Version: 30, Files: map[string]int{appIndex: 30, "app/main.js": 111}})
		then(p)
	}
}

func nothing(*planter) {}

var uploadPlants = []plant{
	planted("saved", broken, "a failed try's files hide that a version has two", retries(usual[:2], nothing)),
	planted("floor", broken, "or that it is left with two", retries(outsideC, func(p *planter) {
		p.files(310, "deleted", 30, "published", "b0")
		p.files(320, "made", 30, "published", "b0")
	})),
	planted("visible", broken, "a version that was sent twice is refused", retries(outsideC, answers(320, "main/x", unavailable))),
	planted("settled", broken, "a failed try's file stays", func(p *planter) {
		retries(outsideC, nothing)(p)
		p.Copies = slices.Delete(p.Copies, len(p.Copies)-1, len(p.Copies))
	}),
	planted("old-served", broken, "a version is refused with its own copy in reach, and a failed try outlasts it", releasedSoon(outsideC, usual, refusesInACut("main/x"))),
	planted("kept", broken, "a version's own files are all deleted, and a failed try's stay", func(p *planter) {
		p.files(290, "made", 30, "failed", failedHolders...)
		p.files(300, "made", 30, "published", usual...)
		p.write(300, Op{Kind: "put", Name: "main/x", Version: 30, Sent: 30, InParts: true})
		p.files(310, "deleted", 30, "published", usual...)
	}),
	planted("saved", broken, "an earlier release's files hide that a deploy sent only two", redeploys(func(p *planter) {
		p.files(400, "made", 111, "again", "c1")
	}, "a1", "b1")),
	planted("floor", broken, "an earlier release's files hide that a later one's are short", redeploys(func(p *planter) {
		p.files(310, "deleted", 111, "again", "b1")
		p.files(320, "made", 111, "again", "b1")
	}, "a1", "b1", "c1")),
	planted("visible", broken, "a file that was deployed twice is refused", redeploys(answers(320, "app/main.js", Op{Status: 503, Min: 30}), usual...)),
	planted("saved", broken, "a deploy trusts a copy that has rotted", func(p *planter) {
		p.disk(290, "rotted", 111, "b0")
		redeploys(nothing)(p)
	}),
}

func TestOnlyAVersionsOwnUploadCountsAsInReach(t *testing.T) {
	requireNoBlame(t, map[string]func(*planter){
		"only a failed try's files are behind a cut": retries(outsideC, func(p *planter) {
			p.put(300.5, "main/y", 31, usual...)
			p.get(300.7, "c1", "main/y", served(31))
			refusesInACut("main/x")(p)
		}),
		"the same, and they outlast the version": releasedSoon(failedHolders, outsideC, refusesInACut("main/x")),
		"a paused holder writes a failed try's file last": func(p *planter) {
			for _, box := range usual {
				p.Copies = append(p.Copies, &Copy{What: "made", T: 300, Box: box, File: "published.t29-2.h1", Content: 30})
			}
			p.write(300, Op{Kind: "put", Name: "main/x", Version: 30, Sent: 30, InParts: true})
			p.Copies = append(p.Copies,
				&Copy{What: "made", T: 310, Box: "b1", File: "failed.t21-1.h1", Content: 30},
				&Copy{What: "deleted", T: 320, Box: "b1", File: "failed.t21-1.h1", Content: 30})
		},
		"only an earlier release's are": redeploys(func(p *planter) {
			p.get(300.7, "c1", appIndex, served(30))
			refusesInACut("app/main.js")(p)
		}, outsideC...),
	})
}
