package mesh

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A site's boxes are all as far from another site, so it is measured once: by the gateway, which needs the connection
// anyway, and which tells its site-mates. If each box measured every site, a start would cost it a handshake for each.

const (
	// maxSurveyed is how many sites a box measures unprompted. If it is the gateway for more,
	// it finds the rest of its neighbours by asking the nearest that it knows.
	maxSurveyed    = DefaultWarmBoxes
	surveysPerTick = 16
	// A site that didn't answer is tried again after resurveyAfter, at any of its boxes.
	resurveyAfter = 30 * time.Second
	// reshareEvery is how often a box looks whether it must stand in for a gateway that has failed.
	reshareEvery = 5 * time.Second
	// matesToldPerTick keeps a box in a stadium from doing more than one in a station.
	matesToldPerTick = 8
	// The nearest askedSites are each asked for their toldSites nearest once in askEvery.
	askedSites = 3
	toldSites  = 32
	askEvery   = 30 * time.Minute
)

// A survey finds the round trips to other sites, whether or not the plan has room for them.
// It only opens connections: each one's first ping is the measurement.
type survey struct {
	// share has the sites for which this box acts as the gateway. It was worked out from the roster of, at sharedAt.
	share    []roster.Site
	of       *roster.Roster
	sharedAt time.Time
	// suggested are those of them that a neighbour has named as its own.
	suggested []roster.Site
	tried     map[roster.Site]attempt
	asked     map[roster.Site]time.Time
	// report has the round trips of the share, for site-mates. It is replaced, never modified, and was made from reported.
	report   *tripReport
	reported *tripTable
}

type tripReport struct {
	trips []siteTrip
	body  []byte
}

type siteTrip struct {
	_    struct{} `cbor:",toarray"`
	Site roster.Site
	RTT  time.Duration
}

type attempt struct {
	box roster.Box
	at  time.Time
}

func newSurvey() survey {
	return survey{tried: map[roster.Site]attempt{}, asked: map[roster.Site]time.Time{}}
}

func (m *Mesh) surveyLocked(now time.Time) {
	if m.life.Err() != nil {
		return
	}
	m.shareLocked(now)
	m.reportLocked()
	if m.measureLocked(now) == 0 {
		m.askNearestLocked(now)
	}
}

// shareLocked works out which sites are this box's to measure.
func (m *Mesh) shareLocked(now time.Time) {
	s := &m.survey
	if s.of == m.roster() && now.Sub(s.sharedAt) < reshareEvery {
		return
	}
	if s.of != m.roster() {
		clear(s.asked)
	}
	s.of = m.roster()
	s.sharedAt = now
	s.reported = nil
	s.share = s.share[:0]
	for _, site := range m.roster().Sites() {
		if m.isOther(site) && m.actsAsGatewayLocked(site) {
			s.share = append(s.share, site)
		}
	}
	if len(s.share) > maxSurveyed {
		shuffle(m.cfg.Self.Site, s.share)
	}
}

// shuffle puts other sites in an order of a site's own, in which each pair of sites ranks the same from either end.
func shuffle(own roster.Site, sites []roster.Site) {
	rank := func(site roster.Site) uint64 { return roster.Score(min(own, site), roster.Score(max(own, site), 1)) }
	slices.SortFunc(sites, func(a, b roster.Site) int { return cmp.Compare(rank(a), rank(b)) })
}

// actsAsGatewayLocked reports whether every site-mate that comes before this box as the gateway to a site is a suspect.
func (m *Mesh) actsAsGatewayLocked(to roster.Site) bool {
	for mate := range gateways(m.cfg.Self, m.roster(), to) {
		if mate == m.cfg.Self.Box {
			break
		}
		if !m.suspectLocked(mate) {
			return false
		}
	}
	return true
}

// unmeasuredLocked lists the sites that this box should measure, and has not.
func (m *Mesh) unmeasuredLocked() []roster.Site {
	s := &m.survey
	sites := slices.Concat(s.share[:min(len(s.share), maxSurveyed)], s.suggested)
	return slices.DeleteFunc(sites, func(site roster.Site) bool {
		_, measured := m.RTT(site)
		return measured || m.sites.Silent(site) || len(m.roster().In(site)) == 0
	})
}

