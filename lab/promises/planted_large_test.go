//go:build linux

package main

import (
	"slices"
	"testing"
)

// filmed has a film, version 30, put at 50 s in two parts, which are the contents 31 and 32. The first is on the usual boxes.
func filmed(secondOn ...string) func(*planter) {
	return func(p *planter) {
		p.Parts = []*Part{{Content: 31, Of: 30, From: 0, To: 100}, {Content: 32, Of: 30, From: 100, To: 150}}
		p.disk(50, "made", 31, usual...)
		p.disk(50, "made", 32, secondOn...)
		p.write(50, Op{Kind: "put", Name: filmName, Version: 12, Sent: 30, Large: 150})
		p.get(60, "c1", filmName, film)
	}
}

var film = Op{Status: 200, Version: 12, Got: 30}

const aTile = tilesBucket + "/00000"

// tiled has two large releases, 30 and 31, at 300 s and 310 s. The second is acknowledged only if it has a status.
func tiled(status int) func(*planter) {
	return func(p *planter) {
		p.write(300, Op{Kind: "tiles", Name: tilesBucket, Version: 30, Files: map[string]int{tilesIndex: 30, aTile: 130}}, usual...)
		p.write(310, Op{Kind: "tiles", Name: tilesBucket, Version: 31, Files: map[string]int{tilesIndex: 31, aTile: 131}}, usual...)
		p.Ops[len(p.Ops)-1].Status = status
		p.ask(500, "a0", "versions", tilesIndex, Op{Status: 200, Listing: map[uint64]int{30: 30, 31: 31}})
	}
}

const notice = expectedPrefix + "0"

// expecting has site c say, at 60 s, that it has a notice whose floor is all elsewhere.
func expecting(p *planter) {
	p.put(50, notice, 12, outsideC...)
	p.ask(60, "a0", "expect", expectedPrefix, Op{Site: "c", Status: 200})
}

// restoring has a backup at 2.5 s, and then these reads of main/x after a restore.
func restoring(reads ...Op) func(*planter) {
	return func(p *planter) {
		p.ask(2.5, "a0", "backup", "", Op{Status: 200})
		sequel := &planter{}
		for _, read := range reads {
			read.Final = true
			sequel.get(700, "c1", "main/x", read)
		}
		p.Sequel = &sequel.Record
	}
}

func byNumber(number uint64) Op {
	return Op{Status: 200, Version: number, Got: int(number), Exact: number}
}

// refilling wipes c1 at 300 s. Elsewhere main/x is then deleted, and main/y published.
func refilling(p *planter) {
	p.restart(299, "c1", 0)
	p.fault(299.5, Fault{Kind: "wipe", Box: "c1"})
	p.write(301, Op{Kind: "delete", Name: "main/x", Version: 30})
	p.put(302, "main/y", 31, usual...)
}

func inTurn(steps ...func(*planter)) func(*planter) {
	return func(p *planter) {
		for _, step := range steps {
			step(p)
		}
	}
}

