// Package forward draws sites, origins, writes and faults from a seed, and has clients roam among real boxes meanwhile.
// No client that remembers may go backwards at any URL, and no acknowledged name may be denied.
//
//	go test ./lab/e2e/forward -seed 100 -seeds 20 -timeout 1h
package forward

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed, which fixes the sites, writes and faults, but not their timing")
	seeds     = flag.Uint64("seeds", 1, "how many seeds to run, each on a network of its own")
	program   = flag.String("program", "", "another build of tidewater to test")
)

const (
	// Each lane plays its buckets in turn. The last lane's have origins.
	lanes          = 5
	bucketsPerLane = 3
	stepsPerBucket = 14
	// maxComplaints is for each bucket.
	maxComplaints = 3
	longestCut    = 12 * time.Second
)

func TestMain(m *testing.M) { harness.Main(m) }

// A subject is a bucket, with what is done to it and what may be read of it.
type subject interface {
	targets() []target
	// step draws a write and makes it, and gives the targets to ask for as soon as that is acknowledged.
	step(random *rand.Rand) ([]target, error)
	// judge gives the first broken promise among one client's answers, which are in the order of their coming.
	judge(c *client) error
	history() string
}

func TestNoClientGoesBackwardsAndNoAcknowledgedNameIsDenied(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { run(t, seed) })
	}
}

func run(t *testing.T, seed uint64) {
	binary := *program
	if binary == "" {
		binary = harness.Binary(t)
	}
	n := harness.StartDevOf(t, binary, "--empty", "--sites", "5", "--boxes", "1", "--trusted-sites", "3")
	var subjects [lanes][]subject
	for i := range lanes * bucketsPerLane {
		p := publisher{t: t, network: n, binary: binary, bucket: fmt.Sprint("bucket", i)}
		harness.Must(t, p.set("--host", p.host()))
		lane := i % lanes
		if lane == lanes-1 {
			subjects[lane] = append(subjects[lane], newMirror(p))
		} else {
			subjects[lane] = append(subjects[lane], newSite(p))
		}
	}
	last := publisher{t: t, network: n, binary: binary, bucket: "last"}
	harness.Must(t, last.set("--host", last.host()))
	// A box that is cut off before it hears of a host name is promised nothing there.
	harness.AwaitVisible(t, n.Boxes, n.Boxes[0].Publish("marks/latest", nil), time.Now())

	var played [lanes][]*crowd
	var playing sync.WaitGroup
	defer playing.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for lane := range lanes {
		playing.Go(func() {
			random := rand.New(rand.NewPCG(seed, uint64(lane)))
			for _, s := range subjects[lane] {
				c, err := play(ctx, n, s, random)
				played[lane] = append(played[lane], c)
				if err != nil {
					t.Errorf("%v, after:\n%s", err, s.history())
					return
				}
			}
		})
	}
	go func() {
		playing.Wait()
		stop()
	}()
	disturb(ctx, t, n, rand.New(rand.NewPCG(seed, lanes)))

	var total tally
	total.add(playInALongCut(t, n, newSite(last), rand.New(rand.NewPCG(seed, lanes+1))))
	for lane := range lanes {
		for i, c := range played[lane] {
			review(t, subjects[lane][i], c)
			total.add(c)
		}
	}
	t.Logf("%+v", total)
	if total.files == 0 || total.denials == 0 || total.stale+total.refusals == 0 {
		t.Error("some kind of answer was never given, so the run shows too little")
	}
}

// play takes a subject through its steps, under a crowd of readers.
func play(ctx context.Context, n *harness.Network, s subject, random *rand.Rand) (*crowd, error) {
	c := startCrowd(ctx, n.Boxes, s.targets(), random)
	defer c.stop()
	for range stepsPerBucket {
		err := takeStep(ctx, s, c, random)
		if err != nil {
			return c, err
		}
	}
	return c, nil
}

// playInALongCut makes sure that some box answers while it is behind. Through the cuts that were drawn, each may have held its reads.
func playInALongCut(t *testing.T, n *harness.Network, s subject, random *rand.Rand) *crowd {
	c := startCrowd(t.Context(), n.Boxes, s.targets(), random)
	defer review(t, s, c)
	defer c.stop()
	n.Cut("s4")
	defer n.Heal()
	for began := time.Now(); time.Since(began) < longestCut; {
		harness.Must(t, takeStep(t.Context(), s, c, random))
	}
	return c
}

func takeStep(ctx context.Context, s subject, c *crowd, random *rand.Rand) error {
	changed, err := s.step(random)
	if err != nil {
		return err
	}
	c.askEveryBox(changed)
	nap(ctx, between(random, 0, 500*time.Millisecond))
	return nil
}

func review(t *testing.T, s subject, c *crowd) {
	complaints := 0
	for _, reader := range c.clients {
		err := s.judge(reader)
		if err != nil && complaints < maxComplaints {
			complaints++
			t.Errorf("a client with %s: %v", reader.memory, err)
		}
	}
	if complaints > 0 {
		t.Log(s.history())
	}
}

// disturb makes one fault after another. The publisher's box always has a majority of voters, and room for a floor.
func disturb(ctx context.Context, t *testing.T, n *harness.Network, random *rand.Rand) {
	for ctx.Err() == nil {
		box := pick(random, n.Boxes[2:]...)
		switch random.IntN(6) {
		case 0:
			t.Logf("%s: %s is paused", clock(time.Now()), box)
			box.Pause()
			nap(ctx, between(random, 300*time.Millisecond, 2*time.Second))
			box.Resume()
		case 1:
			t.Logf("%s: %s is killed", clock(time.Now()), box)
			box.Kill()
			nap(ctx, between(random, 0, time.Second))
			box.Start()
		default:
			sites := pick(random, []string{"s3"}, []string{"s4"}, []string{"s3", "s4"}, []string{"s2", "s4"})
			t.Logf("%s: %v are cut off", clock(time.Now()), sites)
			n.Cut(sites...)
			nap(ctx, between(random, time.Second, longestCut))
			n.Heal()
		}
		t.Logf("%s: that is over", clock(time.Now()))
		nap(ctx, between(random, 0, 3*time.Second))
	}
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}

func nap(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

func clock(at time.Time) string { return at.Format("04:05.000") }
