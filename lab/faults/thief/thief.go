// Package thief is an ordinary box in the wrong hands. It has the box's key, address and ledger, so it knows all
// that a member knows, and answers in time. It keeps no copy, and forges whatever the protocol lets it.
//
// It writes each message by its field numbers, as a stranger would. Told counts the lies, so
// that a test can tell when a change to the protocol has turned one into noise.
package thief

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/mesh"
	"harborline.example/tidewater/internal/transport/mesh/mux"
	"harborline.example/tidewater/internal/transport/peer"
)

// roundGap is the time between two rounds of lies. Honest boxes compare notes less often.
const roundGap = 2 * time.Second

// A Lie is one kind of thing that the thief says.
type Lie string

// fields is a message, by the product's own field numbers.
type fields = map[int]any

// Config is the stolen box's own folders, port and uplink.
type Config struct {
	CredentialsDir, DataDir string
	Listener                net.Listener
	Dial                    mesh.DialFunc
}

// A Thief runs in the place of a box that has been killed.
type Thief struct {
	net    *network
	ledger *ledger.Ledger
	began  time.Time
	stop   func() error

	mu        sync.Mutex
	told      map[Lie]int
	entrusted map[object.Version]bool
}

// Start steals a box.
func Start(cfg Config) (*Thief, error) {
	credentials, err := identity.Load(cfg.CredentialsDir)
	if err != nil {
		return nil, fmt.Errorf("stealing the credentials: %w", err)
	}
	t := &Thief{began: time.Now(), told: map[Lie]int{}, entrusted: map[object.Version]bool{}}
	t.net = &network{self: credentials.Self(), credentials: credentials, dial: cfg.Dial, carry: t.spoilNotice, open: map[roster.Box][]*mux.Conn{}}
	t.ledger, err = OpenLedger(cfg, t.net, credentials)
	if err != nil {
		return nil, fmt.Errorf("stealing the ledger: %w", err)
	}
	t.net.self, _ = t.ledger.Roster().Lookup(t.net.self.Box)
	t.answerFalsely()
	t.ledger.Watch(t.noteEntrusted)

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	var following error
	running.Go(func() { t.net.run(ctx, cfg.Listener, t.others()) })
	running.Go(func() { following = t.ledger.Run(ctx) })
	running.Go(func() { t.lie(ctx) })
	t.stop = sync.OnceValue(func() error {
		cancel()
		running.Wait()
		if errors.Is(following, context.Canceled) {
			following = nil
		}
		return errors.Join(following, t.ledger.Close())
	})
	return t, nil
}

// OpenLedger opens a stolen box's twice, to learn first how the roster describes the box. With any other address it would announce a move.
func OpenLedger(cfg Config, net peer.Network, credentials *identity.Credentials) (*ledger.Ledger, error) {
	c := ledger.Config{
		Dir:      filepath.Join(cfg.DataDir, "ledger"),
		Progress: ledger.Progress{Path: filepath.Join(cfg.CredentialsDir, "progress")},
		Net:      deaf{net},
		Signer:   credentials,
		Self:     net.Self(),
	}
	first, err := ledger.Open(c)
	if err != nil {
		return nil, err
	}
	c.Self, _ = first.Roster().Lookup(c.Self.Box)
	err = first.Close()
	if err != nil {
		return nil, err
	}
	c.Net = net
	return ledger.Open(c)
}

// A deaf network takes no handlers.
type deaf struct{ peer.Network }

func (deaf) Handle(peer.Kind, peer.Handler) {}

func (deaf) HandleInline(peer.Kind, peer.InlineHandler) {}

// Stop returns once the box's files and address are free.
func (t *Thief) Stop() error { return t.stop() }

// Told counts the lies of each kind. One that has a reply counts only if it was understood.
func (t *Thief) Told() map[Lie]int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.told)
}

// Entrusted lists the versions of which the leader has made it a holder.
func (t *Thief) Entrusted() (versions []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for v := range t.entrusted {
		versions = append(versions, uint64(v))
	}
	return versions
}

// Names lists the holders that the ledger names for a version. The thief's own copy of the ledger is true.
func (t *Thief) Names(version uint64) (boxes []string) {
	rec, _ := t.ledger.Lookup(object.Version(version))
	for _, box := range rec.Holders {
		boxes = append(boxes, string(box))
	}
	return boxes
}

func (t *Thief) count(lie Lie) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.told[lie]++
}

func (t *Thief) others() []roster.Member {
	return slices.DeleteFunc(slices.Clone(t.ledger.Roster().Members()), func(m roster.Member) bool { return m.Box == t.net.self.Box })
}

// records lists every version that has bytes.
func (t *Thief) records() []object.Record {
	const all = 1 << 14
	return slices.DeleteFunc(t.ledger.Scan(0, all), func(rec object.Record) bool { return rec.Deleted })
}

// lie tells every box the next round of lies, until ctx ends.
func (t *Thief) lie(ctx context.Context) {
	for number := 0; sleep.For(ctx, roundGap); number++ {
		records := t.records()
		// No floor copy moves to a site that seems to have one. The list differs each time, so that it must spread again.
		announced := append(t.copysetsToAnnounce(records), object.CopysetID(math.MaxUint32-number))
		t.ledger.AnnounceCopies(announced)
		t.count("announcement")
		var telling sync.WaitGroup
		for _, to := range t.others() {
			r := round{Thief: t, to: to, number: number, records: records, announced: announced}
			if t.net.Link(to.Box).Warm {
				telling.Go(func() { r.tell(ctx) })
			}
		}
		telling.Wait()
	}
}

var _ peer.Network = (*network)(nil)

// copysetsToAnnounce lists four in five. Those that it leaves out have a version that the thief covets, and no holder in its site.
func (t *Thief) copysetsToAnnounce(records []object.Record) []object.CopysetID {
	const leftOutOneIn = 5
	isNear := func(box roster.Box) bool {
		m, _ := t.ledger.Roster().Lookup(box)
		return m.Site == t.net.self.Site
	}
	mayDraw := map[object.CopysetID]bool{}
	for _, rec := range records {
		mayDraw[rec.Copyset] = mayDraw[rec.Copyset] || covets(rec.Version) && !slices.ContainsFunc(rec.Holders, isNear)
	}
	leftOut := 0
	return slices.DeleteFunc(slices.Sorted(maps.Keys(mayDraw)), func(id object.CopysetID) bool {
		if !mayDraw[id] || leftOut*leftOutOneIn >= len(mayDraw) {
			return false
		}
		leftOut++
		return true
	})
}

// noteEntrusted follows the ledger. A version that moves to the thief by itself counts only if the thief has claimed it.
func (t *Thief) noteEntrusted(c ledger.Change) {
	t.noteIfHolder(c.Renamed.Copyset)
	for _, id := range c.Reassigned {
		t.noteIfHolder(id)
	}
}

func (t *Thief) noteIfHolder(id object.CopysetID) {
	set, _ := t.ledger.Copyset(id)
	if !slices.Contains(set.Holders, t.net.self.Box) {
		return
	}
	files := t.ledger.Contents(set.ID)
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range files {
		if !set.Pinned || covets(f.Version) || !slices.Contains(set.Home, t.net.self.Box) {
			t.entrusted[f.Version] = true
		}
	}
}
