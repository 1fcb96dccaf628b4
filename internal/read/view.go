package read

import (
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
)

// A read goes by one view: the box's catalogue or, while the box is behind, a trusted box's excerpt.
// Its door has resolved the request by a view already. If that is not the one to go by, the read
// ends with an api.Outdated, and the door resolves it again. So no answer mixes two positions.

// crowdedAfter is how long a read waits for its own excerpt before it asks for the settings alone.
const crowdedAfter = 2 * time.Second

// chooseView sets what the read's next step goes by, and adds what that shows to the evidence.
func (s *seeker) chooseView(q *api.Query, e *version.Evidence) error {
	s.known = s.Catalog
	s.excerpt = nil
	e.ByExcerpt = false
	e.LacksView = false
	e.Ahead = 0
	if e.Fresh && q.Excerpt == nil {
		return nil
	}
	position := s.Catalog.Position()
	if q.Excerpt != nil && (e.Fresh || q.Excerpt.AsOf <= position) {
		return new(api.Outdated)
	}
	x := s.latestExcerpt(q, e.MayBeInReach(position))
	e.LacksView = q.Excerpt != nil || s.isOverruled(q, nil)
	isLive := x != nil && time.Now().Before(x.Until)
	if !isLive && e.Waited.Wall > crowdedAfter && e.MayBeInReach(position) {
		s.askForSettings(q)
	}
	if x == nil {
		if s.Catalog.IsUntold() {
			e.Opinion = version.Changed // for all that the box can tell
		}
		return nil
	}
	isAhead := x.IsOurs && x.AsOf > position
	isWorthUsing := isLive || !x.IsUnchanged || q.Excerpt != nil
	if !isAhead || !isWorthUsing || !s.mayGoBy(q, x) {
		if isLive {
			e.Opinion = opinionOf(x, position)
		}
		return nil
	}
	if q.IsResolved && !isResolvedAlike(q.Excerpt, x) {
		return &api.Outdated{Excerpt: x}
	}
	s.known = version.InExcerpt(x, s.Catalog)
	s.excerpt = x
	e.ByExcerpt = isLive
	e.Ahead = x.AsOf - position
	e.LacksView = s.isOverruled(q, x)
	return nil
}

// askForSettings has the box shown whether what it would serve has been closed, however many other
// names are wanted. It asks only of buckets and host names that the box has, so those topics are few.
func (s *seeker) askForSettings(q *api.Query) {
	if owner := s.Catalog.Terms(object.Topic{Host: q.Host}).Owner; owner != "" {
		s.Catalog.Excerpt(object.Topic{Host: q.Host, Name: object.Name(owner + "/")}, object.AskFirst)
	} else if _, isKnown := s.Catalog.Newest(q.Name); isKnown {
		s.Catalog.Excerpt(object.Topic{Name: object.Name(q.Name.Bucket() + "/")}, object.AskFirst)
	}
}

// isOverruled reports whether another request's excerpt has shown a deletion of the name, or an
// owner of the host name, that a view lacks. x is nil for the box's own view.
func (s *seeker) isOverruled(q *api.Query, x *object.Excerpt) bool {
	position := s.Catalog.Position()
	if x != nil {
		position = x.AsOf
	}
	shown := s.Catalog.Shown(q.Host, q.Name, position)
	switch {
	case shown.IsDeleted && q.Version == 0 && !q.OnlySettings:
		return true
	case shown.Owner == nil:
		return false
	case x != nil:
		return *shown.Owner != x.Terms.Owner
	}
	return *shown.Owner != s.Catalog.Terms(object.Topic{Host: q.Host}).Owner
}

// opinionOf is what an excerpt that the read can't go by says of the box's own catalogue.
func opinionOf(x *object.Excerpt, position object.Version) version.Opinion {
	if x.IsUnchanged || x.IsOurs && x.AsOf <= position {
		return version.Unchanged
	}
	return version.Changed
}

// latestExcerpt is the newest that has all that a read looks up, or nil.
func (s *seeker) latestExcerpt(q *api.Query, mayAsk bool) *object.Excerpt {
	topic := object.Topic{Name: q.Name, Version: q.Version}.With(slices.Concat(q.StandsFor, q.RestsOn)...)
	if object.IsHostName(q.Host) {
		topic.Host = q.Host
	}
	urgency := object.AskIfLasts
	var inUse *object.Excerpt
	switch {
	case q.Excerpt == nil:
	case q.Excerpt.Topic.Covers(topic):
		inUse = q.Excerpt
		topic = inUse.Topic
	default:
		// The excerpt has led the request to other names. Its next read may need the first ones.
		topic = topic.With(q.Excerpt.Topic.Names()...)
		urgency = object.AskNow
	}
	if !mayAsk {
		urgency = object.AskNever
	}
	x := s.Catalog.Excerpt(topic, urgency)
	isOlder := x != nil && q.Excerpt != nil && x.AsOf < q.Excerpt.AsOf
	// An older one with another owner of the host name would lead the request back where it came from.
	if x == nil || isOlder && (inUse != nil || x.Terms.Owner != q.Excerpt.Terms.Owner) {
		return inUse
	}
	return x
}

// isResolvedAlike reports whether a door that went by one excerpt, which may be nil, would have
// decided the same by another.
func isResolvedAlike(was, now *object.Excerpt) bool {
	return was == now || was != nil && was.Topic.Covers(now.Topic) && was.ReadsAlike(now)
}

// mayGoBy reports whether all that is decided outside the read's door holds in an excerpt too.
// A service, and a bucket's origin, are run by the box's own catalogue.
func (s *seeker) mayGoBy(q *api.Query, x *object.Excerpt) bool {
	if q.IsResolved && q.OnlySettings {
		return true
	}
	own := s.Catalog.Bucket(q.Name.Bucket())
	settings := x.Bucket(q.Name.Bucket()).Settings
	if q.IsResolved && own.Origin == "" && settings.Origin == "" && settings.QueriesSince == 0 {
		return true
	}
	hasChanged := func(name object.Name) bool {
		was, _ := s.Catalog.Newest(name)
		return was.Version != x.Entry(name).Newest.Version
	}
	isOriginsToSay := settings.Origin != "" && x.Entry(q.Name).Newest.Deleted && hasChanged(q.Name)
	return !isOriginsToSay && !slices.ContainsFunc(q.RestsOn, hasChanged) && x.Terms.ReadAlike(s.Catalog.Terms(x.Topic))
}

// lookup finds a staged version.
func (s *seeker) lookup(v object.Version) (object.Record, bool) {
	if s.excerpt != nil {
		i := slices.IndexFunc(s.excerpt.Staged, func(rec object.Record) bool { return rec.Version == v })
		if i >= 0 {
			return s.excerpt.Staged[i], true
		}
	}
	return s.Catalog.Lookup(v)
}
