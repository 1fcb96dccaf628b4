package machine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const mbit = 1e6 / 8

// A pipe is a first-in, first-out link, through which a script's requests are answered.
type pipe struct {
	*script
	who   string
	speed float64
	// hardship is a delay that has nothing to do with what the box has asked for.
	hardship func() time.Duration
	free     time.Duration
	coming   []answer
	queues   []time.Duration // that the answers met
	asked    map[roster.Box]int
}

type answer struct {
	Ask
	at time.Duration
}

func newPipe(t *testing.T, speed float64, hardship func() time.Duration, sources ...Source) *pipe {
	return &pipe{script: play(t, sources...), who: "ann", speed: speed, hardship: hardship, asked: map[roster.Box]int{}}
}

// fetch returns how long some chunks took.
func (p *pipe) fetch(priority Priority, chunks int) time.Duration {
	began := p.now
	for chunk := range chunks {
		p.want(p.who, priority, chunk)
	}
	for {
		e := p.Flush(p.now)
		for _, a := range e.Asks {
			p.queues = append(p.queues, max(0, p.free-p.now-a.To.RTT))
			p.asked[a.To.Box]++
			p.free = max(p.free, p.now+a.To.RTT) + seconds(object.ChunkBytes/p.speed)
			p.coming = append(p.coming, answer{a, p.free + p.hardship()})
		}
		if len(p.coming) == 0 && e.Wake == 0 {
			return p.now - began
		}
		slices.SortStableFunc(p.coming, func(a, b answer) int { return int(a.at - b.at) })
		if len(p.coming) == 0 || e.Wake != 0 && e.Wake < p.coming[0].at {
			p.after(e.Wake - p.now)
			continue
		}
		a := p.coming[0]
		p.now = a.at
		p.coming = p.coming[1:]
		p.send(a.To.Box, a.Chunk, bytesOf(a.Chunk))
	}
}

func none() time.Duration { return 0 }

func TestADownloadFillsTheLinkAndNotItsQueueWhateverElseDelaysIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, link := range []struct {
		name     string
		hardship func() time.Duration
		queue    time.Duration
	}{
		{name: "clean", hardship: none, queue: 4 * ownQueue},
		{name: "behind another's queue", hardship: func() time.Duration { return 50 * ms }, queue: 4 * ownQueue},
		{name: "jittery", hardship: func() time.Duration { return time.Duration(random.IntN(20)) * ms }, queue: 4 * ownQueue},
		{name: "lossy", hardship: func() time.Duration { return time.Duration(random.IntN(2)) * 60 * ms }, queue: 60 * ms},
	} {
		t.Run(link.name, func(t *testing.T) {
			p := newPipe(t, 80*mbit, link.hardship, far)
			for range 30 {
				p.fetch(Start, 1)
			}
			p.fetch(Deep, 100)
			p.queues = nil
			used := 100 * object.ChunkBytes / p.speed / (p.fetch(Deep, 100) - far.RTT).Seconds()
			slices.Sort(p.queues)
			if queue := p.queues[len(p.queues)/2]; used < 0.75 || queue > link.queue {
				t.Errorf("it used %.0f%% of the link, and its median queue was %v", 100*used, queue)
			}
			p.idle()
		})
	}
}

func TestASlowUplinkIsNoReasonToAskAFartherSource(t *testing.T) {
	p := newPipe(t, 20*mbit, func() time.Duration { return 30 * ms }, near, far)
	for range 30 {
		p.fetch(Start, object.PieceChunks)
	}
	if p.asked["far"] > int(p.Stats().Hedges) {
		t.Errorf("it asked %v, with %d hedges", p.asked, p.Stats().Hedges)
	}
}

func TestASourceThatIsSlowerThanTheRestIsPassedOver(t *testing.T) {
	next := Source{Box: "next", Site: "next", RTT: 14 * ms}
	p := newPipe(t, 100*mbit, none)
	for range 20 {
		p.sources = []Source{near}
		p.hardship = func() time.Duration { return 15 * ms }
		p.fetch(Start, 1)
		p.sources = []Source{next}
		p.hardship = none
		p.fetch(Start, 1)
	}
	p.sources = []Source{near, next}
	p.want("ann", Start, 0).then("ask next for 0")
}

func TestAfterItsOwnLongPauseABoxStillNoticesASilentSource(t *testing.T) {
	s := play(t, near)
	s.want("ann", Start, 0).then("ask near for 0")
	s.now += time.Minute
	s.send("near", 0, bytesOf(0)).then("give ann 0")
	s.want("ann", Start, 1).then("ask near for 1")
	s.after(3*leadWait).then("doubt near", "search")
}

type limitedView struct{ *script }

func (limitedView) SpeedLimit() float64 { return 10 * mbit }

func TestABoxThatHasFetchedNothingKnowsItsUplinksLimit(t *testing.T) {
	s := play(t)
	s.view = limitedView{s}
	if s.Speed() != 10*mbit {
		t.Errorf("it takes the speed to be %v", s.Speed())
	}
}
