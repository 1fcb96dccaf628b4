package consult

import (
	"math/bits"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A box can ask about only a few hundred topics in an excerpt's life. One whose readers want more
// asks which names have changed at all, and for each bucket's terms. Those questions are the same
// for its neighbours, and their answers vouch for any number of names that have not changed.

// positionGrid is what positions in those questions are rounded down to, so that neighbours share the answers.
const positionGrid = 64

// changes has the slots of the names that have changed after one position and up to another.
type changes struct {
	after, through object.Version
	// until is when it is too old to stand for the newest.
	until time.Time
	slots [object.NameSlots / bits.UintSize]uint
}

func (c *changes) has(name object.Name) bool {
	slot := object.NameSlot(name)
	return c.slots[slot/bits.UintSize]&(1<<(slot%bits.UintSize)) != 0
}

// nextQuestion gives the position after which a box at some position must be told the changes.
// It begins afresh once the box has come over halfway, since many slots then no longer matter.
func (c *changes) nextQuestion(position object.Version) object.Version {
	if c != nil && c.after <= position && position <= c.after+(c.through-c.after)/2+positionGrid {
		position = max(position, c.through)
	}
	return max(position/positionGrid*positionGrid, min(position, 1))
}

// with gives the changes once an answer has come, for a box at some position. It leaves c as it is.
func (c *changes) with(x *object.Excerpt, position object.Version) *changes {
	asked := x.Topic.ChangedAfter
	next := &changes{after: asked}
	if asked > position && c != nil && asked <= c.through && object.Epoch(c.through) == object.Epoch(x.AsOf) {
		*next = *c
	}
	next.through = x.AsOf
	next.until = x.Until
	for slot := range x.Changed.All() {
		next.slots[slot/bits.UintSize] |= 1 << (slot % bits.UintSize)
	}
	return next
}

// termsTopic stands for all the topics that have the same terms as one.
func termsTopic(topic object.Topic) object.Topic {
	return object.Topic{Host: topic.Host, Name: object.Name(topic.Name.Bucket() + "/any"), IsForTerms: true}
}

// vouched gives the catalogue's own excerpt, if the box is crowded and trusted boxes have lately shown that all of it is unchanged.
func (s *Service) vouched(topic object.Topic) *object.Excerpt {
	changed := s.liveChanges()
	if changed == nil || topic.Name.Key() == "" || slices.ContainsFunc(topic.Names(), changed.has) {
		return nil
	}
	own := s.Catalog.Excerpt(topic, 0)
	isKnown := slices.ContainsFunc(own.Entries, func(e object.ExcerptEntry) bool { return e.Newest.Version != 0 })
	if !isKnown || own.AsOf < changed.after || object.Epoch(own.AsOf) != object.Epoch(changed.through) {
		return nil
	}
	x := s.want(termsTopic(topic), object.AskNow)
	if x == nil || !x.IsOurs || !time.Now().Before(x.Until) || !isSameRelease(x, own) || !x.Terms.ReadAlike(own.Terms) {
		return nil
	}
	own.IsUnchanged = true
	own.Until = x.Until
	if changed.until.Before(own.Until) {
		own.Until = changed.until
	}
	return own
}

// isSameRelease is needed beside ReadAlike, since a release that drops a name leaves its record as it was.
func isSameRelease(a, b *object.Excerpt) bool {
	bucket := a.Topic.Name.Bucket()
	return a.Bucket(bucket).Settings.Release == b.Bucket(bucket).Settings.Release
}

// liveChanges gives what has changed, or nil if that isn't known. It has that asked for while the box is crowded.
func (s *Service) liveChanges() *changes {
	position := s.Catalog.Position()
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	isLive := s.changed != nil && now.Before(s.changed.until)
	isWanted := isLive || now.Sub(s.crowded) < excerptLife
	if isWanted && position > 0 && s.changing.asking == nil && !now.Before(s.changing.due) {
		topic := object.Topic{ChangedAfter: s.changed.nextQuestion(position)}
		s.sendLocked(errand{question: question{Topic: topic}, about: &s.changing})
	}
	if !isLive {
		return nil
	}
	return s.changed
}

// noteChangesLocked takes the answer to liveChanges's question.
func (s *Service) noteChangesLocked(x *object.Excerpt, position object.Version) {
	if x.IsOurs && len(x.Changed) > 0 {
		s.changed = s.changed.with(x, position)
	}
}
