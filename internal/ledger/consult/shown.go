package consult

import (
	lru "github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/object"
)

// An excerpt answers one request, but what it shows to be closed is closed by every URL. Another
// request may get no excerpt, in a second cut or a crowd, and must not be served what is older.

// shown is what all the excerpts of this box's history have said.
type shown struct {
	deletions *lru.LRU[object.Name, object.Version]
	// byHost and byBucket have the furthest excerpt about each.
	byHost, byBucket *lru.LRU[string, *object.Excerpt]
	// revoked is the longest list, since none gets shorter.
	revoked []string
}

func newShown() (s shown) {
	// These fail only for a size below one.
	s.deletions, _ = lru.NewLRU[object.Name, object.Version](maxTopics, nil)
	s.byHost, _ = lru.NewLRU[string, *object.Excerpt](maxTopics, nil)
	s.byBucket, _ = lru.NewLRU[string, *object.Excerpt](maxTopics, nil)
	return s
}

// add keeps no host name or bucket that closes nothing, so made-up ones can't crowd out the rest.
func (s *shown) add(x *object.Excerpt) {
	for _, entry := range x.Entries {
		known, _ := s.deletions.Peek(entry.Newest.Name)
		if entry.Newest.Deleted {
			s.deletions.Add(entry.Newest.Name, max(known, entry.Newest.Version))
		}
	}
	keepFurthest(s.byHost, x.Topic.Host, x, !x.IsUnchanged)
	for _, b := range x.Terms.Buckets {
		keepFurthest(s.byBucket, b.Name, x, b.Settings.HasPrivate())
	}
	if len(x.Terms.Revoked) > len(s.revoked) {
		s.revoked = x.Terms.Revoked
	}
}

func keepFurthest(kept *lru.LRU[string, *object.Excerpt], key string, x *object.Excerpt, mayBeFirst bool) {
	known, isKnown := kept.Peek(key)
	if key != "" && (isKnown && x.AsOf >= known.AsOf || !isKnown && mayBeFirst) {
		kept.Add(key, x)
	}
}

// Shown is what excerpts from beyond a position have said of a host name and a name.
func (s *Service) Shown(host string, name object.Name, beyond object.Version) (said object.Shown) {
	if s.foreseen.Load() == nil {
		return said
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	deletedAt, _ := s.shown.deletions.Get(name)
	said.IsDeleted = deletedAt > beyond
	if x, isKnown := s.shown.byHost.Get(host); isKnown && x.AsOf > beyond {
		said.Owner = &x.Terms.Owner
	}
	if x, isKnown := s.shown.byBucket.Get(name.Bucket()); isKnown && x.AsOf > beyond {
		said.IsPrivate = x.IsPrivate(name)
	}
	if s.furthest > beyond {
		said.Revoked = s.shown.revoked
	}
	return said
}
