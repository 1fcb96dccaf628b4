package trashmodel

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
)

var (
	first = flag.Uint64("first", 0, "the first seed")
	seeds = flag.Uint64("seeds", 8, "how many seeds to play")
)

const (
	stepsPerSeed = 50
	// fewInodes are used up by small files long before the bytes are.
	fewInodes = 80
)

func TestTheTrashAndTheKeptCopiesFollowTheModel(t *testing.T) {
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			synctest.Test(t, func(t *testing.T) { play(t, seed, dir) })
		})
	}
}

func play(t *testing.T, seed uint64, dir string) {
	ordinary := []int{0, trustedBoxes}[seed%2]
	inodes := []int64{store.AnyFiles, fewInodes}[seed/2%2]
	n := startNetwork(t, seed, dir, ordinary, inodes)
	defer n.end()
	m := &model{network: n, files: map[object.UploadID]*file{}, was: map[*box]holdings{}, mostBytes: map[*box]int64{}}
	p := &player{model: m, random: rand.New(rand.NewPCG(seed, 1))}
	deleted := 0
	for range stepsPerSeed {
		p.step()
		deleted += m.judge()
	}
	t.Logf("%d files were saved, and %d deleted from a trash", len(m.files), deleted)
}
