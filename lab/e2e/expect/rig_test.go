// Package expect checks what `tidewater expect` promises, on real processes. With -packets=tuned -nat=0.25 its venue is behind NAT.
package expect

import (
	"fmt"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	venue = "s3"
	// venueMB is each of its disks. The other sites' are far larger.
	venueMB = 40
	mb      = 1_000_000
)

// A rig is a network with a venue of three ordinary boxes. That is metered, so it has no floor copies, and guesses at nothing.
type rig struct {
	*harness.Network
	t         *testing.T
	publisher *harness.Box
	boxes     []*harness.Box
}

func start(t *testing.T, flags ...string) *rig {
	t.Parallel()
	n := harness.Start(t, 4, 3, append(flags, "--trusted-sites", "3", "--trusted", "1", "--disk-mb", "1000")...)
	r := &rig{Network: n, t: t, publisher: n.Boxes[0], boxes: n.Site(venue)}
	r.must("site", venue, "--metered")
	return r
}

// startSmall is start, with the venue's disks at venueMB.
func startSmall(t *testing.T) *rig {
	r := start(t)
	r.shrinkDisks(venueMB)
	return r
}

func (r *rig) shrinkDisks(megabytes int) {
	for _, b := range r.boxes {
		b.Stop()
		b.Argv = append(b.Argv, "--disk-mb", fmt.Sprint(megabytes))
		b.Start()
	}
	for _, b := range r.boxes {
		b.AwaitReady()
	}
}

func (r *rig) run(args ...string) (string, error) {
	return r.runAs(r.Token, args...)
}

func (r *rig) runAs(token string, args ...string) (string, error) {
	return harness.Run(r.t, append(args, "--admin-url", r.publisher.AdminURL, "--url", r.publisher.URL, "--token", token)...)
}

func (r *rig) must(args ...string) string {
	r.t.Helper()
	said, err := r.run(args...)
	if err != nil {
		r.t.Fatalf("%v: %v: %s", args, err, said)
	}
	return said
}

func (r *rig) refuses(words string, args ...string) {
	r.t.Helper()
	if said, err := r.run(args...); err == nil || !strings.Contains(said, words) {
		r.t.Errorf("%v should fail with %q, and gave %v: %s", args, words, err, said)
	}
}

func (r *rig) expect(prefix string) {
	r.t.Helper()
	r.must("expect", prefix, "--sites", venue, "--for", "8m", "--wait")
}

// publish makes objects of uneven sizes.
func (r *rig) publish(folder string, count, meanBytes int) (published []harness.Object) {
	for i := range count {
		name := fmt.Sprintf("%s%d.mp4", folder, i)
		published = append(published, r.publisher.Publish(name, harness.Noise(name, meanBytes*(1+(i+1)%3)/2)))
	}
	return published
}

// churn has the venue's riders read twice what its disks hold, each object twice.
func (r *rig) churn(others []harness.Object) {
	r.t.Helper()
	for read := 0; read < 2*len(r.boxes)*venueMB*mb; {
		for i, o := range others {
			for again := range 2 {
				harness.Must(r.t, r.boxes[(i+again)%len(r.boxes)].Get(o.Name).Is(o))
			}
			read += len(o.Bytes)
		}
	}
}

func (r *rig) serves(boxes []*harness.Box, objects []harness.Object) {
	r.t.Helper()
	for _, b := range boxes {
		for _, o := range objects {
			harness.Must(r.t, b.Get(o.Name).Is(o))
		}
	}
}

func (r *rig) servesInACut(boxes []*harness.Box, objects []harness.Object) {
	r.t.Helper()
	r.Cut(venue)
	r.serves(boxes, objects)
	r.Heal()
}

// isExplained checks whether `where` gives an expectation as a reason for a name's copies.
func (r *rig) isExplained(name string, want bool) error {
	if said := r.must("where", name); strings.Contains(said, "tidewater expect") != want {
		return fmt.Errorf("where says: %s", said)
	}
	return nil
}
