//go:build linux

package main

import (
	"cmp"
	"slices"
	"testing"
)

func (p *planter) lasting(from, to float64, f Fault) {
	f.T0 = from
	f.T1 = to
	p.Faults = append(p.Faults, &f)
}

// copyAll has b1 copy, at that time, all that c0 has of the blameless record.
func (p *planter) copyAll(at float64) {
	for _, content := range []int{2, 3, 5, 10, 11, 110, 111} {
		p.disk(at, "made", content, "b1")
		p.disk(450, "deleted", content, "b1")
	}
	p.disk(at, "made", 1, "a1")
	p.disk(450, "deleted", 1, "a1")
	slices.SortStableFunc(p.Copies, func(a, b *Copy) int { return cmp.Compare(a.T, b.T) })
}

// silences has c0 down from 300 s for so long, and its versions copied at that time, if any.
func silences(kind string, lasting, copiedAt float64) func(*planter) {
	return func(p *planter) {
		p.fault(300, Fault{Kind: "kill", Box: "c0"})
		p.fault(300+lasting, Fault{Kind: "up", Box: "c0"})
		p.lasting(300, 300+max(lasting, 30), Fault{Kind: kind, Box: "c0"})
		if copiedAt != 0 {
			p.copyAll(copiedAt)
		}
	}
}

// draws has site c read main/x from 300 s on. It is first served from there, and gets a floor copy, at those times.
func draws(clone, floorCopy float64) func(*planter) {
	return func(p *planter) {
		p.lasting(300, floorCopy, Fault{Kind: "demand", Sites: []string{"c"}, Note: "main/x"})
		p.get(300, "c1", "main/x", Op{Status: 200, Version: 20, Got: 20, Source: "remote"})
		p.get(clone, "c1", "main/x", Op{Status: 200, Version: 20, Got: 20, Source: "site"})
		p.disk(floorCopy, "made", 20, "c1")
		p.disk(floorCopy+10, "deleted", 20, "a1")
	}
}

// rescues has every floor copy of main/x rot at 300 s, and be made again at that time.
func rescues(at float64) func(*planter) {
	return func(p *planter) {
		p.disk(300, "rotted", 20, outsideC...)
		p.lasting(300, 390, Fault{Kind: "rescue", Box: "c1", Note: "main/x"})
		for _, box := range outsideC {
			p.Copies = append(p.Copies, &Copy{What: "deleted", T: at, Box: box, File: "20", Content: wrongBytes})
		}
		p.disk(at, "made", 20, outsideC...)
	}
}

// lies has c0 stolen throughout the cut, in which main/y is published too. Its site-mate gives that answer at that time.
func lies(at float64, name string, answer Op) func(*planter) {
	return func(p *planter) {
		p.lasting(100, 200, Fault{Kind: "lie", Box: "c0", Sites: []string{"c"}})
		p.put(111, "main/y", 21, outsideC...)
		p.get(at, "c1", name, answer)
	}
}

var openingPlants = []plant{
	planted("synced", broken, "one holder has yet to sync", asks("syncs", "main/x", Op{Boxes: usual[:2], Logged: usual})),
	planted("synced", broken, "or one voter", asks("syncs", "main/x", Op{Boxes: usual, Logged: usual[:2]})),
	planted("unhurried", broken, "copies follow an outage of 15 s", silences("outage", 15, 325)),
	planted("unhurried", broken, "a silent box is replaced after 10 s", silences("silence", 40, 310)),
	planted("replaced", broken, "or never", silences("silence", 90, 0)),
	planted("drawn", broken, "a clone takes 25 s", draws(325, 340)),
	planted("drawn", broken, "a floor copy takes 65 s", draws(305, 365)),
	planted("drawn", broken, "a service stays where it is", func(p *planter) {
		p.lasting(300, 360, Fault{Kind: "demand", Sites: []string{"c"}, Note: serviceName})
		p.ask(329, "c1", "summon", serviceName, Op{Status: 200, Source: "remote"})
	}),
	planted("rescued", broken, "the demand copy makes no floor in time", rescues(400)),
	planted("unfooled", broken, "a thief keeps its follower fresh for 9.5 s", lies(119.6, "main/x", served(2))),
	planted("unfooled", broken, "or has it deny a new name", lies(112, "main/y", Op{Status: 404})),
	planted("bounded", broken, "a flood takes 400 MB", func(p *planter) { p.lasting(300, 310, Fault{Kind: "flood", Box: "c1", Used: 400e6}) }),
	planted("bounded", broken, "or an amount that is not known", func(p *planter) { p.lasting(300, 310, Fault{Kind: "flood", Box: "c1"}) }),
	planted("bounded", broken, "or turns a rider out before the headers", asks("ride", "main/x", Op{Err: "EOF"})),
	planted("bounded", broken, "or breaks off a rider", asks("ride", "main/x", Op{Status: 200, Version: 2, Got: 2, Err: "EOF"})),
}

func TestARightOpeningIsNotBlamed(t *testing.T) {
	requireNoBlame(t, map[string]func(*planter){
		"everything is synced":             asks("syncs", "main/x", Op{Boxes: usual, Logged: outsideC}),
		"a short outage copies nothing":    silences("outage", 15, 0),
		"a silent box is replaced in time": silences("silence", 40, 332),
		"demand draws copies in time":      draws(305, 340),
		"a demand copy makes a floor":      rescues(310),
		"a thief gains under 9 s":          lies(119, "main/x", served(2)),
		"its follower then says stale":     lies(119.6, "main/x", served(2).stale()),
		"and refuses a new name":           lies(112, "main/y", unavailable),
	})
}

func TestAFileCountsAsSyncedOnlyWithItsFolderAndBeforeTheAcknowledgement(t *testing.T) {
	const (
		file   = "101.000000 fsync(9</d/staging/1>) = 0 <0.100000>\n"
		rename = "101.200000 renameat(AT_FDCWD</>, \"/d/staging/1\", AT_FDCWD</>, \"/d/floor/f\") = 0 <0.010000>\n"
		within = "101.200000 renameat(7</d>, \"staging/1\", 7</d>, \"floor/f\") = 0 <0.010000>\n"
		beside = "101.200000 renameat(7</e>, \"staging/1\", 7</e>, \"floor/f\") = 0 <0.010000>\n"
		folder = "101.300000 fsync(10</d/floor>)   = 0 <0.100000>\n"
	)
	for what, test := range map[string]struct {
		trace    string
		isSynced bool
	}{
		"all three calls":                 {file + rename + folder, true},
		"a rename from an open folder":    {file + within + folder, true},
		"or from another one":             {file + beside + folder, false},
		"no sync of the file":             {rename + folder, false},
		"one that failed":                 {"101.000000 fsync(9</d/staging/1>) = -1 EIO (Input/output error) <0.100000>\n" + rename + folder, false},
		"the folder's, before the rename": {file + "101.100000 fsync(10</d/floor>) = 0 <0.200000>\n" + rename, false},
		"the folder's, which ends late":   {file + rename + "101.300000 fsync(10</d/floor>) = 0 <0.900000>\n", false},
	} {
		b := &box{Name: "a0", DataDir: "/d"}
		op := syncsOf(&Op{T0: 0.5, T1: 2}, map[*box]string{b: "/d/floor/f"}, map[*box][]diskCall{b: parseTrace(test.trace, 100)})
		if isSynced := len(op.Boxes) == 1; isSynced != test.isSynced {
			t.Errorf("%s: taken for synced: %t", what, isSynced)
		}
	}
}
