package ledger

import (
	"context"
	"encoding/json"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	retentionPrefix = "retention/"
	// retainEvery is how often the leader applies the rules.
	retainEvery = 30 * time.Second
	// retainPage is how many records are read, and at most released, at once.
	retainPage = 256
	// forgetAfter is how long a deletion is kept at least. Until then a box can say 404 for the name while it is cut off.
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

// A sweep applies a rule to a bucket's records, which it is shown by name and newest first.
type sweep struct {
	last    object.Record
	newer   int  // versions of last's name that have bytes
	deleted bool // last's name is
}

// next returns the entry, if any, that a rule calls for when so much of the ledger's time has elapsed.
func (s *sweep) next(rule Retention, r object.Record, elapsedMs int64, isOnly func(object.Record) bool) (c catalog.Command, due bool) {
	c.Record = object.Record{Name: r.Name, Version: r.Version}
	if r.Name != s.last.Name {
		s.newer, s.deleted = 0, r.Deleted
		c.Op, due = catalog.OpForget, r.Deleted && age(elapsedMs, r) >= forgetAfter && isOnly(r)
	} else {
		counted := !s.deleted && s.newer < rule.KeepVersions
		c.Op, due = catalog.OpRelease, !counted && age(elapsedMs, s.last).Hours() >= 24*rule.KeepDays
	}
	if s.last = r; !r.Deleted {
		s.newer++
	}
	return c, due && (rule.KeepVersions > 0 || rule.KeepDays > 0)
}

// applyRetention hands submit each page's worth of the entries that a bucket's rule calls for, until it returns false.
func applyRetention(c *catalog.Catalog, bucket string, submit func([]catalog.Command) bool) {
	isOnly := func(r object.Record) bool { _, older := c.Before(r.Name, r.Version); return !older }
	for s := new(sweep); ; {
		// The rule is read again for each page, so that lifting it stops a long sweep.
		var rule Retention
		value, _ := c.Setting(RetentionKey(bucket))
		page := c.Versions(bucket+"/", s.last.Name, s.last.Version, retainPage)
		if len(page) == 0 || json.Unmarshal(value, &rule) != nil {
			return
		}
		var commands []catalog.Command
		for _, r := range page {
			if command, due := s.next(rule, r, c.Summary().Time.ElapsedMs, isOnly); due {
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
	leading := func() bool { _, leading := l.voter.Role(); return leading && ctx.Err() == nil }
	submit := func(commands []catalog.Command) bool {
		if !leading() {
			return false
		}
		var writes sync.WaitGroup
		defer writes.Wait()
		for _, c := range commands {
			writes.Go(func() {
				if err := l.order(ctx, c); err != nil {
					l.config.Log.Debug("retention will try again", "name", c.Record.Name, "err", err)
				}
			})
		}
		return true
	}
	for sleep.For(ctx, retainEvery) {
		if !leading() {
			continue
		}
		for key := range l.Settings(retentionPrefix) {
			applyRetention(l.catalog, strings.TrimPrefix(key, retentionPrefix), submit)
		}
	}
}
