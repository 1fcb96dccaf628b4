//go:build linux

package main

import (
	"cmp"
	"slices"
	"testing"
)

// move has the copy of a content go from one box to another in ten seconds.
func (p *planter) move(at float64, content int, from, to string) {
	p.disk(at, "made", content, to)
	p.disk(at+10, "deleted", content, from)
}

// In each of these the load ends at 450 s, and the check looks at 600 s. Contents 2 and 5 are on a0, b0 and c0.
func TestOnlyABriefNewMoveExcusesAFourthCopyAtTheEnd(t *testing.T) {
	for name, c := range map[string]struct {
		fails string
		plant func(*planter)
	}{
		"a move is under way": {"", func(p *planter) { p.move(595, 2, "b0", "b1") }},
		"and overlaps another": {"", func(p *planter) {
			p.disk(595, "made", 2, "b1")
			p.disk(603, "made", 5, "b1")
			p.disk(605, "deleted", 2, "b0")
			p.disk(613, "deleted", 5, "b0")
		}},
		"brief moves overlap from the load's end to the last look": {"settled", func(p *planter) {
			for i := range 11 {
				p.put(300+float64(i), "main/y", uint64(30+i), usual...)
			}
			for i := range 11 {
				p.disk(445+15*float64(i), "made", 30+i, "b1")
				p.disk(465+15*float64(i), "deleted", 30+i, "b0")
			}
			slices.SortStableFunc(p.Copies, func(a, b *Copy) int { return cmp.Compare(a.T, b.T) })
		}},
		"an old fourth copy goes just after the end": {"settled", func(p *planter) {
			p.disk(300, "made", 2, "b1")
			p.disk(601, "deleted", 2, "b0")
		}},
		"a young one stays": {"settled", func(p *planter) { p.disk(599, "made", 2, "b1") }},
		"or stays for 26 s": {"settled", func(p *planter) {
			p.disk(599, "made", 2, "b1")
			p.disk(625, "deleted", 2, "b0")
		}},
		"one that comes during a move stays": {"settled", func(p *planter) {
			p.disk(595, "made", 2, "b1")
			p.disk(603, "made", 5, "b1")
			p.disk(605, "deleted", 2, "b0")
		}},
		"moves overlap, so that a version is never on three boxes": {"settled", func(p *planter) {
			p.disk(580, "made", 2, "b1")
			p.disk(589, "made", 2, "c1")
			p.disk(590, "deleted", 2, "b0")
			p.disk(598, "made", 2, "a1")
			p.disk(599, "deleted", 2, "c0")
			p.disk(608, "deleted", 2, "a0")
		}},
		"a copy goes back": {"settled", func(p *planter) {
			p.move(500, 2, "b0", "b1")
			p.move(595, 2, "b1", "b0")
		}},
		"or goes round": {"settled", func(p *planter) {
			p.move(500, 2, "b0", "b1")
			p.move(550, 2, "b1", "c1")
			p.move(595, 2, "c1", "b0")
		}},
		"a box that gave its copy takes another's": {"", func(p *planter) {
			p.move(500, 2, "b0", "b1")
			p.move(595, 2, "c0", "b0")
		}},
		"a version moves over and over, though not just then": {"settled", func(p *planter) {
			for at := 460.0; at < 560; at += 60 {
				p.move(at, 2, "b0", "b1")
				p.move(at+30, 2, "b1", "b0")
			}
		}},
		"a box has two files for a moment": {"settled", func(p *planter) {
			p.Copies = append(p.Copies, &Copy{What: "made", T: 595, Box: "b0", File: "2.v2", Content: 2})
			p.disk(605, "deleted", 2, "b0")
		}},
		"a failed upload goes during a move": {"settled", func(p *planter) {
			p.op(150, "c0", Op{Kind: "put", Name: "main/x", Sent: 30, Status: 503})
			p.disk(300, "made", 30, "c0")
			p.move(595, 2, "b0", "b1")
			p.disk(605, "deleted", 30, "c0")
		}},
		"a late move leaves two copies of a publish that was kept, though never acknowledged": {"floor", func(p *planter) {
			p.lateMoveOfAnUnansweredPublish()
			p.disk(605, "deleted", 40, "b0", "c0")
		}},
		"or leaves none": {"floor", func(p *planter) {
			p.lateMoveOfAnUnansweredPublish()
			p.disk(605, "deleted", 40, "a0", "c0", "b1", "b0")
		}},
		"or leaves its three": {"", func(p *planter) {
			p.lateMoveOfAnUnansweredPublish()
			p.disk(605, "deleted", 40, "b0")
		}},
		"a fourth copy goes only because the check destroys it": {"settled", func(p *planter) {
			p.disk(595, "made", 2, "b1")
			p.disk(605, "lost", 2, "b1")
		}},
		"a deployed file's move is under way": {"", func(p *planter) { p.move(595, 111, "b0", "b1") }},
		"a deployed file keeps a fourth copy": {"settled", func(p *planter) { p.disk(300, "made", 111, "b1") }},
		"or has two files on one box": {"settled", func(p *planter) {
			p.Copies = append(p.Copies, &Copy{What: "made", T: 300, Box: "b0", File: "111.v11", Content: 111})
		}},
		"the wait for rest runs out": {"settled", func(p *planter) { p.fault(600+moveWithin, Fault{Kind: "restless"}) }},
		"a move takes a copy too many": {"floor", func(p *planter) {
			p.move(595, 2, "b0", "b1")
			p.disk(605, "deleted", 2, "c0")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			p := blameless()
			p.Faults[len(p.Faults)-1].T0 = 450
			c.plant(p)
			found := judgeRecord(&p.Record).violations
			if (len(found) > 0) != (c.fails != "") {
				t.Errorf("found %v", found)
			}
			for _, v := range found {
				if v.rule != c.fails || v.under != broken {
					t.Errorf("found %v", v)
				}
			}
		})
	}
}

// lateMoveOfAnUnansweredPublish plants content 40, and begins a move of it just before the end.
func (p *planter) lateMoveOfAnUnansweredPublish() {
	p.disk(200, "made", 40, "a0", "b0", "c0")
	p.op(200, "a0", Op{Kind: "put", Name: "main/u", Sent: 40})
	p.get(230, "a0", "main/u", served(40))
	p.disk(595, "made", 40, "b1")
}
