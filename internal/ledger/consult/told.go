package consult

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// An excerpt stands for the newest for a few seconds, but is a lower bound for ever. So each that
// has news is kept until the catalogue has overtaken it, and is synced before a read goes by it.

const (
	// roomForNames is for over 8,000 excerpts, beyond roomForTopics. Those that only add a URL
	// fill no more than that, and what closes a bucket or ends a token has roomForSettings.
	roomForTopics   = 8 << 20
	roomForNames    = 16 << 20
	roomForSettings = 20 << 20
	// leastKeptBytes is about what the smallest excerpt takes in memory.
	leastKeptBytes = 1 << 10
)

// A kept is an excerpt, and the facts of which it brought news.
type kept struct {
	Excerpt   *object.Excerpt `cbor:"1,keyasint"`
	TermsHash object.Hash     `cbor:"2,keyasint"`
	Facts     []fact          `cbor:"3,keyasint"`
	// LacksTerms is set for what 0.4.0 took over from a loan of 0.3.0. That can overrule a read, and can't answer one.
	LacksTerms bool `cbor:"4,keyasint,omitempty"`

	terms *knownTerms
	// serial is its place in the order of writing, and uses counts the facts that it is still the last word on.
	serial      uint64
	uses, bytes int
}

// told is all that excerpts have shown this box beyond its own catalogue.
type told struct {
	// furthest is the highest position of what is kept, and synced the last serial that is on disk.
	furthest, synced atomic.Uint64
	// toWrite has an element when the file is behind.
	toWrite chan struct{}

	mu        sync.Mutex
	facts     map[fact]*kept
	termsUses map[*knownTerms]int
	bytes     int
	serial    uint64
	// lastTaken is no earlier than the signing of anything that is kept.
	lastTaken time.Time
}

func newTold() *told {
	return &told{toWrite: make(chan struct{}, 1), facts: map[fact]*kept{}, termsUses: map[*knownTerms]int{}, lastTaken: time.Now()}
}

// take adds earlier records to an excerpt, and keeps it if it has news. own is the catalogue's of
// the same topic. A read may go by x once the serial that take gives is synced, and never if it had no room.
func (t *told) take(x, own *object.Excerpt, terms *knownTerms) (serial uint64, hadRoom bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var news []fact
	room := 0
	for _, f := range factsOf(x) {
		before, isKept := t.facts[f]
		isKept = isKept && before.Excerpt.AsOf > own.AsOf
		known := own
		if isKept {
			known = before.Excerpt
			serial = max(serial, before.serial)
		}
		if isKept && f.Kind == ofName {
			addEarlier(x, object.Name(f.Text), known)
		}
		if x.AsOf > known.AsOf && f.isNews(x, known, isKept) {
			news = append(news, f)
			room = max(room, f.room(isKept))
		}
	}
	if t.bytes >= room {
		return serial, room <= roomForTopics
	}
	t.keepLocked(&kept{Excerpt: x, TermsHash: terms.hash, Facts: news, terms: terms})
	return t.serial, true
}

// keepLocked adds what has just come, and has it written.
func (t *told) keepLocked(k *kept) {
	t.lastTaken = time.Now()
	t.addLocked(k)
	t.wakeWriter()
}

func (t *told) addLocked(k *kept) {
	t.serial++
	k.serial = t.serial
	k.uses = len(k.Facts)
	k.bytes = max(len(wire.Encode(k)), leastKeptBytes)
	t.bytes += k.bytes
	if t.termsUses[k.terms] == 0 {
		t.bytes += len(k.terms.encoded)
	}
	t.termsUses[k.terms]++
	for _, f := range k.Facts {
		t.dropLocked(f)
		t.facts[f] = k
	}
	t.furthest.Store(max(t.furthest.Load(), uint64(k.Excerpt.AsOf)))
}

