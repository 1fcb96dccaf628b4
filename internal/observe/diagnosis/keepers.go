package diagnosis

import (
	"fmt"
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// findUnkept adds up the trusted boxes' shares. Nothing is broken: those versions have their floor.
func (d *diagnosing) findUnkept() {
	short := 0
	bare := 0
	for _, b := range d.View.Boxes {
		if b.Trusted && b.Health != nil {
			short += b.Health.Unkept
			bare += b.Health.Bare
		}
	}
	if short == 0 {
		return
	}
	d.report(unkept, Finding{
		Title:  count(short, "version is", "versions are") + " unkept",
		Detail: fmt.Sprintf("They lack copies on trusted boxes in two sites. %d have none on any, so stolen boxes could lose them.", bare),
		Advice: "The trusted boxes fill in the background. If the count doesn't fall, give them more disk, in two sites at least: see docs/guides/install.md.",
	})
}

// findLiars takes the word only of trusted boxes.
func (d *diagnosing) findLiars() {
	var named []roster.Box
	for _, b := range d.View.Boxes {
		if b.Trusted && b.Health != nil {
			named = append(named, b.Health.Distrusted...)
		}
	}
	slices.Sort(named)
	named = slices.Compact(named)
	if len(named) == 0 {
		return
	}
	for _, b := range d.View.Boxes {
		if slices.Contains(named, b.Name) {
			d.blame(b, lying, "can't show its copies")
		}
	}
	const mostNamed = 5
	d.report(lying, Finding{
		Title:  List(named, mostNamed) + " claimed floor copies, and could not show them",
		Detail: "Those copies are being made again elsewhere.",
		Advice: "If a box may have been stolen, revoke it: tidewater revoke BOX",
		Boxes:  named,
	})
}
