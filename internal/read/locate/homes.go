package locate

import (
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// rehomeTime is how long the mesh may take to give up a silent home, and to reach a hidden box through another.
const rehomeTime = 5 * time.Second

// isRehoming reports whether a hidden box's silence is better explained by that of a home between the two, which another can replace.
func (l *Locator) isRehoming(box roster.Box) bool {
	members := l.Catalog.Roster()
	member, _ := members.Lookup(box)
	if !member.Hidden() || member.Site == l.self.Site {
		return false
	}
	self, _ := members.Lookup(l.self.Box)
	theirs := member.Reach.Unpack().Homes
	ours := self.Reach.Unpack().Homes
	anyLost := false
	for _, home := range slices.Concat(theirs[:], ours[:]) {
		if home != "" {
			l.Net.Probe(home)
			anyLost = anyLost || l.Net.Link(home).Suspect
		}
	}
	return anyLost && slices.ContainsFunc(members.Homes(box, theirs), func(home roster.Member) bool {
		return home.Site != l.self.Site && !l.Net.Link(home.Box).Suspect
	})
}
