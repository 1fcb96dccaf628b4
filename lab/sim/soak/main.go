// Soak runs package sim's seeds on a tamed Go runtime, where a seed repeats exactly.
//
//	go run ./lab/sim/soak -seeds 10000   the soak
//	go run ./lab/sim/soak -seed 42       one seed, with all that happened in it
//	go run ./lab/sim/soak -chains        the same, with large publishes under fire as well
//	go run ./lab/sim/soak -disks         the same, with disks that give errors or are read-only as well
//	go run ./lab/sim/soak -twice         does each seed repeat?
//	go run ./lab/sim/soak -planted all   do the checkers catch bugs?
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// seedLimit ends a seed that is stuck in a loop. Most take under a second.
const seedLimit = 2 * time.Minute

// What a seed prints.
var (
	countLine  = regexp.MustCompile(`counted (\d+) (.+)`)
	brokenLine = regexp.MustCompile(`(?:BROKEN|panic:|fatal error:|SIGQUIT) .*`)
	digestLine = regexp.MustCompile(`digest \w+`)
)

type soak struct {
	first, seeds         uint64
	jobs                 int
	twice, chains, disks bool
	dir                  string
	// binaries are for even seeds and for odd ones.
	binaries [2]string
	keep     string
}

func main() {
	var s soak
	flag.Uint64Var(&s.first, "first", 0, "the first seed")
	flag.Uint64Var(&s.seeds, "seeds", 200, "how many seeds to run")
	flag.IntVar(&s.jobs, "jobs", 0, "how many to run at once (default half the cores, or an eighth with -chains, where each takes up to 5 GB)")
	// Shows whether a seed repeats: 45 of 100 once did not. Off, since it doubles the time. Turn it on after a change to Go or to the
	// tamed runtime: journal/simulation.md.
	flag.BoolVar(&s.twice, "twice", false, "run each seed twice, and fail if the runs differ")
	// Reaches the chain, for which the usual objects are too small; 600 seeds found nothing. Off, since a seed takes up to 5 GB. Turn
	// it on after a change to publishing: journal/simulation.md.
	flag.BoolVar(&s.chains, "chains", false, "add publishes large enough to go by a chain, and faults that are aimed at them")
	// Found a bug in 12 seeds of 100, and another in one of 300. Off, so that the plain seeds keep their faults. Turn it on after a
	// change to anything that touches a disk: journal/sick-disks.md.
	flag.BoolVar(&s.disks, "disks", false, "add disks that give errors of every kind, or are read-only")
	flag.StringVar(&s.keep, "build", "", "only build the test binary for the first seed, at this path, for a debugger or a profiler")
	one := flag.Int64("seed", -1, "run only this seed, and print its whole story")
	planted := flag.String("planted", "", "plant the bug with this name, or each in turn for \"all\", and fail if no seed catches it")
	flag.Parse()
	if s.jobs == 0 {
		s.jobs = max(1, runtime.NumCPU()/2)
		if s.chains {
			s.jobs = max(1, s.jobs/4)
		}
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := s.main(ctx, *one, *planted); err != nil {
		fmt.Fprintln(os.Stderr, "soak:", err)
		os.Exit(1)
	}
}

func (s *soak) main(ctx context.Context, one int64, planted string) (err error) {
	// The ledger's files are real, so keep them in memory where that is possible.
	s.dir, err = os.MkdirTemp("/dev/shm", "soak")
	if err != nil {
		s.dir, err = os.MkdirTemp("", "soak")
		if err != nil {
			return err
		}
	}
	defer os.RemoveAll(s.dir)
	built, err := os.MkdirTemp("", "soak") // /dev/shm may forbid running programs
	if err != nil {
		return err
	}
	defer os.RemoveAll(built)

	if planted != "" {
		return s.catchPlanted(ctx, built, planted)
	}
	if err := s.build(built); err != nil {
		return err
	}
	if s.keep != "" {
		return os.Rename(s.binaries[s.first%2], s.keep)
	}
	if one >= 0 {
		out, err := s.play(ctx, uint64(one), "-story")
		fmt.Print(out)
		return err
	}
	return s.tally(ctx)
}

// play runs one seed in a process of its own, so that no cache is warm from another, and a panic costs only it.
// The collector is off because it runs by real time, even at a memory limit. So a seed with -chains takes gigabytes.
func (s *soak) play(ctx context.Context, seed uint64, flags ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, seedLimit)
	defer cancel()
	cmd := exec.CommandContext(ctx, s.binaries[seed%2], append(flags, "-test.run=^TestSeeds$", "-test.v", fmt.Sprint("-chains=", s.chains), fmt.Sprint("-disks=", s.disks), fmt.Sprint("-seed=", seed))...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=off", "TMPDIR="+s.dir)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) }
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// each plays the seeds until ctx ends, and shows visit one result at a time.
func (s *soak) each(ctx context.Context, visit func(seed uint64, out string, failed bool)) {
	var jobs errgroup.Group
	jobs.SetLimit(s.jobs)
	var mu sync.Mutex
	for seed := s.first; seed < s.first+s.seeds && ctx.Err() == nil; seed++ {
		jobs.Go(func() error {
			out, err := s.play(ctx, seed)
			if s.twice {
				if again, _ := s.play(ctx, seed); digestLine.FindString(again) != digestLine.FindString(out) {
					out += "BROKEN repeatability: the two runs differ"
					err = errors.New("differs")
				}
			}
			mu.Lock()
			defer mu.Unlock()
			if ctx.Err() == nil {
				visit(seed, out, err != nil)
			}
			return nil
		})
	}
	_ = jobs.Wait() // none returns an error
}

func (s *soak) tally(ctx context.Context) error {
	began := time.Now()
	counts := map[string]int{}
	played := 0
	failures := 0
	s.each(ctx, func(seed uint64, out string, failed bool) {
		for _, m := range countLine.FindAllStringSubmatch(out, -1) {
			n, _ := strconv.Atoi(m[1])
			counts[m[2]] += n
		}
		played++
		if failed {
			failures++
			fmt.Printf("seed %d: %s\n", seed, brokenLine.FindString(out))
		}
	})
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%12d  %s\n", counts[what], what)
	}
	fmt.Printf("%d seeds from %d in %v, %d failed\n", played, s.first, time.Since(began).Round(time.Second), failures)
	if failures > 0 {
		return fmt.Errorf("to see why a seed failed: go run ./lab/sim/soak -chains=%t -disks=%t -seed N", s.chains, s.disks)
	}
	return ctx.Err()
}
