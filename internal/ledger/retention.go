package ledger

import (
	"context"
	"encoding/json"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	retentionPrefix = "retention/"
	// retainEvery is how often the leader applies the rules.
	retainEvery = 30 * time.Second
	// retainPage is how many records are read, and at most released, at once.
	retainPage = 256
)

// RetentionKey is the setting that holds a bucket's Retention, as JSON.
func RetentionKey(bucket string) string { return retentionPrefix + bucket }

// A Retention says which of a bucket's old versions to keep. A version stays while either part
// keeps it, and a name's newest always stays. A bucket with no rule, or a zero one, keeps everything.
type Retention struct {
	// KeepVersions keeps each name's newest so many. Deletions don't count towards it.
	KeepVersions int `json:"keep_versions,omitempty"`
	// KeepDays keeps a version for so long after it was superseded.
	KeepDays float64 `json:"keep_days,omitempty"`
}

// keeps decides for an old record, given how many newer versions with bytes there are, and how long ago the next came.
func (r Retention) keeps(newer int, superseded time.Duration) bool {
	return r.KeepVersions <= 0 && r.KeepDays <= 0 || newer < r.KeepVersions || r.KeepDays > 0 && superseded.Hours() < 24*r.KeepDays
}

// retain has the leader release what the rules no longer keep. Releases are ordinary entries, so no other box needs a clock.
func (l *Ledger) retain(ctx context.Context) {
	for sleep.For(ctx, retainEvery) {
		if _, leading := l.voter.Role(); !leading {
			continue
		}
		for key := range l.Settings(retentionPrefix) {
			l.retainBucket(ctx, strings.TrimPrefix(key, retentionPrefix))
		}
	}
}

func (l *Ledger) retainBucket(ctx context.Context, bucket string) {
	var last object.Record
	newer := 0
	for ctx.Err() == nil {
		// The rule is read again for each page, so that lifting it stops a long sweep.
		var rule Retention
		value, _ := l.Setting(RetentionKey(bucket))
		page := l.Versions(bucket+"/", last.Name, last.Version, retainPage)
		if _, leading := l.voter.Role(); !leading || len(page) == 0 || json.Unmarshal(value, &rule) != nil {
			return
		}
		var releases sync.WaitGroup
		for _, r := range page {
			if r.Name != last.Name {
				newer = 0
			} else if !rule.keeps(newer, time.Since(time.UnixMilli(last.PublishedUnixMs))) {
				releases.Go(func() {
					if _, err := l.Release(ctx, r.Name, r.Version); err != nil {
						l.config.Log.Debug("retention will try again", "name", r.Name, "err", err)
					}
				})
			}
			if last = r; !r.Deleted {
				newer++
			}
		}
		releases.Wait()
	}
}
