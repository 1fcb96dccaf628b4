package world

import (
	"time"
)

const (
	deadShare = 0.05
	// usualColdShare gives a reading box five misses a second at the default rate.
	usualColdShare = 0.5
	// targetColdShare is nearer to what riders ask for.
	targetColdShare = 0.1
	// trustedAtAnySize is five voters and eight other boxes.
	trustedAtAnySize = 13
)

// A scenario is one fault, which strikes a calm network and then ends.
type scenario struct {
	fault, after time.Duration
	// recovery is how soon after the fault's end the usual p99 must be back.
	recovery time.Duration
	// These are the defaults of their options.
	cores, flood, publishes, busiest, changes float64
	starve                                    float64
	trusted, trustedOneIn                     int
	killsVoters                               bool
	// isAboutVoters has no voter take publishes, so that what the network asks of one stands out.
	isAboutVoters bool
	// coldCaches leaves out the reads before the fault. The usual p99 is then the one at the end of the run.
	coldCaches bool
	// hasStream adds a live stream, which is watched wherever there are readers.
	hasStream bool
	// victims are the boxes that the fault strikes, if it doesn't strike all.
	victims func(*world) []*box
	begin   func(w *world, victims []*box)
	end     func(w *world, victims []*box)
}

func scenarios() map[string]scenario {
	return map[string]scenario{
		"cut": {
			fault:    time.Minute,
			after:    30 * time.Second,
			recovery: 10 * time.Second,
			victims:  (*world).neighbourhood,
			begin:    (*world).cutOff,
			end:      (*world).heal,
		},
		"long-cut": {
			fault:    25 * time.Minute,
			after:    90 * time.Second,
			recovery: time.Minute,
			victims:  (*world).neighbourhood,
			begin:    (*world).cutOff,
			end:      (*world).heal,
		},
		"dead": {
			fault:    5 * time.Minute,
			after:    30 * time.Second,
			recovery: 10 * time.Second,
			victims:  (*world).someBoxes,
			begin:    (*world).cutPower,
			end:      (*world).restart,
		},
		// The boxes that die include the stream's publisher.
		"live": {
			fault:     30 * time.Second,
			after:     20 * time.Second,
			recovery:  10 * time.Second,
			hasStream: true,
			victims:   (*world).someBoxes,
			begin:     (*world).cutPower,
			end:       (*world).restart,
		},
		// The run of docs/SCALE.md, with its publishes and faults, but a sample of its reads.
		"target": {
			fault:        targetFault,
			after:        25 * time.Second,
			recovery:     10 * time.Second,
			publishes:    50,
			busiest:      0.5,
			changes:      1,
			trustedOneIn: 100,
			victims:      (*world).doomedOrCutOff,
			begin:        (*world).beginTargetFaults,
			end:          (*world).endTargetFaults,
		},
		// The next two have no fault but that of their options. They outlast the grace for repair.
		"starved": {
			fault:         45 * time.Second,
			after:         15 * time.Second,
			recovery:      10 * time.Second,
			publishes:     10,
			busiest:       0.5,
			starve:        0.2,
			trusted:       trustedAtAnySize,
			isAboutVoters: true,
			victims:       (*world).nobody,
			begin:         (*world).doNothing,
			end:           (*world).doNothing,
		},
		"leaderless": {
			fault:         75 * time.Second,
			after:         25 * time.Second,
			recovery:      15 * time.Second,
			publishes:     10,
			busiest:       0.5,
			killsVoters:   true,
			trusted:       trustedAtAnySize,
			isAboutVoters: true,
			victims:       (*world).nobody,
			begin:         (*world).doNothing,
			end:           (*world).doNothing,
		},
		"restart": {
			fault:    5 * time.Second,
			after:    45 * time.Second,
			recovery: 10 * time.Second,
			begin:    (*world).stop,
			end:      (*world).restart,
		},
		// A tenth of a core is overloaded by a rate that takes little time to simulate.
		"overload": {
			fault:    30 * time.Second,
			after:    45 * time.Second,
			recovery: 30 * time.Second,
			cores:    0.1,
			flood:    600,
			begin:    func(w *world, _ []*box) { w.load.Store(&load{readsPerSecond: w.Flood, coldShare: usualColdShare}) },
			end:      (*world).usualLoad,
		},
		"cold": {
			fault:      20 * time.Second,
			after:      50 * time.Second,
			recovery:   30 * time.Second,
			flood:      100,
			coldCaches: true,
			begin:      func(w *world, _ []*box) { w.load.Store(&load{readsPerSecond: w.Flood, coldShare: targetColdShare}) },
			end:        (*world).usualLoad,
		},
	}
}

func (w *world) nobody() []*box { return nil }

func (w *world) doNothing([]*box) {}

func (w *world) usualLoad([]*box) {
	w.load.Store(&load{readsPerSecond: w.Reads, coldShare: usualColdShare})
}

func (w *world) neighbourhood() (boxes []*box) {
	for _, b := range w.boxes {
		if b.site.inNeighbourhood {
			boxes = append(boxes, b)
		}
	}
	return boxes
}

func (w *world) cutOff(boxes []*box) {
	w.promises.setCutOff(boxes)
	for _, b := range boxes {
		b.site.CutOff(true)
	}
}

func (w *world) heal(boxes []*box) {
	for _, b := range boxes {
		b.site.CutOff(false)
	}
	w.promises.setInReach(boxes, true)
}

// someBoxes are drawn from all over the town, and one of them is trusted.
func (w *world) someBoxes() []*box {
	boxes := []*box{w.trusted[0]}
	for _, i := range w.random(3).Perm(len(w.boxes)) {
		if !w.boxes[i].Trusted && float64(len(boxes)) < deadShare*float64(len(w.boxes)) {
			boxes = append(boxes, w.boxes[i])
		}
	}
	return boxes
}

// cutPower kills boxes without a word to their peers.
func (w *world) cutPower(boxes []*box) {
	for _, b := range boxes {
		b.host.SetDead(true)
	}
	w.stop(boxes)
}

func (w *world) stop(boxes []*box) {
	w.promises.setInReach(boxes, false)
	w.kill(boxes)
}

// restart starts boxes within a second of each other, so that their clocks don't tick in step.
func (w *world) restart(boxes []*box) {
	random := w.random(4)
	for _, b := range boxes {
		time.AfterFunc(time.Duration(random.Int64N(int64(time.Second))), func() {
			if !b.isStarting.CompareAndSwap(false, true) {
				return
			}
			defer b.isStarting.Store(false)
			if b.run.Load() != nil { // two faults may strike one box
				return
			}
			b.host.SetDead(false)
			w.start(b, false)
			w.promises.setInReach([]*box{b}, true)
		})
	}
}
