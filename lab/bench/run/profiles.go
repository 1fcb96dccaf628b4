package run

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/lab/bench/system"
)

const (
	// profileLength gives a box at a tenth of a core a hundred samples. Profiles of several boxes can be added together.
	profileLength = 10 * time.Second
	// profileSlack is how much longer an overloaded box is given to hand one over.
	profileSlack = 15 * time.Second
	// Among the boxes to profile, playerName is the lab's own process, and trustedName every trusted box.
	playerName  = "player"
	trustedName = "trusted"
	// preloadProfileAfter lets a preload reach its steady rate.
	preloadProfileAfter = 10 * time.Second
)

// prepareProfiles gains access to those of ProfileBoxes that are on this machine. In case of a collapse, when no token
// could be made, it does so for the machine's first box and its trusted ones too.
func (s *session) prepareProfiles(ctx context.Context) error {
	s.profilers = map[string]system.Profiler{}
	s.standby = map[string]system.Profiler{}
	inspected, canProfile := s.system.(system.Inspected)
	for i, box := range s.localBoxes() {
		isTrusted := slices.Contains(s.workload.Trusted, box.Name)
		isChosen := isTrusted && slices.Contains(s.ProfileBoxes, trustedName) || slices.Contains(s.ProfileBoxes, box.Name)
		into := s.profilers
		switch {
		case isChosen && !canProfile:
			return errors.New("this system can't be profiled")
		case isChosen:
		case canProfile && s.spans() && (isTrusted || i == 0):
			into = s.standby
		default:
			continue
		}
		profiler, err := inspected.Profiler(ctx, box.Name)
		if err != nil {
			return err
		}
		into[box.Name] = profiler
	}
	return nil
}

// takeProfiles profiles the chosen boxes at each moment of ProfileAt.
func (s *session) takeProfiles(ctx context.Context) {
	var taking sync.WaitGroup
	defer taking.Wait()
	for _, at := range slices.Sorted(slices.Values(s.ProfileAt)) {
		if !sleep.For(ctx, at-s.clock()) {
			return
		}
		taking.Go(func() { s.profileAll(ctx, fmt.Sprintf("%.0fs", at.Seconds())) })
	}
}

// profilePreload profiles the chosen boxes, unless it is stopped first.
func (s *session) profilePreload(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var taking sync.WaitGroup
	taking.Go(func() {
		if sleep.For(ctx, preloadProfileAfter) {
			s.profileAll(ctx, "preload")
		}
	})
	return func() {
		cancel()
		taking.Wait()
	}
}

// profileAll saves the chosen boxes' goroutines, their CPU for a while, and then their heaps.
func (s *session) profileAll(ctx context.Context, when string) {
	var taking sync.WaitGroup
	defer taking.Wait()
	for box, profiler := range s.profilers {
		taking.Go(func() { s.profileBox(ctx, box, profiler, when) })
	}
	if slices.Contains(s.ProfileBoxes, playerName) {
		taking.Go(func() { s.profilePlayer(ctx, when) })
	}
}

// profileCollapse is profileAll, whether or not anything was chosen.
func (s *session) profileCollapse(ctx context.Context) {
	const when = "collapse"
	var taking sync.WaitGroup
	defer taking.Wait()
	for box, profiler := range s.standby {
		taking.Go(func() { s.profileBox(ctx, box, profiler, when) })
	}
	if !slices.Contains(s.ProfileBoxes, playerName) {
		taking.Go(func() { s.profilePlayer(ctx, when) })
	}
	s.profileAll(ctx, when)
}

func (s *session) profileBox(ctx context.Context, box string, profiler system.Profiler, when string) {
	ctx, cancel := context.WithTimeout(ctx, profileLength+profileSlack)
	defer cancel()
	goroutines, err := profiler(ctx, "goroutine")
	s.saveProfile(when, "goroutines-"+box+".pprof", goroutines, err)
	cpu, err := profiler(ctx, fmt.Sprintf("profile?seconds=%.0f", profileLength.Seconds()))
	s.saveProfile(when, "cpu-"+box+".pprof", cpu, err)
	heap, err := profiler(ctx, "heap")
	s.saveProfile(when, "heap-"+box+".pprof", heap, err)
}

func (s *session) profilePlayer(ctx context.Context, when string) {
	var cpu bytes.Buffer
	err := pprof.StartCPUProfile(&cpu)
	if err == nil {
		sleep.For(ctx, profileLength)
		pprof.StopCPUProfile()
	}
	s.saveProfile(when, playerName+".pprof", cpu.Bytes(), err)
}

// saveProfile only mentions a failure, since the box may be dead just then.
func (s *session) saveProfile(when, what string, profile []byte, err error) {
	name := when + "-" + what
	if err == nil {
		err = s.save("profiles", name, profile)
	}
	if err != nil {
		s.say("no profile %s: %v", name, err)
	}
}
