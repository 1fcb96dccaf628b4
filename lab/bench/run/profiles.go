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
	// playerName, among the boxes to profile, is the lab's own process.
	playerName = "player"
)

// prepareProfiles gains access to those of ProfileBoxes that are on this machine.
func (s *session) prepareProfiles(ctx context.Context) error {
	s.profilers = map[string]system.Profiler{}
	for _, box := range s.localBoxes() {
		if !slices.Contains(s.ProfileBoxes, box.Name) {
			continue
		}
		inspected, ok := s.system.(system.Inspected)
		if !ok {
			return errors.New("this system can't be profiled")
		}
		profiler, err := inspected.Profiler(ctx, box.Name)
		if err != nil {
			return err
		}
		s.profilers[box.Name] = profiler
	}
	return nil
}

// takeProfiles saves the chosen boxes' CPU profile and execution trace from each moment of ProfileAt, and their heap as that ends.
func (s *session) takeProfiles(ctx context.Context) {
	var taking sync.WaitGroup
	defer taking.Wait()
	for _, at := range slices.Sorted(slices.Values(s.ProfileAt)) {
		if !sleep.For(ctx, at-s.clock()) {
			return
		}
		for box, profiler := range s.profilers {
			taking.Go(func() { s.profileBox(ctx, box, profiler, at) })
		}
		if slices.Contains(s.ProfileBoxes, playerName) {
			taking.Go(func() { s.profilePlayer(ctx, at) })
		}
	}
}

func (s *session) profileBox(ctx context.Context, box string, profiler system.Profiler, at time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, profileLength+profileSlack)
	defer cancel()
	var tracing sync.WaitGroup
	defer tracing.Wait()
	tracing.Go(func() {
		trace, err := profiler(ctx, fmt.Sprintf("trace?seconds=%.0f", profileLength.Seconds()))
		s.saveProfile(at, box+".trace", trace, err)
	})
	cpu, err := profiler(ctx, fmt.Sprintf("profile?seconds=%.0f", profileLength.Seconds()))
	s.saveProfile(at, "cpu-"+box+".pprof", cpu, err)
	heap, err := profiler(ctx, "heap")
	s.saveProfile(at, "heap-"+box+".pprof", heap, err)
}

func (s *session) profilePlayer(ctx context.Context, at time.Duration) {
	var cpu bytes.Buffer
	err := pprof.StartCPUProfile(&cpu)
	if err == nil {
		sleep.For(ctx, profileLength)
		pprof.StopCPUProfile()
	}
	s.saveProfile(at, playerName+".pprof", cpu.Bytes(), err)
}

// saveProfile only mentions a failure, since the box may be dead just then.
func (s *session) saveProfile(at time.Duration, what string, profile []byte, err error) {
	name := fmt.Sprintf("%.0fs-%s", at.Seconds(), what)
	if err == nil {
		err = s.save("profiles", name, profile)
	}
	if err != nil {
		s.say("no profile %s: %v", name, err)
	}
}
