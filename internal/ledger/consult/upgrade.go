package consult

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// The build of format 5 has no excerpts. It asks for a signed digest of a name instead, which says
// only whether that has changed. In mid-upgrade both builds use that question, and so serve the
// names that have not. This file can go when format 5 no longer runs beside this build.

// enoughHosts is the most host names that one answer is sure to list.
const enoughHosts = 256

type digestCatalog interface {
	Newest(object.Name) (object.Record, bool)
	Bucket(name string) object.Bucket
	Buckets() map[string]object.Bucket
	Settings(prefix string) map[string][]byte
}

type digestQuestion struct {
	Name       object.Name    `cbor:"1,keyasint"`
	Nonce      string         `cbor:"2,keyasint"`
	Hops       uint           `cbor:"3,keyasint,omitempty"`
	From       catalog.Place  `cbor:"4,keyasint,omitzero"`
	HostsAfter object.Version `cbor:"5,keyasint,omitempty"`
}

type digestAnswer struct {
	Digest [32]byte `cbor:"1,keyasint"`
	Seal   []byte   `cbor:"2,keyasint"`
	// Hosts have been given to buckets since the asker's place, and since its HostsAfter.
	Hosts     []givenHost `cbor:"5,keyasint,omitempty"`
	HostsSeal []byte      `cbor:"6,keyasint,omitempty"`
}

type givenHost struct {
	Host  string         `cbor:"1,keyasint"`
	Since object.Version `cbor:"2,keyasint"`
}

func (q digestQuestion) statement(a digestAnswer) []byte {
	return wire.Encode([]any{"opinion", q.Name, q.Nonce, a.Digest})
}

// answerDigest handles a child's question. A box that can't sign passes its parent's answer on
// whole, since that build's may have more in it.
func (s *Service) answerDigest(ctx context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
	q, err := wire.Question[digestQuestion](m)
	if err != nil {
		return nil, err
	}
	place := s.passedOn
	get := s.askForDigest
	if s.IsCurrent() {
		place = s.signing
		get = s.signDigest
	}
	if !place.take() {
		return nil, peer.ErrBusy
	}
	defer place.leave(time.Now())
	return get(ctx, q)
}

func (s *Service) signDigest(_ context.Context, q digestQuestion) (_ []byte, err error) {
	a := digestAnswer{Digest: s.digestOf(q.Name), Hosts: s.hostsGivenAfter(max(q.From.Position, q.HostsAfter))}
	if len(a.Hosts) > enoughHosts {
		a = digestAnswer{} // which matches no catalogue
	}
	if len(a.Hosts) > 0 {
		a.HostsSeal, err = s.Signer.Sign(wire.Encode([]any{"hosts", q.Nonce, q.From, q.HostsAfter, a.Hosts}))
	}
	if err == nil {
		a.Seal, err = s.Signer.Sign(q.statement(a))
	}
	return wire.Encode(a), err
}

func (s *Service) askForDigest(ctx context.Context, q digestQuestion) ([]byte, error) {
	parent := s.Parent()
	if parent == "" || q.Hops >= maxHops {
		return nil, errNobodyAbove
	}
	q.Hops++
	ctx, cancel := context.WithTimeout(ctx, excerptLife)
	defer cancel()
	reply, err := s.Net.Call(ctx, parent, peer.Message{Kind: peer.KindLedgerDigest, Class: peer.Urgent, Body: wire.Encode(q)})
	return reply.Body, err
}

// askOlderBuild follows a question that has brought no excerpt. Its own is the catalogue's, and
// says whether all of a topic is unchanged.
func (s *Service) askOlderBuild(ctx context.Context, topic object.Topic) (h heard) {
	asked := time.Now()
	own := s.Catalog.Excerpt(topic, 0)
	// No digest covers the erasure of an older version, or the tokens that a listing needs.
	isCovered := topic.Version == 0 || topic.Version == own.Entry(topic.Name).Newest.Version
	own.IsUnchanged = isCovered && (topic.Name == "" || topic.Name.Key() != "")
	names := slices.DeleteFunc(topic.Names(), func(name object.Name) bool { return name.Key() == "" })
	if owner := own.Terms.Owner; len(names) == 0 || owner != "" && owner != topic.Name.Bucket() {
		names = append(names, object.Name(cmp.Or(owner, "any")+"/any"))
	}
	for _, name := range names {
		q := digestQuestion{Name: name, Nonce: rand.Text(), HostsAfter: math.MaxInt64}
		if topic.Host != "" && own.Terms.Owner == "" {
			q.From = s.Catalog.Summary().Here()
			q.HostsAfter = 0
		}
		body, err := s.askForDigest(ctx, q)
		a, undecoded := wire.Decode[digestAnswer](body)
		if err != nil || undecoded != nil || !s.Signer.Verify(q.statement(a), a.Seal) {
			return h
		}
		h.signed = asked
		mayBeGiven := len(a.Hosts) >= enoughHosts || slices.ContainsFunc(a.Hosts, func(g givenHost) bool { return g.Host == topic.Host })
		if mayBeGiven || a.Digest != s.digestOf(name) {
			own.IsUnchanged = false
			break
		}
	}
	if topic.Name != tokensQuestion.Topic.Name {
		own.Until = asked.Add(excerptLife)
		h.excerpt = own
	}
	return h
}

func (s *Service) hostsGivenAfter(position object.Version) (hosts []givenHost) {
	for _, bucket := range s.Catalog.Buckets() {
		for _, host := range bucket.Hosts {
			if since := bucket.HostSince(host); since > position {
				hosts = append(hosts, givenHost{Host: host, Since: since})
			}
		}
	}
	return hosts
}

// digestOf covers which version a read of a name gets, and who may have it, byte for byte as that build's does.
func (s *Service) digestOf(name object.Name) [sha256.Size]byte {
	newest, _ := s.Catalog.Newest(name)
	bucket := s.Catalog.Bucket(name.Bucket())
	version := max(newest.Version, s.coveredBy(&bucket, name), s.rivalPage(&bucket, newest))
	bucket.Rules = nil
	bucket.FallbackSince = 0
	bucket.IndexSince = 0
	bucket.HostsSince = nil
	facts := []any{s.Origin(), version, bucket}
	if bucket.HasPrivate() {
		tokens := s.Catalog.Settings(object.TokenPrefix)
		for _, key := range slices.Sorted(maps.Keys(tokens)) {
			facts = append(facts, key, tokens[key])
		}
	}
	return sha256.Sum256(wire.Encode(facts))
}

// coveredBy is the latest write by a publisher that overrules an origin's answer for a name, or zero.
func (s *Service) coveredBy(bucket *object.Bucket, name object.Name) (latest object.Version) {
	for _, other := range []object.Name{name.WithoutQuery(), bucket.Canonical(name)} {
		rec, _ := s.Catalog.Newest(other)
		if bucket.Origin != "" && other != name && rec.Origin == nil {
			latest = max(latest, rec.Version)
		}
	}
	return latest
}

// rivalPage is the version of help/index.html for help.html, or the reverse, if a site has both.
func (s *Service) rivalPage(bucket *object.Bucket, page object.Record) object.Version {
	index := "/" + bucket.IndexKey()
	stem, isIndex := strings.CutSuffix(string(page.Name), index)
	other := stem + ".html"
	if !isIndex {
		other = strings.TrimSuffix(stem, ".html") + index
	}
	rival, _ := s.Catalog.Newest(object.Name(other))
	if len(bucket.Hosts) == 0 || bucket.Release == 0 || page.Version == 0 || page.Deleted || rival.Deleted {
		return 0
	}
	return rival.Version
}
