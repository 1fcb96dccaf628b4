package mesh

import (
	"context"
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A box that is cut off takes every site for silent until it hears it, and has too few probes to try them all. But its site-mates
// share its uplink, and one of them keeps the connection to each other site. So they tell each other which sites they have heard.

// askMateEvery is how often a box that is cut off asks one site-mate. What that has been told is passed on too, so even a stadium agrees in seconds.
const askMateEvery = 2 * tick

// askSiteMateLocked asks a site-mate which sites it has heard since this box was cut off, if it is, and if that is due.
func (m *Mesh) askSiteMateLocked(now time.Time) {
	if !m.sites.CutOff() || now.Sub(m.mateAskedAt) < askMateEvery || m.life.Err() != nil {
		return
	}
	m.mateAskedAt = now
	within := now.Sub(m.sites.CutAt())
	mates := m.roster().In(m.cfg.Self.Site)
	for _, i := range rand.Perm(len(mates)) {
		if m.usable(mates[i].Box) != nil {
			m.workers.Go(func() { m.askSitesHeard(mates[i].Box, within) })
			return
		}
	}
}

func (m *Mesh) askSitesHeard(mate roster.Box, within time.Duration) {
	ctx, cancel := context.WithTimeout(m.life, askMateEvery)
	defer cancel()
	asked := time.Now()
	ages, err := wire.Ask[map[roster.Site]time.Duration](ctx, m, mate, peer.KindSitesHeard, peer.Urgent, within)
	if err != nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for site, age := range ages {
		if m.isOther(site) && len(m.roster().In(site)) > 0 && age >= 0 {
			m.sites.HeardOf(site, asked.Add(-age)) // from the asking, so that passing it on never makes it newer
		}
	}
}

func (m *Mesh) tellSitesHeard(_ context.Context, _ roster.Member, msg peer.Message) ([]byte, error) {
	within, err := wire.Question[time.Duration](msg)
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	return wire.Encode(m.sites.HeardWithin(now.Add(-within), now)), nil
}
