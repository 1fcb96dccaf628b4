package world

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	visibleIn = 10 * time.Second
	// examplesKept is how many violations of each promise are described.
	examplesKept = 5
)

// A promise is something that must always hold.
type promise string

const (
	saved   promise = "saved"   // an acknowledged version is on three boxes in two sites
	kept    promise = "kept"    // and no box's removal takes it below that
	exact   promise = "exact"   // a read gets a published version's bytes, or is told to try later
	forward promise = "forward" // and never an older version than it asked for
	visible promise = "visible" // a box that has been in reach for 10 s serves what was acknowledged before then, and goes on serving it in a cut
	running promise = "running" // no box stops of its own accord
)

// promises knows what has been acknowledged, where the floor copies are, and who can reach whom.
type promises struct {
	clock func() time.Duration

	mu      sync.RWMutex
	holders map[object.UploadID][]*box
	// owed has the uploads that were acknowledged, and positions their versions, in the order of that.
	owed      map[object.UploadID]bool
	positions []acknowledged
	// inReachSince has the boxes that are running on the larger side of any cut.
	inReachSince map[*box]time.Time
	// cutOffAt has the boxes that are, or have been, on the smaller side. They reach each other throughout.
	cutOffAt   map[*box]time.Time
	copiesMade int
	violations map[promise]int
	examples   []string
}

func newPromises(clock func() time.Duration) *promises {
	return &promises{
		clock:        clock,
		holders:      map[object.UploadID][]*box{},
		owed:         map[object.UploadID]bool{},
		inReachSince: map[*box]time.Time{},
		cutOffAt:     map[*box]time.Time{},
		violations:   map[promise]int{},
	}
}

func (p *promises) broken(which promise, format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.brokenLocked(which, format, args...)
}

func (p *promises) brokenLocked(which promise, format string, args ...any) {
	p.violations[which]++
	if p.violations[which] <= examplesKept {
		p.examples = append(p.examples, fmt.Sprintf("%s, at %.1f s: ", which, p.clock().Seconds())+fmt.Sprintf(format, args...))
	}
}

// tally counts the violations of each promise so far.
func (p *promises) tally() map[promise]int {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return maps.Clone(p.violations)
}

// setInReach notes that boxes have become reachable from the publishers, or have ceased to be.
func (p *promises) setInReach(boxes []*box, inReach bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range boxes {
		delete(p.inReachSince, b)
		if inReach {
			p.inReachSince[b] = time.Now()
		}
	}
}

// setCutOff notes that boxes have been put on the smaller side of the run's one cut.
func (p *promises) setCutOff(boxes []*box) {
	p.setInReach(boxes, false)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, b := range boxes {
		p.cutOffAt[b] = time.Now()
	}
}

func uploadAt(path string) (upload object.UploadID) {
	name := strings.TrimPrefix(path, floorFolder)
	_, _ = hex.Decode(upload[:], []byte(name[:hex.EncodedLen(len(upload))])) // the store wrote it
	return upload
}

func (p *promises) copyMade(b *box, path string) {
	upload := uploadAt(path)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.holders[upload] = append(p.holders[upload], b)
	if p.owed[upload] {
		p.copiesMade++
	}
}

func (p *promises) copyRemoved(b *box, path string) {
	upload := uploadAt(path)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.holders[upload] = slices.DeleteFunc(p.holders[upload], func(holder *box) bool { return holder == b })
	if p.owed[upload] && !isFloor(p.holders[upload]) {
		p.brokenLocked(kept, "%s removed %s, which leaves %d copies", b.Box, path, len(p.holders[upload]))
	}
}

// diskLost forgets a box's floor copies. That is no box's fault.
func (p *promises) diskLost(b *box) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for upload, holders := range p.holders {
		p.holders[upload] = slices.DeleteFunc(holders, func(holder *box) bool { return holder == b })
	}
}

func isFloor(holders []*box) bool {
	return len(holders) >= floorCopies && slices.ContainsFunc(holders, func(b *box) bool { return b.site != holders[0].site })
}