var largePlants = []plant{
	planted("saved", broken, "a large version's part has two copies", filmed("a0", "b0")),
	planted("parts", broken, "no floor file has its end", inTurn(filmed(usual...), func(p *planter) { p.Parts = p.Parts[:1] })),
	planted("parts", broken, "or its start", inTurn(filmed(usual...), func(p *planter) { p.Parts = p.Parts[1:] })),
	planted("floor", broken, "a part's third copy is deleted", inTurn(filmed(usual...), func(p *planter) { p.disk(300, "deleted", 32, "a0") })),
	planted("repaired", broken, "a part is never repaired", inTurn(filmed(usual...), func(p *planter) { p.disk(300, "rotted", 32, "a0") })),
	planted("settled", broken, "an erased version's parts stay", inTurn(filmed(usual...), func(p *planter) {
		p.write(300, Op{Kind: "release", Name: filmName, Exact: 12})
	})),
	planted("keepers", broken, "one trusted box has a part", inTurn(filmed("a0", "a1", "b1"), func(p *planter) { p.Setup.Trusted = usual })),
	planted("old-served", broken, "a refusal in a cut, with every part in reach", inTurn(filmed(usual...), answers(150, filmName, unavailable))),
	planted("whole", broken, "it begins though a part is out of reach", inTurn(filmed(outsideC...), answers(150, filmName, Op{Status: 200, Version: 12, Got: 30, Err: "EOF"}))),
	planted("large-release", broken, "a tile has another number than its index", inTurn(tiled(0), answers(320, aTile, Op{Status: 200, Version: 29, Got: 131}))),
	planted("large-release", broken, "an unanswered deploy changed only the index", inTurn(tiled(0), answers(500, aTile, Op{Status: 200, Version: 30, Got: 130, Final: true}))),
	planted("forward-release", broken, "a new index, and then an old tile", inTurn(tiled(201),
		answers(311, tilesIndex, served(31).by("cookie")), answers(312, aTile, Op{Status: 200, Version: 30, Got: 130}.by("cookie")))),
	planted("saved", broken, "a tile has two copies", func(p *planter) {
		p.write(300, Op{Kind: "tiles", Name: tilesBucket, Version: 30, Files: map[string]int{aTile: 130}}, "a0", "b0")
	}),
	planted("kept", broken, "a tile's only upload is lost", inTurn(tiled(201), func(p *planter) { p.disk(400, "lost", 131, usual...) })),
	planted("caught-up", broken, "a box that has refilled goes back past a deletion", inTurn(refilling,
		answers(303, "main/x", served(20)), answers(304, "main/y", served(31).stale()), answers(305, "main/x", served(20).stale()))),
	planted("command", broken, "get gives up, though its first box was dead and began nothing", func(p *planter) {
		p.fault(140, Fault{Kind: "kill", Box: "b1"})
		p.ask(150, "b1", "fetch", "main/x", Op{Err: "exit status 1", Others: []string{"c1"}})
	}),
	planted("expected", broken, "a whole site refuses in a cut", inTurn(expecting, answers(150, notice, unavailable))),
	planted("expected", broken, "or after a restart in one", inTurn(expecting, func(p *planter) { p.restart(120, "c0", 0) }, answers(150, notice, unavailable))),
	planted("filled", broken, "a calm site stays filling", func(p *planter) { p.ask(300, "a0", "expect", expectedPrefix, Op{Site: "c", Err: "not whole"}) }),
	planted("http3", broken, "a calm box takes no QUIC", answers(50, "main/x", Op{Status: 200, Version: 2, Got: 2, AtHost: true})),
	planted("exact", broken, "wrong bytes by HTTP/3", answers(50, "main/x", Op{Status: 200, Version: 2, Got: wrongBytes, AtHost: true, HTTP3: true})),
	planted("restored", broken, "a version is not read back", restoring(byNumber(2))),
	planted("restored", broken, "or has other bytes", restoring(byNumber(2), Op{Status: 200, Version: 1, Got: 2, Exact: 1})),
	planted("restored", broken, "a name's newest is an earlier one", restoring(byNumber(1), byNumber(2), served(1))),
	planted("restored", broken, "a backup fails", func(p *planter) { p.ask(50, "a0", "backup", "", Op{Err: "exit status 1"}) }),
}

func TestRightAnswersOfLargeExpectedAndRestoredContentAreNotBlamed(t *testing.T) {
	requireNoBlame(t, map[string]func(*planter){
		"a film is served in a cut":              inTurn(filmed(usual...), answers(150, filmName, film)),
		"or refused, with a part out of reach":   inTurn(filmed(outsideC...), answers(150, filmName, unavailable)),
		"an unanswered deploy is whole":          inTurn(tiled(0), answers(500, aTile, Op{Status: 200, Version: 31, Got: 131, Final: true})),
		"a whole site serves in a cut":           inTurn(expecting, answers(150, notice, served(12))),
		"or refuses, with one of its boxes dead": inTurn(expecting, func(p *planter) { p.restart(145, "c0", 0) }, answers(150, notice, unavailable)),
		"a box falls back to TCP in a cut":       answers(105, "main/x", Op{Status: 200, Version: 2, Got: 2, AtHost: true}),
		"a refilling box answers by an excerpt":  inTurn(refilling, answers(304, "main/y", served(31).stale()), answers(305, "main/x", served(20).stale())),
		"a restore has all":                      restoring(byNumber(1), byNumber(2), served(2)),
	})
}

func TestTheRecorderTakesOnlyAnIntactStretchOfALargeContentForItsPart(t *testing.T) {
	l := newLibrary()
	whole := &content{id: 1, data: make([]byte, largestPlain+1000), fate: &fate{}}
	l.all = append(l.all, whole)
	stamp(whole)
	file := slices.Clone(whole.data[3*stampEvery : 5*stampEvery])
	if part := l.addPart(file); part == nil || *part != (Part{Content: 2, Of: 1, From: 3 * stampEvery, To: 5 * stampEvery}) {
		t.Errorf("an intact part was taken for %v", part)
	}
	file[len(file)-1] ^= 1
	if part := l.addPart(file); part != nil {
		t.Errorf("a rotten part was taken for %v", part)
	}
}
