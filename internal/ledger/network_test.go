package ledger_test

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A signer stands in for the trusted boxes' key, at a fraction of the cost.
type signer struct{ trusted bool }

func mac(message []byte) []byte {
	h := hmac.New(sha256.New, []byte("known to the trusted"))
	h.Write(message)
	return h.Sum(nil)
}

func (n signer) Sign(message []byte) ([]byte, error) {
	if !n.trusted {
		return nil, errors.New("not trusted")
	}
	return mac(message), nil
}

func (signer) Verify(message, signature []byte) bool { return hmac.Equal(mac(message), signature) }

// A network is ledgers on real files, joined by a simulated network.
type network struct {
	testing.TB
	*peertest.World
	dir     string
	members map[roster.Box]roster.Member
	all     []roster.Box
	// machines has the clocks of those boxes whose clocks a test sets.
	machines  sync.Map
	remembers bool
	isNeeded  func(object.Name) bool
	// noteDirs has the folder in memory of each box that has one.
	noteDirs sync.Map
	// cramped has the boxes whose file systems are full.
	cramped sync.Map
	// lagging has the boxes whose work waits for a processor, which in simulated time none does.
	lagging sync.Map
	// onTrial has the boxes that may go back to their former program.
	onTrial sync.Map
	// recovered has the boxes whose next start is the one that follows a forced recovery.
	recovered sync.Map

	mu      sync.Mutex
	running map[roster.Box]*run
	// history is every record that any box has ever applied, to catch a fork anywhere. Benchmarks do without.
	history map[object.Version]object.Record
}

type run struct {
	*ledger.Ledger
	net     *peertest.Box
	stopped chan struct{}
}

// A shape is a network's size. Every box is trusted, unless trusted says otherwise.
// One that has too few trusted boxes to form is founded as it was before Format4, and then upgraded.
type shape struct {
	sites, boxes int
	trusted      func(site, box int) bool
	seed         uint64
	diskBytes    int64
	// remembers gives each box a record of its progress, which outlasts its disk.
	remembers bool
	// oneBoot has boxes restart without a reboot, unless a test says so. Otherwise each restart is one.
	oneBoot bool
	// forming founds it as a new network all the same, so that it has one voter and takes only enrolments.
	forming bool
	// isNeeded, if set, lets boxes defer the pushes that have no such name.
	isNeeded func(object.Name) bool
}

// simulate runs a scenario on a network that has settled, in simulated time.
func simulate(t *testing.T, s shape, scenario func(*network)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { play(t, s, scenario) })
}

func play(t testing.TB, s shape, scenario func(*network)) {
	n := &network{
		TB: t, World: peertest.New(s.seed), dir: t.TempDir(), members: map[roster.Box]roster.Member{},
		running: map[roster.Box]*run{}, history: map[object.Version]object.Record{},
	}
	defer func() { n.kill(n.alive()...) }()
	n.remembers = s.remembers
	n.isNeeded = s.isNeeded
	var trusted []roster.Member
	for site := range s.sites {
		for i := range s.boxes {
			m := roster.Member{Box: roster.Box(fmt.Sprintf("s%d-%d", site, i)), Site: roster.Site(fmt.Sprint("s", site))}
			m.DiskBytes = s.diskBytes
			m.Trusted = s.trusted == nil || s.trusted(site, i)
			if m.Trusted {
				trusted = append(trusted, m)
			}
			if s.oneBoot {
				n.clearNotes(m.Box)
			}
			n.members[m.Box] = m
			n.all = append(n.all, m.Box)
		}
	}
	if !voting.CanForm(trusted) && !s.forming {
		n.foundBeforeFormat4(n.all[0])
	}
	n.launch(n.all[0], true)
	n.start(n.all[1:]...)
	n.within(20*time.Second, "every box is ready", func() bool {
		return n.each(n.all, func(l *run) bool {
			return l.Ready() && len(l.Roster().Members()) == len(n.all) && l.Format() == catalog.NewestFormat
		})
	})
	if s.forming {
		n.settle(1)
	} else {
		n.settle(min(len(trusted), voting.MaxVoters))
	}
	scenario(n)
}

