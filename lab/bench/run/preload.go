package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/lab/bench/check"
	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/courier"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/meeting"
	"harborline.example/tidewater/lab/bench/player"
	"harborline.example/tidewater/lab/bench/system"
	"harborline.example/tidewater/lab/bench/workload"
)

const (
	// A publish is several round trips and syncs, so the preload needs many at once to be quick.
	// Too many for the cores starve the boxes, which then take each other for dead.
	preloadsPerBox  = 16
	preloadsPerCore = 24
	mostPreloads    = 768
	// mostPreloadsInAll is for all machines together: more would only queue at the leader until they timed out.
	mostPreloadsInAll = 2000
	// preloadBytes bounds what is in flight, so that staged bytes can't fill a small disk.
	preloadBytes = 256 << 20
	// An object is tried again, through its site's next trusted box, with a pause that grows by preloadPause.
	preloadTries   = 20
	preloadPause   = 200 * time.Millisecond
	preloadTimeout = 2 * time.Minute
	// What a machine has yet to publish after preloadAlone goes through other machines' boxes. Its
	// own are probably robbed of CPU, and every machine is waiting.
	preloadAlone = 3 * time.Minute
	// settleWithin is how long a system gets to shed what the preload left above the floor.
	settleWithin = time.Minute
	auditPoll    = 250 * time.Millisecond
)

// preload publishes the workload's objects, and leaves the system and the machine at rest.
func (s *session) preload(ctx context.Context) error {
	links := s.system.Links()
	stopProfiles := s.profilePreload(ctx)
	defer stopProfiles()
	if err := links.SetCapped(false); err != nil {
		return err
	} else if err := s.publishCouriers(ctx); err != nil {
		return err
	} else if err := s.publishObjects(ctx); err != nil {
		return err
	}
	s.say("preloaded %d objects", len(s.acked))
	s.finished("preloading")
	if err := s.settle(ctx); err != nil {
		return err
	}
	s.auditor.Measure(s.files.uses.Write)
	runtime.GC()
	// Without the flush, the kernel would write the preload out in the middle of the run.
	return cmp.Or(ctx.Err(), flush(s.scratch), links.SetCapped(true))
}

// settle waits for the system to come to rest. Among many machines some box is always late, so one
// that is ends nothing: its reads are judged like any other's.
func (s *session) settle(ctx context.Context) error {
	err := s.system.Settle(ctx)
	if s.spans() {
		if err != nil {
			s.say("going on, though %v", err)
		}
		return s.settleWithOthers(ctx)
	}
	if err == nil {
		s.awaitBareFloor(ctx)
	}
	return err
}

// settleWithOthers returns once every machine's objects are published, and due at every box.
func (s *session) settleWithOthers(ctx context.Context) error {
	// These two leave little to read at the last moment.
	s.auditor.Scan()
	err := player.New(player.Config{Workload: s.workload, Catalogue: s.catalogue}).ExpectAll(ctx)
	if err != nil {
		return err
	}
	s.finished("settling")
	err = s.reach(ctx, meeting.Preloaded, "preload")
	if err != nil {
		return err
	}
	due := time.Now().Add(check.VisibleWithin)
	err = flush(s.scratch)
	sleep.For(ctx, time.Until(due))
	s.auditor.Scan()
	return err
}

