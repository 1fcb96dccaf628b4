package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

// keptOf is the policy as the reference states it, with no index. It gives those of one name's records, newest first, that have bytes and are to stay.
func keptOf(records []object.Record, rule Retention, expiry time.Duration, nowMs int64) (kept []object.Version) {
	hasPassed := func(stampMs int64, period time.Duration) bool {
		return age(nowMs, object.Record{ElapsedMs: stampMs}) >= period
	}
	newest := records[0]
	if expiry > 0 && hasPassed(newest.ElapsedMs-newest.IdleMs, expiry) {
		return nil
	}
	byPublisher := newest.Deleted && len(records) > 1 && newest.Previous == records[1].Version
	countHasEnded := byPublisher && hasPassed(newest.ElapsedMs, forgetAfter)
	for i, r := range records {
		if i > 0 {
			next := records[i-1]
			publishedMs := next.ElapsedMs - next.IdleMs
			wasReplaced := !next.Deleted || next.Previous != r.Version && publishedMs > r.ElapsedMs-r.IdleMs
			byCount := !countHasEnded && len(kept) < rule.KeepVersions
			byDays := !hasPassed(next.ElapsedMs, time.Duration(rule.KeepDays*24)*time.Hour)
			if expiry > 0 && wasReplaced && hasPassed(publishedMs, expiry) || rule != (Retention{}) && !byCount && !byDays {
				break
			}
		}
		if !r.Deleted {
			kept = append(kept, r.Version)
		}
	}
	return kept
}

func TestASweepReleasesExactlyWhatAScanOfEveryRecordWould(t *testing.T) {
	t.Parallel()
	const names = 4
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		hours := func(most int) time.Duration { return time.Duration(random.IntN(most*60)) * time.Minute }
		var rule Retention
		var expiry time.Duration
		s := newShelf(t, rule)
		for range 300 {
			name := object.Name(fmt.Sprint("b/", random.IntN(names)))
			switch draw := random.IntN(40); {
			case draw < 16:
				s.publish(name, 1+random.IntN(2))
			case draw < 22:
				s.delete(name)
			case draw < 26:
				if records := s.Versions(string(name), "", 0, 3); len(records) > 0 {
					s.release(name, records[random.IntN(len(records))].Version)
				}
			case draw < 27:
				rule = Retention{KeepVersions: random.IntN(4), KeepDays: float64(random.IntN(4)) / 2}
				s.retain(rule)
			case draw < 28:
				expiry = hours(60) * time.Duration(random.IntN(2))
				s.expireAfter(expiry)
			default:
				step := time.Second + hours(16)
				want := map[object.Name][]object.Version{}
				for _, r := range s.List("b/", "", names) {
					want[r.Name] = keptOf(s.Versions(string(r.Name), "", 0, 1000), rule, expiry, s.Summary().Time.ElapsedMs+step.Milliseconds())
				}
				s.wait(step)
				for name, versions := range want {
					slices.Reverse(versions)
					s.keeps(name, versions...)
				}
				if t.Failed() {
					t.Fatalf("seed %d, under %+v and an expiry of %v", seed, rule, expiry)
				}
			}
		}
		s.expireAfter(time.Hour)
		s.wait(2 * time.Hour)
		s.wait(2 * time.Hour)
		if left := s.Versions("b/", "", 0, 1); len(left) > 0 {
			t.Fatalf("seed %d leaves %+v for ever", seed, left)
		}
	}
}
