package certificate

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// Any ordinary box can get the riders' key, and a stolen one can then pose as each name that the certificate covers.
// So no name is both the riders' and the publishers'. The publishers' names are those in the trusted boxes' own files,
// and each trusted box lists its own in the ledger, so that they count while it is down.
//
//   - If the name comes first, the certificate is refused (CheckNames).
//   - If the certificate comes first, boxes have its key already. No more get it, and the name takes no token (CheckTokenAt).
//
// A network of trusted boxes only may use one name for all, until an ordinary box joins.

// namesPrefix and a trusted box's name make the key of its list, which has spaces between the names.
const namesPrefix = "publishers-names/"

// CheckNames refuses names for the riders' certificate that would let an ordinary box pose as a trusted one.
func (s *Sharer) CheckNames(riders []string) error {
	members := s.cfg.Ledger.Roster()
	if !hasOrdinary(members) {
		return nil
	}
	for _, m := range members.Members() {
		if !m.Trusted {
			continue
		}
		if ofRiders, ofPublishers, found := firstOverlap(riders, s.publishersNamesAt(m.Box)); found {
			return object.Refuse(object.Conflict, "the riders' %s overlaps the publishers' %s, in the --tls-cert of %s, and any box can get the riders' key; "+
				"the two must share no name", ofRiders, ofPublishers, m.Box)
		}
	}
	return nil
}

// CheckTokenAt refuses a host name, to which a client has sent a token by HTTPS, if ordinary boxes can pose as it.
func (s *Sharer) CheckTokenAt(host string) error {
	if !hasOrdinary(s.cfg.Ledger.Roster()) {
		return nil
	}
	if _, _, found := firstOverlap(s.ridersNames(), []string{host}); found {
		return object.Refuse(object.Forbidden, "%s is in the riders' certificate, so any box can pose as it, and it takes no token; "+
			"use a name that only the trusted boxes' --tls-cert has, or the box's loopback address", host)
	}
	return nil
}

// Overlap says, on a trusted box, how the network's certificate covers a publishers' name. It is empty if it covers none.
func (s *Sharer) Overlap() string {
	if !s.cfg.Net.Self().Trusted {
		return ""
	}
	if err := s.CheckNames(s.ridersNames()); err != nil {
		return object.AsRefusal(err).Detail
	}
	return ""
}

// parsedNames are those of the certificate in one value of the setting.
type parsedNames struct {
	setting []byte
	names   []string
}

// ridersNames are those of the network's certificate. Each request with a token asks, so they are parsed once.
func (s *Sharer) ridersNames() []string {
	value, _ := s.cfg.Ledger.Setting(settingKey)
	if last := s.parsed.Load(); last != nil && bytes.Equal(last.setting, value) {
		return last.names
	}
	parsed := &parsedNames{setting: value}
	if current, err := wire.Decode[setting](value); err == nil && len(current.Chain) > 0 {
		parsed.names = summarise(current.Chain).Names
	}
	s.parsed.Store(parsed)
	return parsed.names
}

func (s *Sharer) publishersNamesAt(box roster.Box) []string {
	if box == s.cfg.Net.Self().Box {
		return s.cfg.Store.ownNames()
	}
	listed, _ := s.cfg.Ledger.Setting(namesPrefix + string(box))
	return strings.Fields(string(listed))
}

// listOwnNames brings a trusted box's list in the ledger up to date.
func (s *Sharer) listOwnNames(ctx context.Context) error {
	key := namesPrefix + string(s.cfg.Net.Self().Box)
	names := strings.Join(s.cfg.Store.ownNames(), " ")
	if listed, _ := s.cfg.Ledger.Setting(key); string(listed) == names {
		return nil
	}
	var value []byte
	if names != "" {
		value = []byte(names)
	}
	if err := s.cfg.Ledger.Set(ctx, key, value); err != nil {
		return fmt.Errorf("list the names of --tls-cert in the ledger: %w", err)
	}
	return nil
}

func hasOrdinary(r *roster.Roster) bool { return len(r.Trusted()) < len(r.Members()) }

// firstOverlap finds a name in each list that a client would take for the same host. No other machine can pose as a loopback name.
func firstOverlap(riders, publishers []string) (ofRiders, ofPublishers string, found bool) {
	for _, p := range publishers {
		i := slices.IndexFunc(riders, func(r string) bool { return covers(r, p) || covers(p, r) })
		if i >= 0 && !isLoopback(p) {
			return riders[i], p, true
		}
	}
	return "", "", false
}

// covers reports whether a certificate's name, which may be a wildcard, is good for another name.
func covers(name, other string) bool {
	name = object.CanonicalHost(name)
	other = object.CanonicalHost(other)
	_, parent, _ := strings.Cut(other, ".")
	return name == other || name == "*."+parent
}

func isLoopback(name string) bool {
	address, err := netip.ParseAddr(name)
	return name == "localhost" || err == nil && address.IsLoopback()
}
