//go:build measure

// Package train_test makes the moving picture at the top of the README, from a network of real processes:
//
//	go test -tags measure ./lab/e2e/train
package train_test

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

const (
	picturePath = "../../../docs/train.svg"

	stations     = 7
	boxesEach    = 3
	mapBytes     = 60_000
	readInterval = 100 * time.Millisecond
	// dwell is the train's time at each station. idleAfter is a little shorter, so that copies are seen to go behind it.
	dwell     = 12 * time.Second
	idleAfter = 10 * time.Second
	journey   = stations * dwell
	// pollInterval is how often every box is asked what it holds.
	pollInterval = 500 * time.Millisecond
)

func TestMain(m *testing.M) { harness.Main(m) }

// A recording is what was seen of one journey. Its times are from the journey's start.
type recording struct {
	reads []read
	// held has, for each box in the order of its station, the times at which its kind of copy changed.
	held [][]change
}

type read struct{ at, wait time.Duration }

type change struct {
	at time.Duration
	// kind is "floor", "demand", or "" for no copy.
	kind string
}

func TestTakeThePicture(t *testing.T) {
	n := harness.Start(t, stations, boxesEach, "--idle-after", idleAfter.String())
	lineMap := n.Boxes[0].Publish("maps/line", harness.Noise("map", mapBytes))
	awaitRecord(t, n, lineMap)

	began := time.Now()
	watched := make(chan [][]change, 1)
	go func() { watched <- watch(t, n, lineMap.Name, began) }()
	reads := ride(t, n, lineMap, began)
	picture := draw(recording{reads: reads, held: <-watched})
	if !t.Failed() {
		harness.Must(t, os.WriteFile(picturePath, picture, 0o644))
	}
}

// awaitRecord waits until every box knows of an object. It asks by HEAD, which draws no copy.
func awaitRecord(t *testing.T, n *harness.Network, o harness.Object) {
	for _, b := range n.Boxes {
		harness.Within(t, harness.VisibleIn, b.Name+" knows of "+o.Name, func() error {
			return harness.Do(http.MethodHead, b.URL+"/"+o.Name, nil).Has(http.StatusOK)
		})
	}
}

// ride reads an object at one station after another, at each of its boxes in turn, and checks every answer.
func ride(t *testing.T, n *harness.Network, o harness.Object, began time.Time) (reads []read) {
	for at := time.Since(began); at < journey; at = time.Since(began) {
		station := n.Site(fmt.Sprint("s", int(at/dwell)))
		answer := station[len(reads)%boxesEach].Get(o.Name)
		wait := time.Since(began) - at
		if err := answer.Is(o); err != nil {
			t.Error(err)
		}
		reads = append(reads, read{at: at, wait: wait})
		time.Sleep(readInterval - wait)
	}
	return reads
}

// watch asks each box for its copies of a name, until the journey ends.
func watch(t *testing.T, n *harness.Network, name string, began time.Time) [][]change {
	held := make([][]change, len(n.Boxes))
	for at := time.Duration(0); at < journey; at = time.Since(began) {
		for i, b := range n.Boxes {
			copies, err := b.Copies(name)
			if err != nil {
				t.Errorf("asking %s for its copies: %v", b, err)
			}
			kind := strongestKind(copies)
			if at == 0 || kind != held[i][len(held[i])-1].kind {
				held[i] = append(held[i], change{at: at, kind: kind})
			}
		}
		time.Sleep(pollInterval)
	}
	return held
}

// strongestKind is "floor" for a box that has both kinds of copy.
func strongestKind(copies []harness.Copy) (kind string) {
	for _, c := range copies {
		if kind != "floor" {
			kind = c.Kind
		}
	}
	return kind
}