func (p *promises) acknowledged(o *named, rec object.Record) {
	ack := acknowledged{version: rec.Version, upload: rec.Upload, at: time.Now()}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.owed[rec.Upload] = true
	p.positions = append(p.positions, ack)
	if len(o.versions) == 0 || o.versions[len(o.versions)-1].version < rec.Version {
		o.versions = append(o.versions, ack)
	}
	if !isFloor(p.holders[rec.Upload]) {
		p.brokenLocked(saved, "version %d was acknowledged with %d copies", rec.Version, len(p.holders[rec.Upload]))
	}
}

// inReachForLocked reports whether a box has been in reach for at least so long.
func (p *promises) inReachForLocked(b *box, span time.Duration) bool {
	since, inReach := p.inReachSince[b]
	return inReach && time.Since(since) >= span
}

func (p *promises) servableForLocked(b *box, v acknowledged, span time.Duration) bool {
	hasBeenInReach := func(b *box) bool { return p.inReachForLocked(b, span) }
	return hasBeenInReach(b) && slices.ContainsFunc(p.holders[v.upload], hasBeenInReach)
}

// isLive reports whether a box, and a floor copy of an object's newest version, have both been in reach for so long.
func (p *promises) isLive(b *box, o *named, span time.Duration) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.servableForLocked(b, o.versions[len(o.versions)-1], span)
}

// due is the version of an object that a box must serve by now, or zero: the newest that it must have heard of, and has a copy of in reach.
func (p *promises) due(b *box, o *named) object.Version {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, v := range slices.Backward(o.versions) {
		if time.Since(v.at) >= visibleIn && p.servableForLocked(b, v, visibleIn) || p.servableInCutLocked(b, v) {
			return v.version
		}
	}
	return 0
}

// servableInCutLocked reports whether a box was cut off with the news of a version, and with one of its floor copies.
func (p *promises) servableInCutLocked(b *box, v acknowledged) bool {
	wasCutOff := func(b *box) bool { return !p.cutOffAt[b].IsZero() }
	return wasCutOff(b) && p.cutOffAt[b].Sub(v.at) >= visibleIn && slices.ContainsFunc(p.holders[v.upload], wasCutOff)
}

// answered judges how a read ended at a box: with a version, or with an error. due is what was so when the read began.
func (p *promises) answered(b *box, o *named, due, served object.Version, err error) {
	if due > 0 && (err != nil || served < due) && p.due(b, o) >= due {
		p.broken(visible, "%s answered a read of %s with version %d (%v) when %d was due", b.Box, o.name, served, err, due)
	}
}

func lastBefore(acks []acknowledged, t time.Time) (acknowledged, bool) {
	for _, ack := range slices.Backward(acks) {
		if !ack.at.After(t) {
			return ack, true
		}
	}
	return acknowledged{}, false
}

// checkPositions checks every box for what only a sample is asked to serve: each must at least have heard of what is due.
// It returns how many of the boxes in reach are behind what was acknowledged 10 s ago, whether or not they may be.
func (p *promises) checkPositions(boxes []*box) (behind int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	due, _ := lastBefore(p.positions, time.Now().Add(-visibleIn))
	for _, b := range boxes {
		r := b.run.Load()
		if r == nil || !p.inReachForLocked(b, 0) || r.ledger.Position() >= due.version {
			continue
		}
		behind++
		if p.inReachForLocked(b, visibleIn) {
			p.brokenLocked(visible, "%s is at position %d, and %d was acknowledged 10 s ago", b.Box, r.ledger.Position(), due.version)
		}
	}
	return behind
}

// longestLag is the longest that any box has now been in reach without hearing of a version that was acknowledged.
func (p *promises) longestLag(boxes []*box) (longest time.Duration) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, b := range boxes {
		r := b.run.Load()
		since, inReach := p.inReachSince[b]
		if r == nil || !inReach {
			continue
		}
		position := r.ledger.Position()
		for i := len(p.positions) - 1; i >= 0 && p.positions[i].version > position; i-- {
			longest = max(longest, min(time.Since(p.positions[i].at), time.Since(since)))
		}
	}
	return longest
}

// floors counts the versions that have fewer than three copies in reach, and the copies that have been made since their publishes.
func (p *promises) floors() (short, made int) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for upload := range p.owed {
		inReach := 0
		for _, b := range p.holders[upload] {
			if p.inReachForLocked(b, 0) {
				inReach++
			}
		}
		if inReach < floorCopies {
			short++
		}
	}
	return short, p.copiesMade
}
