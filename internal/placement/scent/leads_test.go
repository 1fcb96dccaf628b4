package scent

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

func TestASiteAgreesOnWhoTakesASlowBoxsPiecesAndMovesNoOthers(t *testing.T) {
	world := peertest.New(1)
	defer world.Close()
	boxes := []roster.Box{"a", "b", "c", "d"}
	var scents []*Scent
	for _, box := range boxes {
		scents = append(scents, New(world.Add(roster.Member{Box: box, Site: "venue"}), world.Roster))
	}
	agreedLeads := func() (leads []roster.Box) {
		for i := range 100 {
			name := object.Name(fmt.Sprint("b/", i))
			leads = append(leads, scents[0].Leads(name, 0)[0].Box)
			for _, s := range scents {
				if lead := s.Leads(name, 0)[0].Box; lead != leads[i] {
					t.Fatalf("%s is led by both %s and %s", name, lead, leads[i])
				}
			}
		}
		return leads
	}
	usual := agreedLeads()
	world.SetSlow("c", true)
	for i, lead := range agreedLeads() {
		if lead == "c" || usual[i] != "c" && lead != usual[i] {
			t.Errorf("a piece of %s's is led by %s", usual[i], lead)
		}
	}
	for _, box := range boxes {
		world.SetSlow(box, true)
	}
	for i, lead := range agreedLeads() {
		if lead != usual[i] {
			t.Errorf("with every box slow, a piece of %s's is led by %s", usual[i], lead)
		}
	}
}

func TestATrustedBoxGossipsForItsSiteOnlyIfNoOtherCan(t *testing.T) {
	for _, ordinary := range []roster.Box{"a", "b", "c"} {
		world := peertest.New(1)
		defer world.Close()
		var s *Scent
		for _, box := range []roster.Box{"a", "b", "c"} {
			s = New(world.Add(roster.Member{Box: box, Site: "venue", Trusted: box != ordinary}), world.Roster)
		}
		site := world.Roster().In("venue")
		if gateway, _ := s.gateway(site); gateway.Box != ordinary {
			t.Errorf("%s gossips, and not %s", gateway.Box, ordinary)
		}
		world.SetSlow(ordinary, true)
		if gateway, _ := s.gateway(site); !gateway.Trusted {
			t.Errorf("%s gossips, though it stands aside", gateway.Box)
		}
	}
}

func TestLeadsFollowTheRoster(t *testing.T) {
	world := peertest.New(1)
	defer world.Close()
	s := New(world.Add(roster.Member{Box: "box0", Site: "venue", DiskBytes: 1}), world.Roster)
	for i := 1; i < 20; i++ {
		world.Add(roster.Member{Box: roster.Box(fmt.Sprint("box", i)), Site: "venue", DiskBytes: int64(1 + i/10)})
		site := world.Roster().In("venue")
		for piece := range 200 {
			name := object.Name(fmt.Sprint("b/", piece))
			first, _ := placement.Lead(site, name.LeadKey(piece), nil)
			second, _ := placement.Lead(site, name.LeadKey(piece), func(box roster.Box) bool { return box == first.Box })
			leads := s.Leads(name, piece)
			if leads[0].Box != first.Box || first.Box != "box0" && leads[1].Box != second.Box {
				t.Fatalf("among %d boxes, %s is led by %v, and not by %s and %s", i+1, name, leads, first.Box, second.Box)
			}
		}
	}
}

func BenchmarkLeadsInAStadium(b *testing.B) {
	world := peertest.New(1)
	defer world.Close()
	var net peer.Network
	for i := range 136 {
		net = world.Add(roster.Member{Box: roster.Box(fmt.Sprint("stadium1-", i)), Site: "stadium1"})
	}
	members := world.Roster()
	s := New(net, func() *roster.Roster { return members })
	for piece := 0; b.Loop(); piece++ {
		s.Leads("b/name", piece)
		s.IsLead("b/name", piece)
	}
}
