package diagnosis

import "slices"

// findAdopted goes by the box that was asked, since every catalogue has the same.
func (d *diagnosing) findAdopted() {
	saysSo := func(b Box) bool { return b.Name == d.From && b.Health != nil && b.Health.LostFoundBytes > 0 }
	if slices.ContainsFunc(d.View.Boxes, saysSo) {
		d.report(adopted, Finding{
			Title:  "lost+found is not empty",
			Detail: "It has uploads that an election cut short, or versions that a recovery gave up.",
			Advice: "See them with `tidewater ls lost+found/`, publish again those that you want, and erase them all: docs/guides/lost-and-found.md.",
		})
	}
}
