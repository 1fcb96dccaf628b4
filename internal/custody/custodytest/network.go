// Package custodytest runs the real store, publisher and repairer of many boxes in memory, under
// testing/synctest. It checks the floor on the disks themselves before every delete.
package custodytest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/census"
	"harborline.example/tidewater/internal/custody/keep"
	"harborline.example/tidewater/internal/custody/publish"
	"harborline.example/tidewater/internal/custody/repair"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

const (
	followInterval = 200 * time.Millisecond
	// catchUpDelay is how long a box that has just started has only the catalogue on its disk.
	catchUpDelay = 3 * time.Second
)

// A Network is boxes named "s0-0", "s0-1", "s1-0" and so on, all of them trusted.
type Network struct {
	*peertest.World
	Log     *Log
	t       *testing.T
	running sync.WaitGroup

	mu        sync.Mutex
	boxes     map[roster.Box]*Box
	contents  map[object.Name][]byte
	random    *rand.ChaCha8
	step      func(box roster.Box, op, path string)
	blind     []roster.Box
	isolated  []roster.Box
	paused    map[roster.Box]bool
	downlinks map[roster.Box]*Link
	uplinks   map[roster.Box]*Link
	// keptStewards is set by KeepStewards.
	keptStewards []roster.Box
}

// A Box is one run of a box.
type Box struct {
	Net           *peertest.Box
	Disk          *storetest.Disk
	Budget        *store.Budget
	Floor         *store.Floor
	Repairer      *repair.Repairer
	Publisher     *publish.Publisher
	TrustedHolder *keep.TrustedHolder
	Census        *census.Census
	Shelf         *keep.Shelf
	view          *view
	demand        *demandCopy
}

// A Backup is a box's whole disk: its files, and how far its catalogue had come.
type Backup struct {
	disk     *storetest.Disk
	position object.Version
	demand   *demandCopy
	log      *Log // if it is not the network's
}

// Start runs sites of so many boxes, each with a disk of diskBytes, until the test ends.
func Start(t *testing.T, seed uint64, sites, boxes int, diskBytes int64) *Network {
	var members []roster.Member
	for i := range sites * boxes {
		site := roster.Site(fmt.Sprintf("s%d", i/boxes))
		members = append(members, roster.Member{Box: roster.Box(fmt.Sprintf("%s-%d", site, i%boxes)), Site: site, Trusted: true, DiskBytes: diskBytes})
	}
	return StartMembers(t, seed, members)
}

// StartMembers is Start for boxes that are not all alike.
func StartMembers(t *testing.T, seed uint64, members []roster.Member) *Network {
	log := &Log{
		members:      roster.New(members),
		newest:       map[object.Name]object.Version{},
		announced:    map[roster.Box][]object.CopysetID{},
		custody:      map[object.Version]object.CustodyChange{},
		smallestDisk: slices.MinFunc(members, func(a, b roster.Member) int { return cmp.Compare(a.DiskBytes, b.DiskBytes) }).DiskBytes,
	}
	n := &Network{
		World: peertest.New(seed), Log: log, t: t, paused: map[roster.Box]bool{},
		downlinks: map[roster.Box]*Link{}, uplinks: map[roster.Box]*Link{},
		boxes: map[roster.Box]*Box{}, contents: map[object.Name][]byte{}, random: rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}),
	}
	n.SetJitter(10 * time.Millisecond)
	for _, m := range members {
		n.start(m, Backup{disk: storetest.New(m.DiskBytes)})
	}
	t.Cleanup(func() {
		n.Close()
		n.running.Wait()
		time.Sleep(time.Hour) // for messages still in flight
	})
	time.Sleep(catchUpDelay + followInterval)
	return n
}