// measureLocked dials some of the sites that are still to be measured, and returns how many.
func (m *Mesh) measureLocked(now time.Time) (begun int) {
	s := &m.survey
	window, _ := m.pace.read()
	for _, site := range m.unmeasuredLocked() {
		last := s.tried[site]
		again := !last.at.IsZero()
		if begun == min(window, surveysPerTick) || again && now.Sub(last.at) < resurveyAfter {
			continue
		}
		box := partner(m.cfg.Self, m.roster(), site)
		theirs := m.roster().In(site)
		if again {
			box = theirs[rand.IntN(len(theirs))].Box
		}
		l := m.linkLocked(box)
		if l.planned && !l.alive.Suspect() { // it is being dialled anyway
			s.tried[site] = attempt{box: box}
			continue
		}
		s.tried[site] = attempt{box: box, at: now}
		if l.current == nil {
			l.used.Store(now)
			m.dialLocked(l)
		}
		begun++
	}
	return begun
}

// surveyedLocked reports whether every site that is this box's to measure has been, or was found unreachable, and is planned for.
func (m *Mesh) surveyedLocked() bool {
	if m.survey.of == nil || len(m.plannedTrips.neighbours) != len(m.Neighbours()) {
		return false
	}
	for _, site := range m.unmeasuredLocked() {
		last, tried := m.survey.tried[site]
		if l := m.links[last.box]; !tried || l != nil && !l.alive.Suspect() && l.failedAt.Before(last.at) {
			return false
		}
	}
	return true
}

// reportLocked tells some of the site-mates that don't know them yet what this box has measured.
func (m *Mesh) reportLocked() {
	s := &m.survey
	if table := m.trips.published(); table != s.reported {
		s.reported = table
		var trips []siteTrip
		for _, site := range s.share {
			if rtt, ok := table.bySite[site]; ok {
				trips = append(trips, siteTrip{Site: site, RTT: rtt})
			}
		}
		if len(trips) > 0 && (s.report == nil || !slices.Equal(trips, s.report.trips)) {
			s.report = &tripReport{trips: trips, body: wire.Encode(trips)}
		}
	}
	mates := m.roster().In(m.cfg.Self.Site)
	start := rand.IntN(len(mates) + 1)
	told := 0
	for i := 0; i < len(mates) && told < matesToldPerTick; i++ {
		if c := m.usable(mates[(start+i)%len(mates)].Box); c != nil && c.told != s.report {
			c.told = s.report
			c.Send(peer.Message{Kind: peer.KindRoundTrips, Class: peer.Background, Body: s.report.body}, nil)
			told++
		}
	}
}

// takeReport notes a site-mate's round trips. They are hints, which a connection of this box's own overrules.
func (m *Mesh) takeReport(_ context.Context, from roster.Member, msg peer.Message) ([]byte, error) {
	trips, err := wire.Question[[]siteTrip](msg)
	if err != nil || from.Site != m.cfg.Self.Site {
		return nil, err
	}
	members := m.cfg.Roster()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, trip := range trips {
		if m.isOther(trip.Site) && len(members.In(trip.Site)) > 0 && trip.RTT > 0 {
			m.trips.of(trip.Site).told = min(trip.RTT, longestTold)
		}
	}
	return nil, nil
}

// askNearestLocked asks the nearest sites for their neighbours, if this box has too many sites to measure them all.
func (m *Mesh) askNearestLocked(now time.Time) {
	if len(m.survey.share) <= maxSurveyed {
		return
	}
	near := m.Neighbours()
	for _, n := range near[:min(len(near), askedSites)] {
		if last, ok := m.survey.asked[n.Site]; ok && now.Sub(last) < askEvery {
			continue
		}
		if c := m.crossing(n.Site, 0); c != nil { // it isn't worth a dial
			m.survey.asked[n.Site] = now
			m.workers.Go(func() { m.askForNeighbours(c.peer.Box) })
		}
	}
}

// askForNeighbours takes another box's neighbours as sites worth measuring. It takes no figure on trust.
func (m *Mesh) askForNeighbours(box roster.Box) {
	ctx, cancel := context.WithTimeout(m.life, resurveyAfter)
	defer cancel()
	sites, err := wire.Ask[[]roster.Site](ctx, m, box, peer.KindNeighbours, peer.Urgent, struct{}{})
	if err != nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	s := &m.survey
	for _, site := range sites[:min(len(sites), toldSites)] {
		if slices.Contains(s.share, site) && !slices.Contains(s.suggested, site) {
			s.suggested = append(s.suggested, site)
		}
	}
}

func (m *Mesh) tellNeighbours(context.Context, roster.Member, peer.Message) ([]byte, error) {
	near := m.Neighbours()
	var sites []roster.Site
	for _, n := range near[:min(len(near), toldSites)] {
		sites = append(sites, n.Site)
	}
	return wire.Encode(sites), nil
}
