//go:build linux

package main

import (
	"path/filepath"
	"testing"
)

// callsInTheCut has the service on these boxes. A caller gets the answers at b1, and then the refusal at c1.
func callsInTheCut(holders []string, name string, refusal Op, before ...Op) func(*planter) {
	return func(p *planter) {
		p.put(8, serviceName, 12, holders...)
		p.get(31, "c1", serviceName, served(12))
		for _, answer := range before {
			p.ask(140, "b1", "call", "main/x", answer.by("cookie"))
		}
		p.ask(150, "c1", "call", name, refusal.by("cookie"))
	}
}

// browsesInTheCut has c1 refuse a page at its host name. The fallback is on these boxes.
func browsesInTheCut(holders []string) func(*planter) {
	return func(p *planter) {
		p.put(8, offerNames[0], 12, usual...)
		p.put(9, shopIndex, 13, holders...)
		p.get(31, "c1", shopIndex, served(13))
		p.ask(150, "c1", "browse", offerNames[0], unavailable)
	}
}

// bothTimeOut has two puts go unanswered at one box. That from 300 s to 301 s replaces the other, which a write from 305 s precedes.
func bothTimeOut(otherAt float64) func(*planter) {
	return func(p *planter) {
		p.fault(290, Fault{Kind: "pause", Box: "b0"})
		p.fault(309, Fault{Kind: "up", Box: "b0", Note: "resumed"})
		p.ask(300, "b0", "put", "main/y", Op{Sent: 30, Err: "timeout", T1: 301})
		p.ask(otherAt, "b0", "put", "main/y", Op{Sent: 31, Err: "timeout", T1: 304})
		p.put(305, "main/z", 39, usual...)
		p.disk(310, "made", 30, usual...)
		p.disk(310, "made", 31, usual...)
		p.ask(500, "a0", "versions", "main/y", Op{Status: 200, Listing: map[uint64]int{40: 31, 41: 30}})
	}
}

var faultPlants = []plant{
	planted("service", broken, "a call is refused in a cut, with all that it needs in reach", callsInTheCut(usual, "main/x", unavailable)),
	planted("service", knownService, "or for a deleted file, to a client that is ahead",
		callsInTheCut(usual, "main/gone", Op{Status: 503, Detail: "the service lists a folder"}, served(20).ranBy(12))),
	planted("visible", broken, "a page is refused at its host name in a cut", browsesInTheCut(usual)),
	planted("command", broken, "get fails in a cut, though its next box owes it the version", asks("fetch", "main/x", Op{Err: "exit status 1", Min: 20, Others: []string{"b1"}})),
	planted("listed", broken, "a listing is refused with no fault", asksAt(300, "list", "main/x", unavailable)),
	planted("alive", broken, "a box whose catalogue rots dies", func(p *planter) {
		p.fault(299, Fault{Kind: "rot-ledger", Box: "b1"})
		p.fault(300, Fault{Kind: "died", Box: "b1"})
	}),
	planted("fenced", broken, "a put that timed out undoes one of half a second later", abandons(Op{Err: "timeout"}, 300.6, map[uint64]int{40: 31, 41: 30})),
	planted("fenced", broken, "or one that got 503 does", abandons(unavailable, 300.6, map[uint64]int{40: 31, 41: 30})),
	planted("fenced", broken, "or it undoes a later connection's, which timed out too", bothTimeOut(302)),
	planted("fenced", broken, "an abandoned purge ends a later takedown", asks("purged", "mirror/1", Op{Status: 200, Version: 41, Got: 30, Takedown: 40, Stale: true})),
}

func TestWhatAFaultForcesIsNotBlamed(t *testing.T) {
	requireNoBlame(t, map[string]func(*planter){
		"the service is beyond the cut":            callsInTheCut(outsideC, "main/x", unavailable),
		"or the file that its caller has seen":     callsInTheCut(usual, "main/x", unavailable, served(20).ranBy(12)),
		"or the fallback":                          browsesInTheCut(outsideC),
		"or all that get's boxes could give it":    asks("fetch", "main/x", Op{Err: "exit status 1", Min: 20, Others: []string{"c0"}}),
		"the later connection's put is the last":   bothTimeOut(295),
		"a cut-off box hasn't heard of a takedown": asks("purged", "mirror/1", Op{Status: 200, Version: 30, Got: 30, Takedown: 40, Stale: true}),
	})
}

func TestEveryAvoidableViolationGivesStatus1(t *testing.T) {
	for under, want := range map[string]bool{broken: true, starved: true, knownCookie: true, knownService: true, cantKnowClient: false} {
		j := judgeRecord(&blameless().Record)
		j.failAt("visible", under, 50, "planted")
		status := j.report(filepath.Join(t.TempDir(), "violations.txt"))
		if (status == exitBroken) != want {
			t.Errorf("a violation %q gave status %d", under, status)
		}
	}
}

func TestACommandThatFindsNoTrustedBoxWithRoomIsRecordedAs507(t *testing.T) {
	status := statusOfFailedPut("tidewater: no trusted box has room to keep a copy of 1195 bytes")
	if status != 507 {
		t.Errorf("it is recorded as %d", status)
	}
}
