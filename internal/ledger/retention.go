package ledger

import (
	"context"
	"encoding/json"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	retentionPrefix = "retention/"
	// tickPoll is how soon the leader notices a tick. Ages change at nothing else, so that is when it applies the rules.
	tickPoll = time.Second
	// retainPage is how many records are read, and at most released, at once.
	retainPage = 256
	// forgetAfter is how long a deletion is kept at least, if its bucket has no shorter expiry. Until then a box can say 404 for the name while it is cut off.
	forgetAfter = 24 * time.Hour
)

// RetentionKey is the setting that holds a bucket's Retention, as JSON.
func RetentionKey(bucket string) string { return retentionPrefix + bucket }

// A Retention says which of a bucket's old versions to keep. A version stays while either part
// keeps it, and a name's newest always stays. A bucket with no rule, or a zero one, keeps everything.
type Retention struct {
	// KeepVersions keeps the newest so many of each name that is not deleted. Earlier deletions don't count towards it.
	KeepVersions int `json:"keep_versions,omitempty"`
	// KeepDays keeps a version for so long after it was superseded or deleted.
	KeepDays float64 `json:"keep_days,omitempty"`
}

// A retentionScan applies a bucket's rule and its expiry to its records, which it is shown by name and newest first.
type retentionScan struct {
	last    object.Record
	newer   int  // versions of last's name that have bytes
	deleted bool // last's name is deleted
}

// next returns the entry, if any, that is called for when so much of the ledger's time has elapsed. An expiry of zero is none.
func (s *retentionScan) next(rule Retention, expiry time.Duration, r object.Record, elapsedMs int64, isOnly func(object.Record) bool) (c catalog.Command, due bool) {
	ruled := rule.KeepVersions > 0 || rule.KeepDays > 0
	expired := func(r object.Record) bool { return expiry > 0 && age(elapsedMs, r) >= expiry }
	c.Op = catalog.OpRelease
	c.Record = object.Record{Name: r.Name, Version: r.Version}
	if r.Name != s.last.Name {
		s.newer = 0
		s.deleted = r.Deleted
		if r.Deleted {
			c.Op = catalog.OpForget
			keptLongEnough := ruled && age(elapsedMs, r) >= forgetAfter
			due = (expired(r) || keptLongEnough) && isOnly(r)
		} else {
			due = expired(r)
			if r.Origin != nil {
				c.Record.Origin = &object.Origin{} // so that the next read fetches it again
			}
		}
	} else {
		const hoursPerDay = 24
		keptByCount := !s.deleted && s.newer < rule.KeepVersions
		outlivedDays := age(elapsedMs, s.last).Hours() >= hoursPerDay*rule.KeepDays
		ruledOut := ruled && !keptByCount && outlivedDays
		// A version expires with the next publish, or a playlist that is published for ever would keep all its past.
		hasExpired := expired(s.last) || s.last.Deleted && expired(r)
		due = ruledOut || hasExpired
	}
	s.last = r
	if !r.Deleted {
		s.newer++
	}
	return c, due
}

// applyRetention hands submit each page's worth of the entries that a bucket's rule and expiry call for, until it returns false.
func applyRetention(c *catalog.Catalog, bucket string, submit func([]catalog.Command) bool) {
	isOnly := func(r object.Record) bool {
		_, hasOlder := c.Before(r.Name, r.Version)
		return !hasOlder
	}
	for s := new(retentionScan); ; {
		// The rule is read again for each page, so that lifting it stops a long scan.
		var rule Retention
		value, ruled := c.Setting(RetentionKey(bucket))
		expiry := c.Bucket(bucket).ExpireAfter()
		page := c.Versions(bucket+"/", s.last.Name, s.last.Version, retainPage)
		keepsEverything := !ruled && expiry == 0
		if len(page) == 0 || keepsEverything {
			return
		}
		if ruled && json.Unmarshal(value, &rule) != nil {
			return // nothing is released by a rule that can't be read
		}
		var commands []catalog.Command
		for _, r := range page {
			if command, due := s.next(rule, expiry, r, c.Summary().Time.ElapsedMs, isOnly); due {
				commands = append(commands, command)
			}
		}
		if !submit(commands) {
			return
		}
	}
}

// retain has the leader release what the rules no longer keep.
func (l *Ledger) retain(ctx context.Context) {
	leading := func() bool {
		_, leading := l.voter.Role()
		return leading && ctx.Err() == nil
	}
	submit := func(commands []catalog.Command) bool {
		if !leading() {
			return false
		}
		var writes sync.WaitGroup
		defer writes.Wait()
		for _, c := range commands {
			writes.Go(func() {
				c.Record.PublishedUnixMs = l.Now().UnixMilli() // for the deletion, if it makes one
				if err := l.submit(ctx, c); err != nil {
					l.config.Log.Debug("retention will try again", "name", c.Record.Name, "err", err)
				}
			})
		}
		return true
	}
	var scanned uint64 // the last tick at which the rules were applied
	pause := tickPoll
	for sleep.For(ctx, pause) {
		tick := l.catalog.Summary().Tick
		if !leading() {
			pause = voting.LedgerTick // a new leader's first tick is no sooner
			continue
		}
		pause = tickPoll
		if tick == scanned {
			continue
		}
		scanned = tick
		buckets := l.Buckets()
		for key := range l.Settings(retentionPrefix) {
			buckets[strings.TrimPrefix(key, retentionPrefix)] = object.Bucket{}
		}
		for bucket := range buckets {
			applyRetention(l.catalog, bucket, submit)
		}
	}
}
