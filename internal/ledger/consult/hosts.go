package consult

import (
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A box that lacks a host name makes the wrong name of a URL there, and no opinion on that name shows it.
// So each answer also lists the host names that buckets have been given, and that the asker has not been told of.

func hostsStatement(q question, hosts []catalog.GivenHost) []byte {
	return wire.Encode([]any{"hosts", q.Nonce, q.From, q.HostsAfter, hosts})
}

// HostGiven is the position at which a trusted box has said that a bucket got a host name, or zero. It takes no lock.
func (s *Service) HostGiven(host string) object.Version {
	since, _ := s.givenHosts.Load(host)
	position, _ := since.(object.Version)
	return position
}

func (s *Service) lastHostGiven() object.Version {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.hostsThrough
}

// noteHosts remembers the host names that a trusted box has sealed in an answer.
func (s *Service) noteHosts(q question, a answer) {
	if len(a.Hosts) == 0 || !s.Signer.Verify(hostsStatement(q, a.Hosts), a.HostsSeal) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, given := range a.Hosts {
		s.givenHosts.Store(given.Host, max(given.Since, s.HostGiven(given.Host)))
		s.hostsThrough = max(s.hostsThrough, given.Since)
	}
}