func (n *Network) start(m roster.Member, from Backup) {
	b := &Box{Net: n.Add(m), Disk: from.disk, view: &view{log: cmp.Or(from.log, n.Log), network: n, tables: newTables()}}
	b.view.net = b.Net
	b.view.advance(from.position)
	b.Disk.Before(nil)
	var err error
	disk := audited{Disk: b.Disk.Mount(), network: n, box: m.Box}
	budget := store.NewBudget(m.DiskBytes)
	b.Floor, err = store.OpenFloor(disk, budget)
	if err != nil {
		n.t.Fatal(err)
	}
	b.Disk.Before(func(op, path string) { n.stepping(m.Box, op, path) })
	cfg := repair.Config{
		Net: throttledFiller{Network: b.Net, network: n}, Ledger: b.view, Floor: b.Floor, Pull: n.throttled(m.Box, b.pull),
		Demote: func(object.Record, func(int) ([]byte, error)) { n.stepping(m.Box, "counted", "") },
	}
	if from.demand != nil {
		b.demand = from.demand
		cfg.DemandCopies = from.demand
	}
	b.wireTrustedHolder(&cfg, disk, budget)
	b.Repairer = repair.New(cfg)
	b.Publisher = publish.New(publish.Config{Net: b.Net, Ledger: b.view, Distrusts: b.TrustedHolder.Distrusts})
	publish.Receive(b.Net, b.Floor, b.view)
	b.Net.Handle(peer.KindAskChunks, n.overUplink(m.Box, b.serve))
	n.mu.Lock()
	n.boxes[m.Box] = b
	n.mu.Unlock()
	ctx := b.Net.Context()
	n.running.Go(func() { _ = b.Repairer.Run(ctx) })
	n.running.Go(func() { _ = b.TrustedHolder.Run(ctx) })
	n.running.Go(func() {
		for wait := catchUpDelay; ; wait = followInterval {
			select {
			case <-ctx.Done():
				return
			case <-time.After(wait):
				if !n.isBlind(m.Box) {
					b.view.advance(everything)
				}
			}
		}
	})
}

type chunkRequest struct {
	Record object.Record
	Index  int
}

// pull and serve stand in for the read path.
func (b *Box) pull(ctx context.Context, rec object.Record, from []roster.Box, _ bool, w io.Writer) error {
	for index := 0; index < rec.Chunks(); {
		if len(from) == 0 {
			return errors.New("no copy could be reached")
		}
		request, _ := cbor.Marshal(chunkRequest{rec, index})
		call, stop := peer.WhileAlive(ctx, b.Net, from[0])
		reply, err := b.Net.Call(call, from[0], peer.Message{Kind: peer.KindAskChunks, Class: peer.Background, Body: request})
		stop()
		if err != nil {
			from = from[1:]
			continue
		}
		if _, err := w.Write(reply.Body); err != nil {
			return err
		}
		index++
	}
	return nil
}

func (b *Box) serve(_ context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
	var request chunkRequest
	if err := cbor.Unmarshal(m.Body, &request); err != nil {
		return nil, err
	}
	if b.demand != nil && b.demand.Whole(request.Record) {
		span := request.Record.ChunkSpan(request.Index)
		return b.demand.content[span.Offset:span.End()], nil
	}
	if b.Shelf.Has(request.Record) {
		return b.Shelf.Chunk(request.Record, request.Index)
	}
	return b.Floor.Chunk(request.Record, request.Index)
}

// Box returns the latest run of a box.
func (n *Network) Box(name roster.Box) *Box {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.boxes[name]
}

// Names lists the boxes, but for those given.
func (n *Network) Names(except ...roster.Box) (names []roster.Box) {
	for _, m := range n.Roster().Members() {
		if !slices.Contains(except, m.Box) {
			names = append(names, m.Box)
		}
	}
	return names
}

// Crash cuts a box's power.
func (n *Network) Crash(name roster.Box) {
	n.Box(name).Disk.LosePower(false)
	n.Kill(name)
}

// Restart starts a box again on the disk that it has. If it is running, its process is killed first.
func (n *Network) Restart(name roster.Box) { n.Resize(name, n.Box(name).Net.Self().DiskBytes) }

