//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"
)

// followedIn is the contract's time for a box to follow a change of address, in seconds.
const followedIn = 15

func (t *trial) sitesWithNoTrustedBox() []string {
	return slices.DeleteFunc(slices.Clone(t.net.sites), func(site string) bool {
		return slices.ContainsFunc(t.trustedBoxes, func(b *box) bool { return b.Site == site })
	})
}

// awaitFollowing records a change of address as a cut that ends just in time for reads to be owed their versions after followedIn.
func (t *trial) awaitFollowing(d dice, site string, began float64, how string) {
	t.net.fault(Fault{Kind: "cut", Sites: []string{site}, T0: began, Note: how})
	t.watchClosely(t.net.in(site))
	time.Sleep((followedIn - visibleIn) * time.Second)
	t.net.fault(Fault{Kind: "cut"})
	sleep(d, 16, 20)
}

// forgetConnections is what a router does when it restarts, or its public address changes. Neither end of a connection is told.
func (t *trial) forgetConnections(d dice) {
	if !t.putOnWires() {
		return
	}
	among := t.net.sites
	if t.nat {
		among = t.hiddenSites
	}
	for _, site := range sample(d, among, 2) {
		began := t.rec.now()
		t.wires.forget(site)
		t.awaitFollowing(d, site, began, "forgotten")
	}
}

// moveBoxes starts all of a site's boxes again at new addresses. One may have lost its disk too.
func (t *trial) moveBoxes(d dice) {
	if !t.putOnWires() {
		return
	}
	for _, site := range sample(d, t.net.sites, 2) {
		boxes := t.net.in(site)
		began := t.rec.now()
		t.wires.forget(site)
		t.all(boxes, t.net.kill)
		for _, b := range boxes {
			b.setFlag("--advertise", t.wires.readdress(b))
		}
		if b := pick(d, boxes); b.Ordinary && d.chance(0.5) {
			t.loseDisk(b, true)
		}
		t.all(boxes, t.net.revive)
		t.awaitFollowing(d, site, began, "moved")
	}
}

// meterSites has one or two sites hand on their floor copies: at first in peace, and then among short faults.
func (t *trial) meterSites(d dice) {
	sites := sample(d, t.net.sites, min(1+d.IntN(2), len(t.net.sites)-3))
	t.setMetered(d, sites, true)
	began := t.rec.now()
	t.watchClosely(t.net.in(sites...))
	sleep(d, 18, 24)
	t.churn(d)
	t.net.fault(Fault{Kind: "metered", Sites: sites, T0: began})
	if t.mend() {
		t.setMetered(d, sites, false)
	}
}

func (t *trial) setMetered(d dice, sites []string, isMetered bool) {
	for _, site := range sites {
		if !until(resumedIn, func() bool {
			return t.net.ask(t.writerBox(d), "PATCH", "/v1/sites/"+site, map[string]any{"metered": isMetered}, nil) == 200
		}) {
			t.net.fault(Fault{Kind: "stuck", Note: fmt.Sprintf("%s's setting was refused for %v", site, resumedIn)})
		}
	}
}

// drainOrdinary drains an ordinary box at a trusted one's port, and switches it off when that returns. It may be restarted meanwhile.
func (t *trial) drainOrdinary(d dice) {
	ordinary := t.net.where(func(b *box) bool { return b.Ordinary })
	if len(ordinary) == 0 {
		return
	}
	b := pick(d, ordinary)
	admin := t.writerBox(d)
	began := t.rec.now()
	left := make(chan bool)
	go func() { left <- t.orderOut(b, admin, false) }()
	if d.chance(0.5) {
		sleep(d, 0.2, 1)
		t.net.kill(b)
		t.net.revive(b)
	}
	if <-left {
		t.switchOff(b, began, false)
	} else {
		t.net.fault(Fault{Kind: "stayed", Box: b.Name, T0: began})
	}
}
