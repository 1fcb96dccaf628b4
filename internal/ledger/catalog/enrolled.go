package catalog

import "harborline.example/tidewater/internal/roster"

// EverEnrolled finds a box as it last was in the roster, though it may have left since, or been revoked.
func (c *Catalog) EverEnrolled(box roster.Box) (roster.Member, bool) {
	members := c.mirror().members
	if m, enrolled := members.roster.Lookup(box); enrolled {
		return m, true
	}
	m := members.gone[box].Member
	return m, m.Site != "" // a name can be revoked that never joined
}