// Resize is Restart with another budget.
func (n *Network) Resize(name roster.Box, diskBytes int64) {
	n.Box(name).Disk.Unmount()
	n.Kill(name)
	b := n.Box(name)
	self := b.Net.Self()
	if self.DiskBytes != diskBytes {
		n.editMember(name, func(m *roster.Member) { m.DiskBytes = diskBytes })
	}
	self.DiskBytes = diskBytes
	n.start(self, Backup{disk: b.Disk, position: b.view.Position(), log: b.view.log})
}

// Back copies a box's disk aside.
func (n *Network) Back(name roster.Box) Backup {
	b := n.Box(name)
	return Backup{disk: b.Disk.Clone(), position: b.view.Position(), log: b.view.log}
}

// WithSnapshot has the same files, and a catalogue that is up to date without the box having seen the entries between.
func (b Backup) WithSnapshot() Backup {
	b.position = everything
	return b
}

// Restore starts a box again on an old disk.
func (n *Network) Restore(name roster.Box, old Backup) {
	n.Crash(name)
	n.start(n.Box(name).Net.Self(), Backup{disk: old.disk.Clone(), position: old.position, log: old.log})
}

// Wipe starts a box again with no files and no catalogue.
func (n *Network) Wipe(name roster.Box) {
	n.Restore(name, Backup{disk: storetest.New(n.Box(name).Net.Self().DiskBytes)})
}

// LoseLedger starts a box again with its files, and no catalogue.
func (n *Network) LoseLedger(name roster.Box) {
	n.Restore(name, Backup{disk: n.Box(name).Disk})
}

// Blind keeps these boxes, and no others, from hearing anything more of the ledger, even if they restart.
func (n *Network) Blind(boxes ...roster.Box) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.blind = boxes
}

func (n *Network) isBlind(name roster.Box) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Contains(n.blind, name)
}

// BeforeStep sets a hook that is called ahead of each change to any disk, and with
// the op "counted" when a box has its three witnesses and still has its copy. It may block, or crash the box.
func (n *Network) BeforeStep(hook func(box roster.Box, op, path string)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.step = hook
}

func (n *Network) stepping(box roster.Box, op, path string) {
	n.mu.Lock()
	step := n.step
	n.mu.Unlock()
	if step != nil {
		step(box, op, path)
	}
}

// Upload makes up a new object.
func (n *Network) Upload(size int) api.Upload {
	n.mu.Lock()
	defer n.mu.Unlock()
	name := object.Name(fmt.Sprintf("test/%d", len(n.contents)))
	content := make([]byte, size)
	_, _ = n.random.Read(content) // can't fail
	n.contents[name] = content
	return api.Upload{Name: name, Size: int64(size), Body: bytes.NewReader(content)}
}

// Try publishes through a box. If that is acknowledged, the floor must be whole at once.
func (n *Network) Try(through roster.Box, u api.Upload) (object.Record, error) {
	n.t.Helper()
	b := n.Box(through)
	rec, err := b.Publisher.Publish(b.Net.Context(), u)
	if err == nil {
		n.ExpectFloor(rec)
	}
	return rec, err
}

// Publish makes count new objects, and gives every box time to hear of them.
func (n *Network) Publish(count, size int) []object.Record {
	n.t.Helper()
	records := make([]object.Record, count)
	for i := range records {
		var err error
		records[i], err = n.Try(n.Names()[0], n.Upload(size))
		if err != nil {
			n.t.Fatalf("publish: %v", err)
		}
	}
	time.Sleep(2 * followInterval)
	return records
}

// Drain marks a box as leaving, and waits until it is empty.
func (n *Network) Drain(ctx context.Context, name roster.Box) error {
	n.editMember(name, func(m *roster.Member) { m.Draining = true })
	return n.Box(name).Repairer.Drain(ctx)
}

func (n *Network) editMember(name roster.Box, edit func(*roster.Member)) {
	n.Log.Edit(func(members []roster.Member) []roster.Member {
		edit(&members[slices.IndexFunc(members, func(m roster.Member) bool { return m.Box == name })])
		return members
	})
}
