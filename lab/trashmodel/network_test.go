package trashmodel

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/box/core"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

const (
	trustedBoxes = 3
	diskBytes    = 1_000_000
	// patience covers the longest pause between two tries at a kept copy.
	patience = 12 * time.Minute
)

// A network has three trusted boxes, and perhaps as many ordinary ones, each in a site of its own.
type network struct {
	t     *testing.T
	world *peertest.World
	boxes []*box
	// inodes is how many files of versions each trusted box's file system takes.
	inodes int64
}

type box struct {
	roster.Member
	dir  string
	disk *storetest.Disk

	// These are of its latest run.
	*core.Copies
	ledger *ledger.Ledger
	budget *store.Budget
	parts  sync.WaitGroup

	mu sync.Mutex
	// renamed and removed have the paths that have been, since the last judgement.
	renamed, removed []string
	// freeAtRemoval has the bytes that were free as each of the latter went.
	freeAtRemoval map[string]int64
}

func startNetwork(t *testing.T, seed uint64, dir string, ordinary int, inodes int64) *network {
	n := &network{t: t, world: peertest.New(seed), inodes: inodes}
	for i := range trustedBoxes + ordinary {
		name := fmt.Sprint("s", i)
		m := roster.Member{Box: roster.Box(name + "-0"), Site: roster.Site(name), Trusted: i < trustedBoxes, DiskBytes: diskBytes}
		b := &box{Member: m, freeAtRemoval: map[string]int64{}, dir: filepath.Join(dir, name), disk: storetest.New(2 * diskBytes)}
		b.disk.Before(b.noteChange)
		n.boxes = append(n.boxes, b)
	}
	for _, b := range n.boxes {
		n.start(b, diskBytes)
	}
	n.awaitVoters()
	return n
}

func (n *network) trusted() []*box { return n.boxes[:trustedBoxes] }

func (n *network) end() {
	for _, b := range n.boxes {
		n.stop(b)
	}
	time.Sleep(time.Hour) // for messages in flight, and timers
}

func (n *network) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

func (b *box) noteChange(op, path string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch op {
	case "rename":
		b.renamed = append(b.renamed, path)
	case "remove":
		b.removed = append(b.removed, path)
		usage := b.budget.Usage()
		b.freeAtRemoval[path] = usage.Limit - usage.Floor - usage.Kept
	}
}

// start runs a box, with a limit that may be mistyped.
func (n *network) start(b *box, limit int64) {
	var seeds []roster.Member
	for _, other := range n.trusted() {
		seeds = append(seeds, other.Member)
	}
	net := n.world.Add(b.Member)
	log := slog.New(slog.DiscardHandler)
	n.must(os.MkdirAll(b.dir, 0o700))
	l, err := ledger.Open(ledger.Config{
		Dir: filepath.Join(b.dir, "ledger"), NoteDir: b.dir, Progress: ledger.Progress{Path: filepath.Join(b.dir, "progress"), Boot: "1"},
		Net: net, Signer: signer{}, Found: b == n.boxes[0] && b.ledger == nil, Self: b.Member, Seeds: seeds, Log: log,
	})
	n.must(err)
	b.ledger = l
	b.budget = store.NewBudget(limit)
	parts := []func(context.Context) error{l.Run}
	disk := countedDisk{Disk: b.disk.Mount(), medium: b.disk, inodes: n.inodes}
	cfg := core.Config{Net: net, Ledger: l, Disk: disk, Budget: b.budget, IdleAfter: time.Hour, Log: log}
	b.Copies, err = core.Assemble(cfg, func(_ string, part func(context.Context) error) { parts = append(parts, part) })
	n.must(err)
	for _, part := range parts {
		b.parts.Go(func() { _ = part(net.Context()) })
	}
}

// A countedDisk has so many inodes for the files of versions.
type countedDisk struct {
	store.Disk
	medium *storetest.Disk
	inodes int64
}

func (d countedDisk) FileRoom() (store.FileRoom, error) {
	isOther := func(path string) bool {
		return !slices.Contains([]string{"floor", "kept", "released"}, filepath.Dir(path))
	}
	files := slices.DeleteFunc(d.medium.Paths(), isOther)
	return store.FileRoom{FreeInodes: d.inodes - int64(len(files)), PerFolder: store.AnyFiles}, nil
}

// stop cuts a box's power. Its folders keep their changes, as a journal's do.
func (n *network) stop(b *box) {
	b.disk.LosePower(true)
	n.world.Kill(b.Box)
	b.parts.Wait()
	n.must(b.ledger.Close())
}

func (n *network) awaitVoters() {
	n.await(func() error {
		for _, b := range n.boxes {
			status := b.ledger.Status()
			if !status.Fresh || status.WaitingFor != "" || len(status.Voters) != trustedBoxes || len(b.ledger.Roster().Members()) != len(n.boxes) {
				return fmt.Errorf("the ledger has not settled: %s has %+v", b.Box, status)
			}
		}
		return nil
	})
}

func (n *network) await(complaint func() error) {
	n.t.Helper()
	for began := time.Now(); complaint() != nil; time.Sleep(time.Second) {
		if time.Since(began) > patience {
			n.t.Fatal(complaint())
		}
	}
}

// A signer stands in for the keys. No box here is hostile.
type signer struct{}

func (s signer) Sign(message []byte) ([]byte, error) { return s.SignAsBox(message), nil }

func (s signer) Verify(message, signature []byte) bool {
	return bytes.Equal(s.SignAsBox(message), signature)
}

func (signer) SignAsBox(message []byte) []byte {
	sum := sha256.Sum256(message)
	return sum[:]
}

func (s signer) VerifyBox(_ roster.Member, message, signature []byte) bool {
	return s.Verify(message, signature)
}