// foundBeforeFormat4 leaves a box the ledger that an earlier build would have founded: a new one's, less what begins the format.
func (n *network) foundBeforeFormat4(box roster.Box) {
	open := func(dir string) *replica.Replica {
		r, err := replica.Open(dir, replica.Progress{}, signer{true}, slog.New(slog.DiscardHandler))
		n.require(err)
		return r
	}
	founded := open(n.TempDir())
	defer founded.Close()
	earlier := open(n.config(box).Dir)
	defer earlier.Close()
	n.require(voting.Found(n.config(box).Dir, founded, n.members[box], 0))
	run, err := founded.Since(0, 1<<20)
	n.require(err)
	for i, e := range run.Entries {
		c, err := wire.DecodeOwn[catalog.Command](e.Command)
		n.require(err)
		c.Format = 0
		run.Entries[i].Command = wire.Encode(c)
	}
	n.require(earlier.Commit(run.Entries))
}

func (n *network) require(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

// clearNotes gives a box that is stopped an empty folder for its notes, as a reboot would.
func (n *network) clearNotes(box roster.Box) { n.noteDirs.Store(box, n.TempDir()) }

// recoverOn forces a recovery on a box that is stopped.
func (n *network) recoverOn(box roster.Box) {
	n.Helper()
	err := ledger.Recover(n.config(box), ledger.Recovery{})
	n.require(err)
	n.recovered.Store(box, true)
}

func (n *network) config(box roster.Box) ledger.Config {
	self := n.members[box]
	c := ledger.Config{Dir: filepath.Join(n.dir, string(box)), Signer: signer{self.Trusted}, Self: self}
	c.Cramped = func() bool {
		_, cramped := n.cramped.Load(box)
		return cramped
	}
	c.MayGoBack = func() bool {
		_, may := n.onTrial.Load(box)
		return may
	}
	c.Lag = func() time.Duration {
		if _, lags := n.lagging.Load(box); lags {
			return time.Second
		}
		return 0
	}
	for _, seed := range n.all[:min(3, len(n.all))] {
		c.Seeds = append(c.Seeds, n.members[seed])
	}
	if m, has := n.machines.Load(box); has {
		c.Wall = m.(*machine).wall
		c.BootDate.Uptime = m.(*machine).uptime
		if m.(*machine).keepsDate {
			c.BootDate.Path = c.Dir + ".date"
			c.BootDate.Boot = m.(*machine).booted.String()
		}
	}
	if dir, has := n.noteDirs.Load(box); has {
		c.NoteDir = dir.(string)
	}
	if n.remembers {
		c.Progress = ledger.Progress{Path: c.Dir + ".progress", Boot: "the only one"}
	}
	if os.Getenv("LEDGER_LOG") != "" {
		c.Log = slog.New(slog.NewTextHandler(n.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("at", box)
	}
	return c
}

func (n *network) launch(box roster.Box, found bool) {
	r := &run{net: n.Add(n.members[box]), stopped: make(chan struct{})}
	c := n.config(box)
	c.Net = r.net
	c.Found = found
	_, c.Recovered = n.recovered.LoadAndDelete(box)
	var err error
	r.Ledger, err = ledger.Open(c)
	if err != nil {
		n.Fatal(err)
	}
	r.DeferUnless(n.isNeeded)
	r.Watch(func(c ledger.Change) {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.history == nil {
			return
		}
		if was, ok := n.history[c.Record.Version]; ok && (was.Upload != c.Record.Upload || was.Name != c.Record.Name) {
			n.Errorf("the ledger forked: %s has %+v where another had %+v", box, c.Record, was)
		}
		n.history[c.Record.Version] = c.Record
	})
	go func() {
		defer close(r.stopped)
		if err := r.Run(r.net.Context()); err != nil {
			n.Error(err)
		}
	}()
	n.mu.Lock()
	defer n.mu.Unlock()
	n.running[box] = r
}

func (n *network) start(boxes ...roster.Box) {
	for _, box := range boxes {
		n.launch(box, false)
	}
}

// kill is SIGKILL: a ledger does nothing on its way out.
func (n *network) kill(boxes ...roster.Box) {
	for _, box := range boxes {
		n.Kill(box)
	}
	for _, box := range boxes {
		r := n.at(box)
		<-r.stopped
		n.mu.Lock()
		delete(n.running, box)
		n.mu.Unlock()
		if err := r.Close(); err != nil {
			n.Error(err)
		}
	}
}

func (n *network) at(box roster.Box) *run {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.running[box]
}

func (n *network) alive() []roster.Box {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Sorted(maps.Keys(n.running))
}

func without(boxes []roster.Box, but ...roster.Box) []roster.Box {
	return slices.DeleteFunc(slices.Clone(boxes), func(b roster.Box) bool { return slices.Contains(but, b) })
}

func (n *network) each(boxes []roster.Box, holds func(*run) bool) bool {
	return !slices.ContainsFunc(boxes, func(b roster.Box) bool { return !holds(n.at(b)) })
}

// status is that of the box that is furthest on.
func (n *network) status() (best ledger.Status) {
	for _, box := range n.alive() {
		if s := n.at(box).Status(); s.Position > best.Position {
			best = s
		}
	}
	return best
}

// within waits for something, and returns how long it took. The time is simulated, so a busy machine can't fail it.
func (n *network) within(limit time.Duration, what string, holds func() bool) time.Duration {
	n.Helper()
	began := time.Now()
	for !holds() {
		if time.Since(began) > limit {
			for _, box := range n.alive() {
				n.Logf("%s: %+v", box, n.at(box).Status())
			}
			n.Fatalf("not within %v: %s", limit, what)
		}
		time.Sleep(10 * time.Millisecond)
	}
	return time.Since(began)
}

// settle waits until so many live boxes vote, and that has stopped changing.
func (n *network) settle(voters int) time.Duration {
	n.Helper()
	const calm = 3 * time.Second
	var last []roster.Box
	since := time.Now()
	return n.within(30*time.Second+calm, "the voters settle", func() bool {
		s := n.status()
		allVote := len(without(s.Voters, n.alive()...)) == 0 && n.each(s.Voters, func(r *run) bool { return r.Status().WaitingFor == "" })
		if !allVote || !s.Fresh || len(s.Voters) != voters || len(s.Learners) > 0 || !slices.Equal(last, s.Voters) {
			last = s.Voters
			since = time.Now()
		}
		return time.Since(since) >= calm
	}) - calm
}

func draft(name object.Name) object.Record {
	return object.Record{Name: name, Size: 1000, Upload: object.UploadID(catalog.NewRequestID())}
}

func (r *run) publish(name object.Name, c object.Condition) (object.Record, error) {
	return r.Commit(r.net.Context(), draft(name), c, r.Ticket(time.Minute))
}

func (n *network) publish(box roster.Box, name object.Name) object.Record {
	n.Helper()
	r, err := n.at(box).publish(name, object.Condition{})
	if err != nil {
		n.Fatalf("publishing %s at %s: %v", name, box, err)
	}
	return r
}

// seen waits until boxes have a record, and returns how long that took.
func (n *network) seen(limit time.Duration, want object.Record, boxes []roster.Box) time.Duration {
	n.Helper()
	return n.within(limit, fmt.Sprintf("%v see version %d", boxes, want.Version), func() bool {
		return n.each(boxes, func(r *run) bool {
			got, ok := r.Lookup(want.Version)
			return ok && got.Upload == want.Upload
		})
	})
}

func (n *network) fresh(boxes []roster.Box) bool {
	return n.each(boxes, func(r *run) bool { return r.Fresh(context.Background()) })
}

func (n *network) backUp(box roster.Box) {
	synctest.Wait()
	dir := n.config(box).Dir
	if err := errors.Join(os.RemoveAll(dir+".old"), os.CopyFS(dir+".old", os.DirFS(dir))); err != nil {
		n.Fatal(err)
	}
}

func (n *network) wipe(box roster.Box) {
	if err := os.RemoveAll(n.config(box).Dir); err != nil {
		n.Fatal(err)
	}
}

func (n *network) restore(box roster.Box) {
	n.wipe(box)
	if dir := n.config(box).Dir; os.CopyFS(dir, os.DirFS(dir+".old")) != nil {
		n.Fatalf("%s has no backup", box)
	}
}

func reason(err error) object.Reason {
	if err == nil {
		return 0
	}
	return object.AsRefusal(err).Reason
}

func (signer) SignAsBox(message []byte) []byte {
	sum := sha256.Sum256(message)
	return sum[:]
}

func (n signer) VerifyBox(_ roster.Member, message, signature []byte) bool {
	return bytes.Equal(n.SignAsBox(message), signature)
}
