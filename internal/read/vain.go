package read

import (
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
)

// A name can have any number of versions, and in a cut every read of it would ask about them all.
// So a box remembers a long search that found nothing. The next reads ask only about the newest few.

const (
	// newestChoices are asked about by every search.
	newestChoices = 16
	// vainFor is how long after its read began a search is remembered. With the age of its evidence, that is within VisibleIn.
	vainFor = version.VisibleIn - version.EvidenceLife - time.Second
	// maxVainSearches are remembered.
	maxVainSearches = 1024
)

// A searchKey is what decides a search's choices, but for the bounds at which they end.
type searchKey struct {
	newest   object.Version
	upload   object.UploadID
	encoding object.Encoding
	span     object.Span
	isPeek   bool
	isWhole  bool
}

// A vainSearch found none of the choices within its bounds.
type vainSearch struct {
	began                   time.Time
	minVersion, minPosition object.Version
	silent                  []roster.Box
}

type vainSearches = lru.Cache[searchKey, vainSearch]

func newVainSearches() *vainSearches {
	searches, _ := lru.New[searchKey, vainSearch](maxVainSearches) // which fails only for a size of zero
	return searches
}

func (s *seeker) keyOf(q *api.Query, newest *object.Record) searchKey {
	key := searchKey{newest: newest.Version, upload: newest.Upload, encoding: q.Encoding, isPeek: q.Peek, isWhole: q.OnePartOfMany}
	if q.Span != nil {
		key.span = s.spanOf(q, newest)
	}
	return key
}

// recallVain gives a recent search that covers a query's choices, unless a box that it could not reach is back.
func (s *seeker) recallVain(q *api.Query, key searchKey) (_ vainSearch, holds bool) {
	last, found := s.vain.Get(key)
	covers := found && q.MinVersion >= last.minVersion && q.MinPosition >= last.minPosition
	return last, covers && time.Since(last.began) < vainFor && !slices.ContainsFunc(last.silent, s.Locator.InGoodStanding)
}

// noteVain remembers a search that has asked about every choice and found none, unless it left any doubt.
func (s *seeker) noteVain(q *api.Query, key searchKey) {
	passedOver := len(s.stalled) > 0 || len(s.broken) > 0
	if !passedOver && s.onBox == nil && s.busy == 0 && !s.finding.MateBusy && s.finding.Erased == 0 {
		s.vain.Add(key, vainSearch{began: s.began, minVersion: q.MinVersion, minPosition: q.MinPosition, silent: s.finding.Silent})
	}
}
