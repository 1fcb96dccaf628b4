// Package custody tests, on real processes, that a floor of many objects is repaired and leaks nothing.
package custody

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

var objects = flag.Int("objects", 600, "how many objects to publish before the faults")

func TestMain(m *testing.M) { harness.Main(m) }

type digest = [sha256.Size]byte

// A publishing is a record of what was acknowledged, and of what may have been saved all the same.
type publishing struct {
	next                  atomic.Int64
	acknowledged, inDoubt sync.Map // by digest
}

// run publishes through every box, many at once, for as long as more says to.
func (p *publishing) run(boxes []*harness.Box, atOnce int, more func(number int64) bool) {
	var publishers sync.WaitGroup
	for i := range atOnce {
		publishers.Go(func() {
			for number := p.next.Add(1); more(number); number = p.next.Add(1) {
				name := fmt.Sprint("many/", number)
				size := 5000
				if number%200 == 0 {
					size = 3_000_000
				}
				content := harness.Noise(name, size)
				if boxes[i%len(boxes)].Put(name, content).Status == http.StatusCreated {
					p.acknowledged.Store(sha256.Sum256(content), name)
				} else {
					p.inDoubt.Store(sha256.Sum256(content), name)
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	publishers.Wait()
}

// settled checks that the disks hold exactly three copies of each object, in two sites, and nothing else.
func (p *publishing) settled(boxes []*harness.Box) error {
	sites := map[digest][]string{}
	for _, b := range boxes {
		if staged, _ := filepath.Glob(b.DataDir + "/staging/*"); len(staged) > 0 {
			return fmt.Errorf("%s has %d staged files", b, len(staged))
		}
		files, _ := filepath.Glob(b.DataDir + "/floor/*")
		for _, file := range files {
			content, _ := os.ReadFile(file)
			sum := sha256.Sum256(content)
			sites[sum] = append(sites[sum], b.Site)
		}
	}
	for sum := range p.acknowledged.Range {
		sites[sum.(digest)] = slices.Clip(sites[sum.(digest)]) // listed even if no disk has it
	}
	found, err := boxes[0].LostAndFound()
	if err != nil {
		return err
	}
	for sum, in := range sites {
		name, known := p.acknowledged.Load(sum)
		if !known {
			name, known = p.inDoubt.Load(sum)
			isAdopted := slices.ContainsFunc(found, func(f harness.Found) bool { return f.MeantFor == name })
			if known && !isAdopted && boxes[0].Get(name.(string)).Status != http.StatusOK {
				return fmt.Errorf("%s can't be read, and has files in %v", name, in)
			}
		}
		if !known || len(in) != 3 || slices.Min(in) == slices.Max(in) {
			return fmt.Errorf("the bytes of %v are in %v", name, in)
		}
	}
	return nil
}

func TestManyObjectsSettleAtThreeAfterAWipeRotAndKillsDuringPublishes(t *testing.T) {
	t.Parallel()
	boxes := harness.Start(t, 3, 2).Boxes
	var p publishing
	step := func(what string, limit time.Duration) {
		began := time.Now()
		harness.Within(t, limit, what, func() error {
			time.Sleep(time.Second) // each look reads every disk
			return p.settled(boxes)
		})
		t.Logf("%s: settled in %.0f s", what, time.Since(began).Seconds())
	}
	began := time.Now()
	p.run(boxes, min(384, *objects/10), func(number int64) bool { return number <= int64(*objects) })
	t.Logf("%d publishes took %.1f s", *objects, time.Since(began).Seconds())
	step("the publishes", harness.RepairedIn)

	// Two copies of some objects go at once, and nobody reads the rotten ones.
	wiped := boxes[1]
	rotting := boxes[4]
	files, _ := filepath.Glob(rotting.DataDir + "/floor/*")
	for _, file := range files[:len(files)/10] {
		content, err := os.ReadFile(file)
		harness.Must(t, err)
		content[len(content)/2] ^= 1
		harness.Must(t, os.WriteFile(file, content, 0o644))
	}
	wiped.Kill()
	wiped.Wipe()
	wiped.Start()
	step("a wipe and rot", harness.RepairedIn)

	var stop atomic.Bool
	var publishers sync.WaitGroup
	publishers.Go(func() { p.run(boxes, 18, func(int64) bool { return !stop.Load() }) })
	defer stop.Store(true)
	for _, b := range boxes[:3] {
		time.Sleep(time.Second)
		b.Kill()
		time.Sleep(time.Second)
		b.Start()
		b.AwaitReady()
	}
	stop.Store(true)
	publishers.Wait()
	step("kills during publishes", harness.RepairedIn+30*time.Second) // a publish in doubt waits for its ticket to end
}
