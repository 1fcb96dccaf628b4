package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
)

const (
	// chainedBytes is the least upload that goes from holder to holder.
	chainedBytes = 2_000_000
	// chainsPerStorm is few enough for all of a run's to fit on one roomy disk.
	chainsPerStorm = 4
	// chainSteps is about how many messages such an upload sends and answers, and chainTime how long it may take.
	chainSteps = 250
	chainTime  = 400 * time.Millisecond
)

// breakChains makes large publishes, which the usual writers never do, and strikes while each is under way.
func (s *sim) breakChains(random *rand.Rand) {
	for range chainsPerStorm {
		b := pick(random, slices.DeleteFunc(slices.Clone(s.boxes), func(b *box) bool { return !b.Trusted }))
		upload := api.Upload{Name: nameOf(random.IntN(names))}
		content := make([]byte, chainedBytes+random.IntN(chainedBytes/4))
		_, _ = rand.NewChaCha8([32]byte{byte(random.Int()), byte(random.Int()), byte(random.Int())}).Read(content) // can't fail
		if random.IntN(5) == 0 {
			upload.Size = -1 // it joins the chain only once it has proved large
		}
		if r := s.runOf(b); r != nil {
			s.work.Go(func() {
				if s.publish(r, upload, content) {
					s.locked(func() { s.counts["publishes acknowledged: large"]++ })
				}
			})
		}
		length := upTo(random, 8*time.Second)
		kind := random.IntN(4)
		stop := pick(random, []func(*box, time.Duration){s.kill, s.cutPower, s.pause})
		if kind < 2 {
			s.locked(func() {
				s.sharedFaults.traps = append(s.sharedFaults.traps, &trap{
					step:   stepPublish,
					skip:   random.IntN(chainSteps),
					strike: func(b *box) { stop(b, length) },
				})
			})
		}
		s.wait(upTo(random, chainTime))
		s.locked(func() {
			if kind == 2 {
				s.cutHops(b, time.Now().Add(length))
			} else if kind == 3 {
				s.strikeLocked(random)
			}
		})
		s.wait(upTo(random, 8*time.Second))
	}
}

// cutHops parts the boxes that have an upload staged from each other, but not from its publisher. Hold mu.
func (s *sim) cutHops(publisher *box, until time.Time) {
	s.fault("cuts between the holders of an upload", publisher.Box, time.Until(until))
	staging := slices.DeleteFunc(slices.Clone(s.boxes), func(b *box) bool { return b == publisher || len(b.disk.Files("staging/")) == 0 })
	for _, from := range staging {
		for _, to := range staging {
			l := link{from.Box, to.Box}
			if from != to {
				s.sharedFaults.cutUntil[l] = later(s.sharedFaults.cutUntil[l], until)
				s.world.CutOneWay(l.from, l.to)
			}
		}
	}
}
