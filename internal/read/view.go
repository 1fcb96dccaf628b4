package read

import (
	"reflect"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
)

// A read goes by one view: the box's catalogue or, while the box is behind, a trusted box's excerpt.
// Its door has resolved the request by a view already. If that is not the one to go by, the read
// ends with an api.Outdated, and the door resolves it again. So no answer mixes two positions.

// crowdedAfter is how long a read waits for its excerpt before it goes ahead of names that the box has never had.
const crowdedAfter = time.Second

// chooseView sets what the read's next step goes by, and adds what that shows to the evidence.
func (s *seeker) chooseView(q *api.Query, e *version.Evidence) error {
	s.known = s.Catalog
	s.excerpt = nil
	e.ByExcerpt = false
	e.LacksView = false
	e.IsUnanswered = false
	e.Ahead = 0
	if e.Fresh && q.Excerpt == nil {
		return nil
	}
	position := s.Catalog.Position()
	if q.Excerpt != nil && (e.Fresh || q.Excerpt.AsOf <= position) {
		return new(api.Outdated)
	}
	topic := topicOf(q)
	x := s.latestExcerpt(q, topic, s.urgency(q, e, position))
	e.LacksView = q.Excerpt != nil || s.isOverruled(q, topic, nil)
	isLive := x != nil && time.Now().Before(x.Until)
	e.IsUnanswered = !isLive && s.Catalog.IsAnswered()
	if x == nil {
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
	e.LacksView = s.isOverruled(q, topic, x)
	return nil
}

// urgency is how soon a read wants an excerpt.
func (s *seeker) urgency(q *api.Query, e *version.Evidence, position object.Version) object.Urgency {
	if !e.MayBeInReach(position) {
		return object.AskNever
	}
	if e.Waited.Wall > crowdedAfter || e.SyncHangs {
		if _, isKnown := s.Catalog.Newest(q.Name); isKnown {
			return object.AskFirst
		}
	}
	return object.AskIfLasts
}

// isOverruled reports whether a view would take the box back from what another request's excerpt
// has shown. x is nil for the box's own view. It is enough to get as far as the first such news,
// or the readers of a busy name by two URLs would keep overruling each other.
func (s *seeker) isOverruled(q *api.Query, topic object.Topic, x *object.Excerpt) bool {
	position := s.Catalog.Position()
	if x != nil {
		position = x.AsOf
	}
	// A service is run by the box's own powers.
	if !q.IsResolved {
		bucket := q.Name.Bucket()
		shown := s.Catalog.Shown(bucket, s.Catalog.Position()).Settings
		if shown != nil && !reflect.DeepEqual(shown.Powers, s.Catalog.Bucket(bucket).Powers) {
			return true
		}
	}
	if q.OnlySettings {
		topic = object.Topic{Host: topic.Host}
	}
	at := s.Catalog.Overruling(topic, x)
	if s.overruledAt == 0 {
		s.overruledAt = at
	}
	return at != 0 && position < s.overruledAt
}

// mayBeErased reports whether the box has been told that a version which its view has is gone.
func (s *seeker) mayBeErased(rec *object.Record) bool {
	return s.Catalog.Overruling(object.Topic{Name: rec.Name, Version: rec.Version}, s.excerpt) != 0
}

// opinionOf is what an excerpt that the read can't go by says of the box's own catalogue.
func opinionOf(x *object.Excerpt, position object.Version) version.Opinion {
	if x.IsUnchanged || x.IsOurs && x.AsOf <= position {
		return version.Unchanged
	}
	return version.Changed
}

// topicOf is all that a read looks up.
func topicOf(q *api.Query) object.Topic {
	topic := object.Topic{Name: q.Name, Version: q.Version}.With(slices.Concat(q.StandsFor, q.RestsOn)...)
	if object.IsHostName(q.Host) {
		topic.Host = q.Host
	}
	return topic
}

// latestExcerpt is the newest that has all of a read's topic, or nil.
func (s *seeker) latestExcerpt(q *api.Query, topic object.Topic, urgency object.Urgency) *object.Excerpt {
	var inUse *object.Excerpt
	switch {
	case q.Excerpt == nil:
	case q.Excerpt.Topic.Covers(topic):
		inUse = q.Excerpt
		topic = inUse.Topic
	default:
		// The excerpt has led the request to other names. Its next read may need the first ones.
		topic = topic.With(q.Excerpt.Topic.Names()...)
		if urgency == object.AskIfLasts {
			urgency = object.AskNow
		}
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
	if isOriginsToSay || slices.ContainsFunc(q.RestsOn, hasChanged) {
		return false
	}
	ownTerms := s.Catalog.Terms(x.Topic)
	if q.IsResolved { // its door will go by the excerpt
		return x.Terms.WithoutAccess().ReadAlike(ownTerms.WithoutAccess())
	}
	return x.Terms.ReadAlike(ownTerms)
}

// lookup finds a staged version. The excerpt may be nil.
func lookup(c Catalog, x *object.Excerpt, v object.Version) (object.Record, bool) {
	if x != nil {
		if rec := x.StagedAt(v); rec != nil {
			return *rec, true
		}
	}
	return c.Lookup(v)
}