func (t *told) dropLocked(f fact) {
	k, isKept := t.facts[f]
	if !isKept {
		return
	}
	delete(t.facts, f)
	k.uses--
	if k.uses > 0 {
		return
	}
	t.bytes -= k.bytes
	t.termsUses[k.terms]--
	if t.termsUses[k.terms] == 0 {
		delete(t.termsUses, k.terms)
		t.bytes -= len(k.terms.encoded)
	}
}

// forget drops what the catalogue has overtaken. If that has all that was committed by some time,
// it drops all that is older: whatever is still ahead is of a history that has been given up.
func (t *told) forget(position object.Version, completeAt time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.facts) == 0 {
		return
	}
	for f, k := range t.facts {
		if k.Excerpt.AsOf <= position || completeAt.After(t.lastTaken) {
			t.dropLocked(f)
		}
	}
	if len(t.facts) == 0 {
		t.furthest.Store(0)
		t.wakeWriter()
	}
}

func (t *told) wakeWriter() {
	select {
	case t.toWrite <- struct{}{}:
	default:
	}
}

// size is the bytes of what is kept, and the last serial that was given.
func (t *told) size() (bytes int, serial uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.bytes, t.serial
}

// after lists what has been kept since a serial, in order.
func (t *told) after(serial uint64) (all []*kept) {
	t.mu.Lock()
	for _, k := range t.facts {
		if k.serial > serial {
			all = append(all, k)
		}
	}
	t.mu.Unlock()
	slices.SortFunc(all, func(a, b *kept) int { return cmp.Compare(a.serial, b.serial) })
	return slices.Compact(all)
}

func (t *told) isBeyond(position object.Version) bool { return t.furthest.Load() > uint64(position) }

// about gives the last word on a fact, or nil if there is none from beyond a position.
func (t *told) about(f fact, beyond object.Version) *kept {
	if !t.isBeyond(beyond) {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if k := t.facts[f]; k != nil && k.Excerpt.AsOf > beyond {
		return k
	}
	return nil
}

// overruling is the furthest position at which the box was told something of a topic that a view
// at an earlier position lacks, or zero. It calls view only if it has been told anything.
func (t *told) overruling(topic object.Topic, position object.Version, view func() *object.Excerpt) (at object.Version) {
	if !t.isBeyond(position) {
		return 0
	}
	view = sync.OnceValue(view)
	for _, f := range factsLookedUp(topic) {
		if k := t.about(f, position); k != nil && f.overrules(k.Excerpt, view(), topic) {
			at = max(at, k.Excerpt.AsOf)
		}
	}
	return at
}

// covering lists the synced excerpts from beyond a position that answer a topic, each cut to it.
func (t *told) covering(topic object.Topic, beyond object.Version) (found []*object.Excerpt) {
	if !t.isBeyond(beyond) {
		return nil
	}
	for _, f := range append([]fact{topicFact(topic)}, factsLookedUp(topic)...) {
		k := t.about(f, beyond)
		if k == nil || k.LacksTerms || k.serial > t.synced.Load() {
			continue
		}
		if x := k.Excerpt.CutTo(topic); x != nil {
			found = append(found, x)
		}
	}
	return found
}

// addEarlier gives x the records of a name that an earlier excerpt had, and that are still kept.
// They stand in if the newest's bytes are out of reach, where the box's own would take it back.
func addEarlier(x *object.Excerpt, name object.Name, earlier *object.Excerpt) {
	entry := &x.Entries[slices.Index(x.Topic.Names(), name)]
	was := earlier.Entry(name)
	for _, rec := range append([]object.Record{was.Newest}, was.Earlier...) {
		if !entry.Keeps(rec.Version) || rec.Version == entry.Newest.Version || len(entry.Earlier) == object.MaxEarlier {
			continue
		}
		entry.Earlier = append(entry.Earlier, rec)
		for _, staged := range earlier.Staged {
			if rec.RefersTo(staged.Version) {
				x.Staged = append(x.Staged, staged)
			}
		}
	}
}