func (s *session) publishCouriers(ctx context.Context) error {
	if s.system.Boxes()[0].Remote {
		return nil // its machine publishes them
	}
	for _, bucket := range s.workload.Called {
		runner, ok := s.system.(system.Runner)
		if !ok {
			return errors.New("the workload has calls, and this system can't run services")
		} else if err := runner.PublishService(ctx, courier.Name(bucket), courier.Module); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) publishObjects(ctx context.Context) error {
	boxes := map[string][]system.Box{}
	helpers := preloadHelpers{from: time.Now().Add(preloadAlone)}
	for _, box := range s.system.Boxes() {
		if !slices.Contains(s.workload.Trusted, box.Name) {
			continue
		}
		if box.Remote && len(boxes[box.Site]) == 0 {
			helpers.boxes = append(helpers.boxes, box)
		}
		boxes[box.Site] = append(boxes[box.Site], box)
	}
	group, ctx := errgroup.WithContext(ctx)
	local := len(s.localBoxes())
	mine := 0
	for i, object := range s.workload.Objects {
		if site := boxes[object.Site]; !site[i%len(site)].Remote {
			mine++
		}
	}
	group.SetLimit(min(mostPreloads, preloadsPerBox*local, preloadsPerCore*runtime.NumCPU(), 1+mostPreloadsInAll*mine/max(1, len(s.workload.Objects))))
	inFlight := semaphore.NewWeighted(preloadBytes)
	var done atomic.Int64
	said := time.Now()
	for i, object := range s.workload.Objects {
		publish := content.Content{Name: object.Name, Number: uint64(i + 1), Size: object.Bytes}
		s.catalogue.Expect(publish)
		site := boxes[object.Site]
		if site[i%len(site)].Remote {
			continue
		}
		weight := min(object.Bytes, preloadBytes)
		if inFlight.Acquire(ctx, weight) != nil {
			break
		}
		group.Go(func() error {
			defer inFlight.Release(weight)
			defer done.Add(1)
			return s.publishObject(ctx, publish, func(try int) string { return helpers.choose(site, i+try-1) })
		})
		if time.Since(said) > sayEvery {
			said = time.Now()
			s.say("preloading: %d of %d objects", done.Load(), len(s.workload.Objects))
		}
	}
	return group.Wait()
}

// preloadHelpers are a trusted box of each site on another machine, and the time from which they are used.
type preloadHelpers struct {
	boxes []system.Box
	from  time.Time
}

// choose is the box whose turn it is, among a site's trusted ones or the helpers.
func (h preloadHelpers) choose(site []system.Box, turn int) string {
	if len(h.boxes) > 0 && !time.Now().Before(h.from) {
		site = h.boxes
	}
	return site[turn%len(site)].Name
}

func (s *session) publishObject(ctx context.Context, publish content.Content, boxFor func(try int) string) error {
	for try := 1; ; try++ {
		box := boxFor(try)
		attempt, cancel := context.WithTimeout(ctx, preloadTimeout)
		version, err := s.system.Preload(attempt, box, publish)
		cancel()
		if err == nil {
			at := s.catalogue.Name(publish.Name).Acknowledge(publish, version, s.clock)
			s.recordProbe(history.Row{Due: at, Op: workload.Put, Box: box, AnsweredBy: box, Object: publish.Name, Phase: history.Preload,
				Outcome: history.OK, Version: version, Bytes: publish.Size, Publish: publish.Number, Tries: try})
			return nil
		}
		if refusal, ok := errors.AsType[*system.Refusal](err); ok && refusal.Status < 500 || try == preloadTries || ctx.Err() != nil {
			return fmt.Errorf("preloading %s through %s: %w", publish.Name, box, err)
		}
		time.Sleep(time.Duration(try) * preloadPause)
	}
}

// awaitBareFloor waits until the disks hold each object's floor copies and nothing else, but for kept copies, and trusted holders have stopped making those.
// If they never do, the run goes ahead and the check reports it.
func (s *session) awaitBareFloor(ctx context.Context) {
	const trustedHoldersRest = 3 * time.Second // they look for work every second
	var keptBytes int64
	var keptAt time.Time
	for deadline := time.Now().Add(settleWithin); !s.system.Pinned() && ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(auditPoll) {
		s.auditor.Scan()
		total := s.auditor.Measure(nil)
		if total.KeptBytes != keptBytes {
			keptBytes = total.KeptBytes
			keptAt = time.Now()
		}
		isBare := total.FloorFiles <= int64(check.FloorBoxes*(len(s.acked)+len(s.workload.Called))) && total.OtherBytes == 0
		if isBare && time.Since(keptAt) >= trustedHoldersRest {
			break
		}
	}
}
