package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A bug is planted in the production code to show that a checker can fail.
type bug struct {
	name    string
	checker string // which must catch it
	patch
}

var bugs = []bug{
	{"seal-without-sync", "saved", patch{"$INTERNAL/custody/store/stage.go", "err = f.disk.SyncDir(c.dir())", ""}},
	{"two-copies-will-do", "saved", patch{"$INTERNAL/custody/publish/gather.go", "!custody.Whole(floorOf(have));", "len(have) < 2;"}},
	{"voters-never-sync", "saved", patch{"$INTERNAL/ledger/frames/frames.go", "error { return f.file.Sync() }", "error { return nil }"}},
	{"collect-too-soon", "saved", patch{"$INTERNAL/custody/repair/collect.go", "return fate == ledger.Never", "return fate != ledger.Committed"}},
	{"trust-demand-copies", "exact", patch{"$INTERNAL/read/cache/cache.go", "!hashes.Verify(index, chunk.Data)", "len(hashes) == 0"}},
	{"trust-floor-copies", "exact", patch{"$INTERNAL/custody/store/read.go", "!hashes.Verify(index, chunk.Data)", "len(hashes) == 0"}},
	{"fall-back-past-min-version", "forwards", patch{"$INTERNAL/read/version/version.go", " || rec.Previous < q.MinVersion", ""}},
	{"fall-back-past-position", "forwards", patch{"$INTERNAL/read/version/version.go", " || rec.Version <= q.MinPosition", ""}},
	{"trust-the-leaders-clock", "saved", patch{"$INTERNAL/ledger/voting/time.go", "			if !due {", "			if c.Time.ElapsedMs = max(0, n.voter.Wall().UnixMilli()-summary.Time.UnixMs); !due {"}},
	{"trust-the-fastest-clock", "dated", patch{"$INTERNAL/ledger/voting/time.go", "dates[(len(dates)-1)/2]", "dates[len(dates)-1]"}},
	{"answer-from-an-old-disk", "caught-up", patch{"$INTERNAL/ledger/caughtup.go", "if l.sound.Load() {", "if true {"}},
	{"long-lease", "visible", patch{"$INTERNAL/ledger/replica/lease.go", "LeaseTime = 7 * time.Second", "LeaseTime = 20 * time.Second"}},
	{"never-fall-back", "visible", patch{"$INTERNAL/read/version/version.go", "MaxCandidates = 1024", "MaxCandidates = 1"}},
	{"count-then-delete", "kept", patch{"$INTERNAL/custody/repair/letgo.go", "h.intent = custody.SteppedBack", ""}},
	{"rot-vouches", "kept", patch{"$INTERNAL/custody/repair/holders.go", "verified = rp.cfg.Floor.Verify(rec) == nil", "verified = true"}},
	{"demand-ignores-floor", "budgeted", patch{"$INTERNAL/custody/store/budget.go", "if n > b.freeLocked() {", "if n > b.usage.Limit-b.usage.Demand {"}},
	{"never-collect", "tidy", patch{"$INTERNAL/custody/repair/collect.go", "return fate == ledger.Never", "return fate > ledger.Never"}},
	{"stages-wait-for-ever", "tidy", patch{"$INTERNAL/custody/publish/receive.go", "time.AfterFunc(stageQuiet,", "time.AfterFunc(time.Hour,"}},
}

// catchPlanted builds with one bug at a time, and plays seeds until the right checker catches it.
func (s *soak) catchPlanted(ctx context.Context, built, name string) (missed error) {
	chosen := slices.DeleteFunc(slices.Clone(bugs), func(b bug) bool { return name != "all" && b.name != name })
	if len(chosen) == 0 {
		return fmt.Errorf("no bug is called %q", name)
	}
	for _, b := range chosen {
		if err := s.build(built, b.patch); err != nil {
			missed = errors.Join(missed, err)
			continue
		}
		hunt, caught := context.WithCancel(ctx)
		s.each(hunt, func(seed uint64, out string, _ bool) {
			for _, line := range brokenLine.FindAllString(out, -1) {
				if strings.HasPrefix(line, "BROKEN "+b.checker+":") && hunt.Err() == nil {
					fmt.Printf("%s: seed %d: %s\n", b.name, seed, line)
					caught()
				}
			}
		})
		if hunt.Err() == nil {
			missed = errors.Join(missed, fmt.Errorf("%s: not caught in %d seeds", b.name, s.seeds))
		}
		caught()
	}
	return errors.Join(missed, ctx.Err())
}
