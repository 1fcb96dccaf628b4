package service

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/hosting"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// registrars is how many boxes list each service, so that one may be down.
	registrars = 2
	// maxListings bounds how many services one registrar lists.
	maxListings = 4096
	// maxFound is how many copies a registrar names in one answer.
	maxFound = 16
	// renewalsMissed is how long a listing lasts.
	renewalsMissed = 3
	listingSlack   = 5 * time.Second
	// tellTimeout bounds a message to a registrar that no client is waiting for.
	tellTimeout = 2 * probeTimeout
)

// A search asks a registrar where to send a call.
type search struct {
	Name      object.Name       `cbor:"1,keyasint"`
	Distances hosting.Distances `cbor:"2,keyasint,omitempty"`
	// Avoid is the boxes that the asker has tried, or can't reach.
	Avoid []roster.Box `cbor:"3,keyasint,omitempty"`
}

// A registration says that its sender runs a service, or no longer does.
type registration struct {
	Name      object.Name       `cbor:"1,keyasint"`
	Distances hosting.Distances `cbor:"2,keyasint,omitempty"`
	Gone      bool              `cbor:"4,keyasint,omitempty"`
}

// directory is where services run, for the names that this box is a registrar of.
type directory struct {
	mu       sync.Mutex
	listings map[object.Name]map[roster.Box]listing
}

type listing struct {
	hosting.Host
	expires time.Time
}

func (d *directory) listLocked(name object.Name, l listing) {
	if d.listings == nil {
		d.listings = map[object.Name]map[roster.Box]listing{}
	}
	if d.listings[name] == nil {
		if len(d.listings) >= maxListings {
			return
		}
		d.listings[name] = map[roster.Box]listing{}
	}
	d.listings[name][l.Box] = l
}

func (d *directory) hostsLocked(name object.Name, except ...roster.Box) []hosting.Host {
	var hosts []hosting.Host
	for box, l := range d.listings[name] {
		if !slices.Contains(except, box) {
			hosts = append(hosts, l.Host)
		}
	}
	return hosts
}

// expire drops the copies that stopped renewing, and reports whether any are left.
func (d *directory) expire(now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.listings, func(_ object.Name, hosts map[roster.Box]listing) bool {
		maps.DeleteFunc(hosts, func(_ roster.Box, l listing) bool { return now.After(l.expires) })
		return len(hosts) == 0
	})
	return len(d.listings) > 0
}

func (s *Services) listingOf(m roster.Member) listing {
	s.startTicking()
	return listing{
		Host:    hosting.Host{Box: m.Box, Site: m.Site},
		expires: time.Now().Add(renewalsMissed*s.renewEvery() + listingSlack),
	}
}

// serveFind names the nearest copies. If there is none it appoints the asker,
// so that a crowd of first calls starts one copy, and not one on every box.
func (s *Services) serveFind(_ context.Context, from roster.Member, q search) ([]hosting.Host, error) {
	if _, err := object.ParseName(string(q.Name)); err != nil {
		return nil, err
	}
	s.directory.mu.Lock()
	defer s.directory.mu.Unlock()
	if hosts := s.directory.hostsLocked(q.Name, q.Avoid...); len(hosts) > 0 {
		return hosting.Nearest(hosts, from.Site, q.Distances, maxFound), nil
	}
	if !from.Trusted {
		from = s.Net.Self()
	}
	appointed := s.listingOf(from)
	appointed.expires = time.Now().Add(loadTimeout + listingSlack) // it renews nothing until it has compiled the service
	s.directory.listLocked(q.Name, appointed)
	return []hosting.Host{appointed.Host}, nil
}

// serveRegister answers with the other copies that are nearest to the sender.
func (s *Services) serveRegister(_ context.Context, from roster.Member, r registration) ([]hosting.Host, error) {
	if _, err := object.ParseName(string(r.Name)); err != nil {
		return nil, err
	}
	if r.Gone {
		s.unlearn(r.Name, from.Box)
	} else if from.Site == s.Net.Self().Site {
		s.learn(r.Name, []hosting.Host{{Box: from.Box, Site: from.Site}}, true)
	}
	s.directory.mu.Lock()
	defer s.directory.mu.Unlock()
	if r.Gone {
		delete(s.directory.listings[r.Name], from.Box)
		return nil, nil
	}
	if from.Trusted {
		s.directory.listLocked(r.Name, s.listingOf(from))
	}
	return hosting.Nearest(s.directory.hostsLocked(r.Name, from.Box), from.Site, r.Distances, maxFound), nil
}

// registrarsOf picks a name's registrars from the trusted boxes. Every box picks the same, in the same order.
func (s *Services) registrarsOf(name object.Name) []roster.Member {
	return roster.Pick(s.trustedBoxes(), roster.Score(name, 0), registrars)
}

func (s *Services) trustedBoxes() []roster.Member {
	return slices.DeleteFunc(slices.Clone(s.Catalog.Roster().Members()), func(m roster.Member) bool { return !m.Trusted })
}

// find asks the registrars in turn. With no answer it returns nothing, and the call is run where it is.
func (s *Services) find(ctx context.Context, name object.Name, avoid []roster.Box) []hosting.Host {
	s.mu.Lock()
	if r := s.routes[name]; r != nil {
		for _, h := range r.hosts {
			if s.Net.Link(h.Box).Suspect {
				avoid = append(slices.Clip(avoid), h.Box)
			}
		}
	}
	s.mu.Unlock()
	for _, registrar := range s.registrarsOf(name) {
		if s.Net.Link(registrar.Box).Suspect {
			continue
		}
		limited, cancel := context.WithTimeout(ctx, probeTimeout)
		hosts, err := ask[[]hosting.Host](limited, s.Net, registrar.Box, peer.KindServiceFind, peer.Urgent, search{
			Name:      name,
			Distances: s.distances(),
			Avoid:     avoid,
		})
		cancel()
		if err == nil {
			return hosts
		}
	}
	return nil
}

// register tells every registrar, and takes the other copies from the first that answers.
// It tells the boxes beside it too, so that their first call needs no trip to a registrar.
func (s *Services) register(h *hosted, r registration) {
	ctx, cancel := context.WithTimeout(s.alive, tellTimeout)
	defer cancel()
	if !r.Gone {
		r.Distances = s.distances()
	}
	var others []hosting.Host // Hearing from nobody, a copy had better suppose that it is alone.
	var first sync.Once
	var asking sync.WaitGroup
	for _, registrar := range s.registrarsOf(r.Name) {
		asking.Go(func() {
			if hosts, err := ask[[]hosting.Host](ctx, s.Net, registrar.Box, peer.KindServiceRegister, peer.Urgent, r); err == nil {
				first.Do(func() { others = hosts })
			}
		})
	}
	for _, mate := range s.nearbyBoxes(s.Net.Self().Site) {
		if s.Net.Self().Trusted {
			asking.Go(func() { _, _ = ask[[]hosting.Host](ctx, s.Net, mate.Box, peer.KindServiceRegister, peer.Urgent, r) }) // it is only a hint
		}
	}
	asking.Wait()
	others = slices.DeleteFunc(others, func(other hosting.Host) bool { return s.Net.Link(other.Box).Suspect })
	s.mu.Lock()
	defer s.mu.Unlock()
	h.others = others
}
