package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// readUntilKilled replaces some names at one box while they are read at another, which it kills at a random
// moment. It adds every version that it sends to sums, and gives the last whole answer for each name.
// wasPrompt is false if a read took so long that the box may have stopped waiting for its disk, as it is allowed to.
func readUntilKilled(t *testing.T, writer, reader *harness.Box, names []string, sums map[string]bool) (served []event, wasPrompt bool) {
	const leastChanges = 40
	const longestSyncMs = 500
	client := &http.Client{Timeout: requestTimeout}
	served = make([]event, len(names))
	var mu sync.Mutex
	var changes atomic.Int32
	var isOver, wasSlow atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer isOver.Store(true)
	for i, name := range names {
		running.Go(func() {
			for !isOver.Load() {
				body, _ := randomBody()
				body = strings.Repeat(body, 1+i) // so that some have several chunks
				mu.Lock()
				sums[fmt.Sprintf("%s %x", name, sha256.Sum256([]byte(body)))] = true
				mu.Unlock()
				writer.Put(name, []byte(body))
				time.Sleep(rand.N(200 * time.Millisecond))
			}
		})
		running.Go(func() {
			for ; !isOver.Load(); time.Sleep(readPause) {
				e, _ := ask(client, http.MethodGet, reader.URL, name, "", http.Header{})
				if e.Status == http.StatusOK && e.EndMs-e.StartMs >= longestSyncMs-1 {
					wasSlow.Store(true)
				}
				if e.Status == http.StatusOK && e.Version > served[i].Version {
					served[i] = e
					changes.Add(1)
				}
			}
		})
	}
	harness.Within(t, time.Minute, "new versions are served", func() error {
		if changes.Load() < leastChanges {
			return errors.New("too few so far")
		}
		return nil
	})
	time.Sleep(rand.N(2500 * time.Millisecond))
	reader.Kill()
	isOver.Store(true)
	running.Wait()
	return served, !wasSlow.Load()
}

// The box is alone in its site, so it keeps all that it serves, and in its pack unless it is a holder. Each run draws its own moments and bytes.
func TestABoxThatLosesPowerUnderLoadAndBootsInACutGoesBackOnNoVersionThatItServed(t *testing.T) {
	const cuts = 3
	disk := harness.Mount(t, 512)
	n := harness.Start(t, 5, 1, "--trusted", "3")
	b := n.Boxes[len(n.Boxes)-1]
	b.Kill()
	disk.Take(b)
	var names []string
	sums := map[string]bool{}
	for i := range 6 {
		names = append(names, fmt.Sprint("boards/", i))
		for range 2 { // a version with none before it is not waited for
			body, sum := randomBody()
			sums[names[i]+" "+sum] = true
			n.Boxes[0].Publish(names[i], []byte(body))
		}
	}
	b.Start()
	for range cuts {
		b.AwaitReady()
		served, wasPrompt := readUntilKilled(t, n.Boxes[0], b, names, sums)
		disk.LosePower()
		n.Cut(b.Site)
		b.StartInAnotherBoot()
		b.AwaitReady()
		for i, name := range names {
			e, _ := ask(http.DefaultClient, http.MethodGet, b.URL, name, "", http.Header{})
			isWrong := e.Status == http.StatusOK && !sums[name+" "+e.Sum]
			wentBack := e.Status != http.StatusOK || e.Version < served[i].Version
			if isWrong || wentBack && wasPrompt {
				t.Errorf("the box had served %+v, and now gives %+v", served[i], e)
			}
		}
		t.Logf("its disk was prompt: %t", wasPrompt)
		n.Heal()
	}
}
