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
	{
		name:    "seal-without-sync",
		checker: "saved",
		patch:   patch{file: "$INTERNAL/custody/store/move.go", old: "return m.disk.SyncDir(m.folder)", new: "return nil"},
	},
	{
		name:    "log-without-sync",
		checker: "saved",
		patch:   patch{file: "$INTERNAL/custody/store/copylog.go", old: "err = SyncData(segment.out)", new: "err = nil"},
	},
	{
		name:    "settle-without-sync",
		checker: "saved",
		patch:   patch{file: "$INTERNAL/custody/store/settle.go", old: "err := l.disk.syncFile(m.To)", new: "var err error"},
	},
	{
		name:    "start-without-replay",
		checker: "saved",
		patch:   patch{file: "$INTERNAL/custody/store/replay.go", old: "if !l.isWhole(c) &&", new: "if false &&"},
	},
	{
		name:    "two-copies-will-do",
		checker: "saved",
		patch:   patch{file: "$INTERNAL/custody/publish/gather.go", old: "!custody.Whole(floorOf(g.have));", new: "len(g.have) < 2;"},
	},
	{
		name:    "voters-never-sync",
		checker: "saved",
		patch:   patch{file: "$INTERNAL/ledger/frames/frames.go", old: "error { return blocking.SyncData(f.file) }", new: "error { _ = blocking.SyncData; return nil }"},
	},
	{
		name:    "collect-too-soon",
		checker: "saved",
		patch: patch{
			file: "$INTERNAL/custody/repair/collect.go",
			old:  "case ledger.Never:",
			new:  "case ledger.Never, ledger.Pending:",
		},
	},
	{
		name:    "trust-demand-copies",
		checker: "exact",
		patch:   patch{file: "$INTERNAL/read/cache/cache.go", old: "!check(hashes, index, chunk.Data)", new: "len(hashes) == 0"},
	},
	{
		name:    "trust-floor-copies",
		checker: "exact",
		patch:   patch{file: "$INTERNAL/custody/store/read.go", old: "!check(hashes, index, chunk.Data)", new: "len(hashes) == 0"},
	},
	{
		name:    "fall-back-past-min-version",
		checker: "forwards",
		patch:   patch{file: "$INTERNAL/read/version/version.go", old: " || previous < q.MinVersion", new: ""},
	},
	{
		name:    "fall-back-past-position",
		checker: "forwards",
		patch:   patch{file: "$INTERNAL/read/version/version.go", old: " || replacedAt <= q.MinPosition", new: ""},
	},
	{
		name:    "trust-the-leaders-clock",
		checker: "saved",
		patch: patch{
			file: "$INTERNAL/ledger/voting/time.go",
			old:  "			if !due {",
			new:  "			if c.Time.ElapsedMs = max(0, n.voter.Wall().UnixMilli()-summary.Time.UnixMs); !due {",
		},
	},
	{
		name:    "trust-the-fastest-clock",
		checker: "dated",
		patch:   patch{file: "$INTERNAL/ledger/voting/time.go", old: "dates[(len(dates)-1)/2]", new: "dates[len(dates)-1]"},
	},
	{
		name:    "answer-from-an-old-disk",
		checker: "caught-up",
		patch:   patch{file: "$INTERNAL/ledger/caughtup.go", old: "if err := l.Regained(ctx); err != nil {", new: "if err := error(nil); err != nil {"},
	},
	{
		name:    "long-lease",
		checker: "visible",
		patch: patch{
			file: "$INTERNAL/ledger/replica/lease.go",
			old:  "LeaseTime = 7 * time.Second",
			new:  "LeaseTime = 20 * time.Second",
		},
	},
	{
		name:    "never-fall-back",
		checker: "visible",
		patch:   patch{file: "$INTERNAL/read/version/version.go", old: "return older, ok && !older.Deleted", new: "return older, ok && false"},
	},
	{
		name:    "count-then-delete",
		checker: "kept",
		patch:   patch{file: "$INTERNAL/custody/repair/letgo.go", old: "rp.steppedBack[v] = true", new: ""},
	},
	{
		name:    "rot-vouches",
		checker: "kept",
		patch: patch{
			file: "$INTERNAL/custody/repair/letgo.go",
			old:  "rp.cfg.Floor.Verify(rec) == nil",
			new:  "true",
		},
	},
	{
		name:    "demand-ignores-floor",
		checker: "budgeted",
		patch: patch{
			file: "$INTERNAL/custody/store/budget.go",
			old:  "if n > b.freeLocked() {",
			new:  "if n > b.usage.Limit-b.usage.Demand {",
		},
	},
	{
		name:    "never-collect",
		checker: "tidy",
		patch: patch{
			file: "$INTERNAL/custody/repair/collect.go",
			old:  "case ledger.Never:",
			new:  "case ledger.Orphaned + 1:",
		},
	},
	{
		name:    "stages-wait-for-ever",
		checker: "tidy",
		patch: patch{
			file: "$INTERNAL/custody/publish/receive.go",
			old:  "time.AfterFunc(stageQuiet,",
			new:  "time.AfterFunc(time.Hour,",
		},
	},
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
