package mesh

import (
	"maps"
	"slices"

	"harborline.example/tidewater/internal/roster"
)

// An atlas is what a message needs to find its way. It never changes, so it is read with no lock. A new one is made under Mesh.mu,
// which costs far less than the handshake that is its usual cause.
type atlas struct {
	// roster is the one that the plan was made from. It is nil until there is a plan.
	roster *roster.Roster
	// current has each link's current connection.
	current map[roster.Box]*connection
	// crossings has those by site, for every site but this box's own.
	crossings map[roster.Site][]*connection
}

func newAtlas() *atlas {
	return &atlas{current: map[roster.Box]*connection{}, crossings: map[roster.Site][]*connection{}}
}

func (m *Mesh) roster() *roster.Roster { return m.atlas.Load().roster }

func (m *Mesh) current(box roster.Box) *connection { return m.atlas.Load().current[box] }

func (m *Mesh) crossings(site roster.Site) []*connection { return m.atlas.Load().crossings[site] }

// knownLink is nil for a box that has no link.
func (m *Mesh) knownLink(box roster.Box) *link {
	found, _ := m.linkIndex.Load(box)
	l, _ := found.(*link)
	return l
}

func (m *Mesh) setRosterLocked(members *roster.Roster) {
	next := *m.atlas.Load()
	next.roster = members
	m.atlas.Store(&next)
}

// setCurrentLocked has c, which may be nil, take a link's new calls in place of any other.
func (m *Mesh) setCurrentLocked(l *link, c *connection) {
	next := *m.atlas.Load()
	next.current = maps.Clone(next.current)
	next.crossings = maps.Clone(next.crossings)
	if old := l.current; old != nil {
		delete(next.current, l.box)
		isOld := func(other *connection) bool { return other == old }
		if old.isFar() {
			site := old.peer.Site
			next.crossings[site] = slices.DeleteFunc(slices.Clone(next.crossings[site]), isOld)
		} else {
			m.mates = slices.DeleteFunc(m.mates, isOld)
		}
	}
	if c != nil {
		next.current[l.box] = c
		if c.isFar() {
			site := c.peer.Site
			next.crossings[site] = append(slices.Clip(next.crossings[site]), c)
		} else {
			m.mates = append(m.mates, c)
		}
	}
	l.current = c
	m.open = len(next.current)
	m.atlas.Store(&next)
}
