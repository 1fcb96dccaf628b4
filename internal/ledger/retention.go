package ledger

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// tickPoll is how soon the leader notices that the ledger's time has moved on. That is when it applies the rules.
	tickPoll = time.Second
	// retainPage is how many records are read, and at most released, at once.
	retainPage = 256
	// retainBuckets is how many buckets are scanned at once. Each page waits for two commits, so in turn they would make an expiry late.
	retainBuckets = vettingLanes / 2
	// forgetAfter is how long a deletion is kept at least, if its bucket has no shorter expiry. Until then a box can say 404 for the name while it is cut off.
	// The versions that a rule kept by count stay as long, so that a deletion can be undone.
	forgetAfter = 24 * time.Hour
)

// RetentionKey is the setting that holds a bucket's Retention, as JSON.
func RetentionKey(bucket string) string { return catalog.RetentionPrefix + bucket }

// A Retention says which of a bucket's old versions to keep. A version stays while either part
// keeps it, and a name's newest always stays. A bucket with no rule, or a zero one, keeps everything.
type Retention struct {
	// KeepVersions keeps the newest so many of each name, until a day after a publisher deletes it. Deletions don't count
	// towards it. Releasing the newest version leaves a deletion too, but gives up no other version.
	KeepVersions int `json:"keep_versions,omitempty"`
	// KeepDays keeps a version for so long after it was superseded or deleted.
	KeepDays float64 `json:"keep_days,omitempty"`
}

// A bucketPolicy is all that decides what a bucket keeps, at one moment of the ledger's time.
type bucketPolicy struct {
	Retention
	expiry    time.Duration // zero is none
	hasOrigin bool
	// carriedMs is as Catalog.CarriedMs.
	carriedMs, elapsedMs int64
}

func (p bucketPolicy) ruled() bool { return p.KeepVersions > 0 || p.KeepDays > 0 }

func (p bucketPolicy) age(r object.Record) time.Duration { return age(p.elapsedMs, r) }

// olderThanExpiry reports whether the expiry has passed since a record was made.
func (p bucketPolicy) olderThanExpiry(r object.Record) bool {
	return p.expiry > 0 && p.age(r) >= p.expiry
}

// expired reports whether it has passed since the record was last published, which for a release's file may be later.
func (p bucketPolicy) expired(r object.Record) bool {
	if r.Stored != 0 {
		r.ElapsedMs = max(r.ElapsedMs, p.carriedMs)
	}
	return p.olderThanExpiry(r)
}

// lastPublishMs is when a record's name was last published, as of that record. A deletion is no publish.
func lastPublishMs(r object.Record) int64 { return r.ElapsedMs - r.IdleMs }

// A retentionScan applies a bucket's policy to its records, which it is shown by name and newest first.
type retentionScan struct {
	// isOldest reports whether a record's name has none before it.
	isOldest func(object.Record) bool
	// withholds is Catalog.Withholds.
	withholds func(object.Record) bool

	newest, last object.Record // of the name at hand
	newer        int           // versions of that name so far that have bytes
	// deleted says that a publisher deleted the name: its newest record is a deletion, and what that followed is still there.
	// The deletion that stands in for a released version follows one that is gone.
	deleted bool
	// successor stands for the first publish after the record at hand, if there was one. It has only its time.
	successor *object.Record
}

// next returns the entry, if any, that a record calls for.
func (s *retentionScan) next(p bucketPolicy, r object.Record) (c catalog.Command, due bool) {
	c = catalog.Command{Op: catalog.OpRelease, ByRule: true, Record: object.Record{Name: r.Name, Version: r.Version}}
	isNewest := r.Name != s.last.Name
	if isNewest {
		s.newest = r
		s.newer = 0
		s.deleted = false
		s.successor = nil
	} else {
		s.noteSuccessor(r)
	}
	switch {
	case !isNewest:
		due = s.outlived(p, r)
	case r.Deleted:
		c.Op = catalog.OpForget
		due = s.mayForget(p, r) && s.isOldest(r)
	default:
		due = p.expired(r)
		if r.Origin != nil {
			c.Record.Origin = &object.Origin{} // so that the next read fetches it again
		}
	}
	s.last = r
	if !r.Deleted {
		s.newer++
	}
	return c, due
}

// mayForget reports whether a deletion has served its time. A name that is forgotten is the origin's again, if there is one.
// So there a publisher's deletion stays, unless an expiry ends it along with the publisher's own versions.
func (s *retentionScan) mayForget(p bucketPolicy, deletion object.Record) bool {
	if p.hasOrigin && deletion.Origin == nil {
		return p.expired(deletion) && !s.withholds(deletion)
	}
	keptLongEnough := p.ruled() && p.age(deletion) >= forgetAfter
	return p.expired(deletion) || keptLongEnough
}

// noteSuccessor looks for a publish between a record and the one that was shown before it, which may have been released since.
func (s *retentionScan) noteSuccessor(r object.Record) {
	wasReleased := s.last.Previous != r.Version && lastPublishMs(s.last) > lastPublishMs(r)
	if !s.last.Deleted || wasReleased {
		s.successor = &object.Record{ElapsedMs: lastPublishMs(s.last)}
	}
}

// expiredBehind reports whether a record that is not its name's newest has expired. It goes with the next publish,
// or a playlist that is published for ever would keep all its past. With only deletions after it, it goes with its name.
func (s *retentionScan) expiredBehind(p bucketPolicy, r object.Record) bool {
	if s.successor != nil {
		return p.olderThanExpiry(*s.successor)
	}
	return p.olderThanExpiry(s.last) || p.expired(r)
}

