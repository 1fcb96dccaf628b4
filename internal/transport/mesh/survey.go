package mesh

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// sampledSites is how many sites a box measures unprompted. In a network
	// with more, it finds the rest of its neighbours by asking the nearest that it knows.
	sampledSites   = 640
	surveysPerTick = 16
	// A site that didn't answer is tried again after resurveyAfter, at any of its boxes.
	resurveyAfter = 30 * time.Second
	// The nearest askedSites are each asked for their neighbours once in askEvery.
	askedSites = 3
	toldSites  = 32
	askEvery   = 30 * time.Minute
)

// A survey finds the round trips to other sites, whether or not the plan has room for them.
// It only opens connections: each one's first ping is the measurement.
type survey struct {
	of     *roster.Roster
	wanted []roster.Site
	tried  map[roster.Site]attempt
	asked  map[roster.Site]time.Time
}

type attempt struct {
	box roster.Box
	at  time.Time
}

func newSurvey() survey {
	return survey{tried: map[roster.Site]attempt{}, asked: map[roster.Site]time.Time{}}
}

func (m *Mesh) surveyLocked(now time.Time) {
	s, self := &m.survey, m.cfg.Self
	if s.of != m.roster {
		s.of, s.wanted = m.roster, sample(self, m.roster.Sites())
		clear(s.asked)
	}
	s.wanted = slices.DeleteFunc(s.wanted, func(site roster.Site) bool {
		_, measured := m.RTT(site)
		return measured
	})
	begun := 0
	for _, site := range s.wanted {
		last := s.tried[site]
		again := !last.at.IsZero()
		if begun == surveysPerTick || m.sites.Silent(site) || again && now.Sub(last.at) < resurveyAfter {
			continue
		}
		box := partner(self, m.roster, site)
		if theirs := m.roster.In(site); again {
			box = theirs[rand.IntN(len(theirs))].Box
		}
		l := m.linkLocked(box)
		if l.planned && !l.alive.Suspect() { // it is being dialled anyway
			s.tried[site] = attempt{box: box}
			continue
		}
		s.tried[site] = attempt{box, now}
		if l.current == nil {
			l.used.Store(now)
			m.dialLocked(l)
		}
		begun++
	}
	if begun > 0 || m.life.Err() != nil {
		return
	}
	near := m.Neighbours()
	for _, n := range near[:min(len(near), askedSites)] {
		if last, ok := s.asked[n.Site]; ok && now.Sub(last) < askEvery {
			continue
		}
		if box := partner(self, m.roster, n.Site); m.usableLocked(box) != nil { // it isn't worth a dial
			s.asked[n.Site] = now
			m.workers.Go(func() { m.askForNeighbours(box) })
		}
	}
}

// sample picks the sites that a box measures unprompted. Site-mates pick differently.
func sample(self roster.Member, sites []roster.Site) []roster.Site {
	key := roster.Score(self.Box, 0)
	others := slices.DeleteFunc(slices.Clone(sites), func(site roster.Site) bool { return site == self.Site })
	slices.SortFunc(others, func(a, b roster.Site) int { return cmp.Compare(roster.Score(a, key), roster.Score(b, key)) })
	return others[:min(len(others), sampledSites)]
}

// surveyedLocked reports whether every wanted site has been measured or found unreachable, and planned for.
func (m *Mesh) surveyedLocked() bool {
	if m.survey.of == nil || len(m.plannedTrips.neighbours) != len(m.Neighbours()) {
		return false
	}
	for _, site := range m.survey.wanted {
		if _, measured := m.RTT(site); measured || m.sites.Silent(site) {
			continue
		}
		last, tried := m.survey.tried[site]
		if l := m.links[last.box]; !tried || l != nil && !l.alive.Suspect() && l.failedAt.Before(last.at) {
			return false
		}
	}
	return true
}

// askForNeighbours takes another box's neighbours as sites worth measuring. It takes no figure on trust.
func (m *Mesh) askForNeighbours(box roster.Box) {
	ctx, cancel := context.WithTimeout(m.life, resurveyAfter)
	defer cancel()
	var sites []roster.Site
	reply, err := m.Call(ctx, box, peer.Message{Kind: peer.KindNeighbours})
	if err != nil || cbor.Unmarshal(reply.Body, &sites) != nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, site := range sites[:min(len(sites), toldSites)] {
		if site != m.cfg.Self.Site && len(m.survey.of.In(site)) > 0 && !slices.Contains(m.survey.wanted, site) {
			m.survey.wanted = append(m.survey.wanted, site)
		}
	}
}

func (m *Mesh) tellNeighbours(context.Context, roster.Member, peer.Message) ([]byte, error) {
	near := m.Neighbours()
	var sites []roster.Site
	for _, n := range near[:min(len(near), toldSites)] {
		sites = append(sites, n.Site)
	}
	return cbor.Marshal(sites)
}
