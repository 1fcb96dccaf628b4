package scent

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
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
