package diagnosis

import (
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

func TestTrustedBoxesAloneSayWhatIsUnkeptAndWhoLies(t *testing.T) {
	w := newTown(3, 2)
	w.at("s0-0 s1-0 s2-0", func(b *Box) { b.Trusted = true })
	w.at("s0-0 s1-0 s2-1", func(b *Box) {
		b.Health.Unkept = 4
		b.Health.Bare = 1
		b.Health.Distrusted = []roster.Box{"s1-1"}
	})
	w.at("s2-1", func(b *Box) { b.Health.Distrusted = []roster.Box{"s0-1"} })
	found := Diagnose(w.View).Findings
	if len(found) != 2 {
		t.Fatalf("the findings are %+v", found)
	}
	if !found[0].Severity.Faulty() || !slices.Equal(found[0].Boxes, []roster.Box{"s1-1"}) {
		t.Errorf("of the liar: %+v", found[0])
	}
	if found[1].Title != "8 versions are unkept" || !strings.Contains(found[1].Detail, " 2 have none") {
		t.Errorf("of the unkept: %+v", found[1])
	}
}

func TestTrustedBoxesThatAreNearlyFullAreAWarningOnlyBesideOrdinaryOnes(t *testing.T) {
	for _, c := range []struct {
		room                 int64
		areAllTrusted, warns bool
	}{{room: 500}, {room: 200, warns: true}, {room: 200, areAllTrusted: true}} {
		boxes := []Box{
			{Name: "a", Site: "a", Trusted: true, Health: &Health{KeptRoomBytes: c.room, KeptCapacityBytes: 1000}},
			{Name: "b", Site: "b", Trusted: c.areAllTrusted, Health: &Health{}},
		}
		findings := Diagnose(View{Fresh: true, Boxes: boxes}).Findings
		if c.warns != slices.ContainsFunc(findings, func(f Finding) bool { return f.Kind == "keepers-full" && f.Severity == Warning }) {
			t.Errorf("%+v gave %+v", c, findings)
		}
	}
}
