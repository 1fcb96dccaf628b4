//go:build linux

package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	bulkBucket = "bulk"
	filmName   = bulkBucket + "/film"
	// swappedName has a small version before each large one, which may stand in for that in a cut.
	swappedName = bulkBucket + "/large/swapped"
	// s3PartBytes is the size of a large multipart upload's parts.
	s3PartBytes = 24 << 20

	tilesBucket = "tiles" // written only by deploys
	tilesIndex  = tilesBucket + "/index"
	// tileCount is past the 20,000 files that one request may name.
	tileCount = 21_000
	// Each deploy changes the index and one tile in movingEvery, so its changes lie in every range of keys.
	movingEvery = 50

	// largePatience is how long a large transfer or deploy is given.
	largePatience = 3 * time.Minute
)

func isBulk(name string) bool { return strings.HasPrefix(name, bulkBucket+"/") }
func isTile(name string) bool { return strings.HasPrefix(name, tilesBucket+"/") }

func patienceFor(name string) time.Duration {
	if isBulk(name) {
		return largePatience
	}
	return patience
}

// tileNames gives those that every deploy changes, and the rest.
func tileNames() (moving, still []string) {
	moving = []string{tilesIndex}
	for i, name := range series(tilesBucket+"/%05d", tileCount-1) {
		if i%movingEvery == 0 {
			moving = append(moving, name)
		} else {
			still = append(still, name)
		}
	}
	return moving, still
}

// stockLarge publishes the first large version and the first large release.
func (t *trial) stockLarge(d dice) error {
	moving, still := tileNames()
	t.tiles = map[string]int{}
	if op := t.deployTiles(slices.Concat(moving, still), largePatience, d); !op.acked() {
		return errors.New("a calm network refused a large release: " + op.Err)
	}
	t.firstFilm = t.do(t.largePut(filmName, d), t.writerBox(d), extras{})
	if !t.firstFilm.acked() || !t.do(t.put(swappedName, d), t.writerBox(d), extras{}).acked() {
		return errors.New("a calm network refused a large version")
	}
	return nil
}

func (t *trial) startLargeClients() {
	moving, still := tileNames()
	t.loop(25, t.broadcaster())
	t.loop(25, func(d dice) {
		limit := largePatience
		if d.chance(0.3) {
			limit = d.seconds(1, 5)
		}
		t.deployTiles(moving, limit, d)
	})
	t.loop(12, func(d dice) {
		t.do(&Op{Kind: "get", Name: pick(d, []string{filmName, swappedName})}, t.readerBox(d), extras{})
	})
	t.loop(3, t.seeker)
	for i, style := range []string{"header", "cookie", "plain"} {
		d := t.dice()
		t.loop(0.3, t.newRider(fmt.Sprint("viewer", i), style, []string{filmName, swappedName}).step)
		t.loop(0.1, t.newRider(fmt.Sprint("walker", i), style, slices.Concat(moving[:1], sample(d, moving, 20), sample(d, still, 8))).step)
	}
	t.loop(0.1, func(d dice) {
		op := &Op{Kind: "get", Name: pick(d, pick(d, [][]string{moving, still}))}
		b := t.readerBox(d)
		t.briefly(func() { t.do(op, b, extras{}) })
	})
}

func (t *trial) largePut(name string, d dice) *Op {
	c := t.library.make(name, sizeOf(filmName, d))
	return &Op{Kind: "put", Name: name, Sent: c.id, Large: len(c.data)}
}

// A broadcaster publishes large versions by each way in turn, and erases the one before.
func (t *trial) broadcaster() func(dice) {
	last := map[string]*Op{filmName: t.firstFilm}
	turn := 0
	return func(d dice) {
		turn++
		name := []string{filmName, swappedName}[turn%2]
		if name == swappedName {
			t.do(t.put(name, d), t.writerBox(d), extras{})
		}
		if d.chance(0.15) {
			t.tear(filmName, t.publisherBox(d), d)
		}
		op := t.largePut(name, d)
		b := t.publisherBox(d)
		if turn%3 != 1 {
			op.Chunked = turn%3 == 0
			t.do(op, b, extras{})
		} else if u := t.sendInParts(op, b); u != nil {
			t.complete(op, u)
		}
		if !op.acked() {
			return
		}
		if former := last[name]; former != nil {
			t.library.get(former.Sent).kept.Store(false)
			t.do(&Op{Kind: "release", Name: name, Exact: former.Version}, t.writerBox(d), extras{})
		}
		last[name] = op
	}
}

// A seeker reads a range of a large version that crosses from one part to the next, and often several.
func (t *trial) seeker(d dice) {
	const partBytes = 16 << 20
	boundary := (1 + d.IntN(largestPlain/partBytes)) * partBytes
	length := pick(d, []int{100, 1 << 20, 2 * partBytes})
	op := &Op{Kind: "get", Name: filmName, S3: d.chance(0.3), Range: fmt.Sprintf("bytes=%d-%d", boundary-1-d.IntN(100_000), boundary+length)}
	b := t.readerBox(d)
	t.briefly(func() { t.do(op, b, extras{}) })
}

// deployTiles changes these names, and deploys all the tiles. The command is killed at the limit.
func (t *trial) deployTiles(changed []string, limit time.Duration, d dice) *Op {
	op := &Op{Kind: "tiles", Name: tilesBucket, Files: map[string]int{}}
	for _, name := range changed {
		op.Files[name] = t.library.make(name, sizeOf(name, d)).id
	}
	maps.Copy(t.tiles, op.Files)
	return t.commandWithin(limit, op, t.publisherBox(d), "deploy", t.folderOf(tilesBucket, t.tiles), tilesBucket)
}

// readTilesBack reads every tile that deploys change, and a tenth of the rest. The disks show the floor of all.
func (t *trial) readTilesBack(d dice) {
	moving, still := tileNames()
	each(slices.Concat(moving, sample(d, still, len(still)/10)), 32, func(name string) { t.readBack(name, 0, pick(t.dice(), t.net.Boxes), true) })
}