// outlived reports whether a record that is not its name's newest is to be released.
func (s *retentionScan) outlived(p bucketPolicy, r object.Record) bool {
	showsDeletion := s.newest.Deleted && s.newest.Previous == r.Version
	if showsDeletion {
		s.deleted = true
	}
	if s.expiredBehind(p, r) {
		return true
	}
	if showsDeletion && !s.isOldest(r) {
		return false // it goes last, or the count would keep any that a scan had missed
	}
	const hoursPerDay = 24
	countHasEnded := s.deleted && p.age(s.newest) >= forgetAfter
	keptByCount := !countHasEnded && s.newer < p.KeepVersions
	keptByDays := p.age(s.last).Hours() < hoursPerDay*p.KeepDays
	return p.ruled() && !keptByCount && !keptByDays
}

// applyRetention hands submit each page's worth of the entries that a bucket's rule and expiry call for, with that policy, until it returns false.
func applyRetention(c *catalog.Catalog, bucket string, submit func(bucketPolicy, []catalog.Command) bool) {
	s := &retentionScan{withholds: c.Withholds, isOldest: func(r object.Record) bool {
		_, hasOlder := c.Before(r.Name, r.Version)
		return !hasOlder
	}}
	for {
		// The policy is read again for each page, so that lifting it stops a long scan.
		p, limited := policyOf(c, bucket)
		if !limited {
			return
		}
		page := c.Versions(bucket+"/", s.last.Name, s.last.Version, retainPage)
		var commands []catalog.Command
		for _, r := range page {
			if command, due := s.next(p, r); due {
				commands = append(commands, command)
			}
		}
		if len(page) == 0 || !submit(p, commands) {
			return
		}
	}
}

// policyOf reads a bucket's policy, and reports whether it may release anything. One that can't be read does not, nor does any during a hold.
func policyOf(c *catalog.Catalog, bucket string) (p bucketPolicy, limited bool) {
	value, hasRule := c.Setting(RetentionKey(bucket))
	if c.ReleasesHeld() || c.Alarm() != "" || hasRule && json.Unmarshal(value, &p.Retention) != nil {
		return p, false
	}
	p.expiry = c.Bucket(bucket).ExpireAfter()
	p.hasOrigin = c.Bucket(bucket).Origin != ""
	if p.expiry > 0 {
		p.carriedMs = c.CarriedMs(bucket)
	}
	summary := c.Summary()
	p.elapsedMs = summary.Time.ElapsedMs
	return p, p.ruled() || p.expiry > 0
}

// retain has the leader release what the rules no longer keep.
func (l *Ledger) retain(ctx context.Context) {
	leading := func() bool {
		_, leading := l.voter.Role()
		return leading && ctx.Err() == nil
	}
	scan := func(bucket string) {
		applyRetention(l.catalog, bucket, func(p bucketPolicy, commands []catalog.Command) bool {
			if !leading() {
				return false
			}
			if err := l.releaseUnder(ctx, bucket, p, commands); err != nil {
				l.config.Log.Debug("retention will try again", "bucket", bucket, "err", err)
			}
			return true
		})
	}
	var scanning sync.Map // of buckets
	var scans errgroup.Group
	scans.SetLimit(retainBuckets)
	defer scans.Wait()
	var scanned catalog.Summary // as of the last time that the rules were applied
	for sleep.For(ctx, tickPoll) {
		reorganised := l.replica.Reorganised.Next()
		now := l.catalog.Summary()
		if now.VoterSet.Leader != l.config.Self.Box {
			select {
			case <-reorganised: // an election is an entry
			case <-ctx.Done():
			}
			continue
		}
		if !leading() || now.Tick == scanned.Tick && now.Time.ElapsedMs == scanned.Time.ElapsedMs {
			continue
		}
		scanned = now
		buckets := l.Buckets()
		for key := range l.Settings(catalog.RetentionPrefix) {
			buckets[strings.TrimPrefix(key, catalog.RetentionPrefix)] = object.Bucket{}
		}
		for _, bucket := range slices.Sorted(maps.Keys(buckets)) {
			if _, busy := scanning.LoadOrStore(bucket, true); busy {
				continue // its backlog outlasts a tick, and holds up no other bucket
			}
			scans.Go(func() error {
				defer scanning.Delete(bucket)
				scan(bucket)
				return nil
			})
		}
	}
}

// releaseUnder proposes the entries that a policy called for, unless it has changed. A change takes its turn with them,
// so none of them lands once that has been acknowledged.
func (l *Ledger) releaseUnder(ctx context.Context, bucket string, p bucketPolicy, commands []catalog.Command) error {
	if len(commands) == 0 {
		return nil
	}
	until := l.Ticket(requestLifetime).Until
	for i := range commands {
		c := &commands[i]
		c.ID = catalog.NewRequestID()
		c.Until = until
		c.Record.PublishedUnixMs = l.Now().UnixMilli() // for the deletion, if it makes one
	}
	unchanged := func() bool {
		present, _ := policyOf(l.catalog, bucket)
		present.elapsedMs = p.elapsedMs // nothing grows younger
		return present == p
	}
	ctx, cancel := context.WithTimeout(ctx, writeTime)
	defer cancel()
	return l.proposeWhile(ctx, catalog.BucketSubject(bucket), unchanged, commands)
}
