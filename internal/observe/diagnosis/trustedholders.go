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

// leastKeptRoom is the share of the trusted boxes' capacity below which their room is a warning.
const leastKeptRoom = 0.25

// findTrustedHoldersFull warns before publishes are refused for want of a trusted copy. With no ordinary box, none needs one.
func (d *diagnosing) findTrustedHoldersFull() {
	var room, capacity int64
	for _, b := range d.View.Boxes {
		if b.Trusted && !b.Draining && b.Health != nil {
			room += b.Health.KeptRoomBytes
			capacity += b.Health.KeptCapacityBytes
		}
	}
	hasOrdinary := slices.ContainsFunc(d.View.Boxes, func(b Box) bool { return !b.Trusted })
	if !hasOrdinary || float64(room) >= leastKeptRoom*float64(capacity) {
		return
	}
	d.report(trustedHoldersFull, Finding{
		Title:  fmt.Sprintf("The trusted boxes have room to keep only %d MB more", room/1e6),
		Detail: "A publish that none of them can keep is refused with 507.",
		Advice: "Give them more disk, or free old versions with: tidewater retain. A bucket can do without, at the risk of loss: tidewater bucket BUCKET --allow-unkept",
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
