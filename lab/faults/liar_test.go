//go:build faults

package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/mesh"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/faults/thief"
	"harborline.example/tidewater/lab/harness"
)

// fields is a message, by the product's own field numbers.
type fields = map[int]any

// holds is what a box says of a copy that it vouches for.
const holds = 3

// A liar has a stolen ordinary box's key and address. It keeps no copy, and says that it has them all.
type liar struct {
	*mesh.Mesh
	tr          *trial
	box         *harness.Box
	credentials *identity.Credentials
	// adopted has the versions that it was asked to hold, and said that it had copied.
	adopted sync.Map
	// understood counts the lies that a box answered, which shows that they are still well formed.
	understood atomic.Int64
}

func flagOf(b *harness.Box, name string) string { return b.Argv[slices.Index(b.Argv, name)+1] }

// takeUplink gives the peer port of a box that has been killed, and its way to the others.
func (tr *trial) takeUplink(b *harness.Box) (listener net.Listener, dial mesh.DialFunc) {
	harness.Must(tr.t, b.OnMachine(func() (err error) {
		listener, err = mesh.Listen(tr.t.Context(), flagOf(b, "--peer-listen"))
		return err
	}))
	proxy := "" // packet links have none
	if slices.Contains(b.Argv, "--proxy") {
		proxy = flagOf(b, "--proxy")
	}
	dialHere, err := mesh.Dialer(proxy)
	harness.Must(tr.t, err)
	return listener, func(ctx context.Context, addr string) (conn net.Conn, err error) {
		err = b.OnMachine(func() (err error) {
			conn, err = dialHere(ctx, addr)
			return err
		})
		return conn, err
	}
}

// steal kills a box, and runs a liar in its place until stop is called.
func (tr *trial) steal(b *harness.Box, objects []saved) (l *liar, stop func()) {
	tr.kill(b)
	credentials, err := identity.Load(flagOf(b, "--credentials"))
	harness.Must(tr.t, err)
	listener, dial := tr.takeUplink(b)
	var others []roster.Member
	for _, other := range without(tr.Boxes, b) {
		others = append(others, roster.Member{Box: roster.Box(other.Name), Site: roster.Site(other.Site), Addr: flagOf(other, "--advertise")})
	}
	nobody := roster.New(nil) // so that it takes every box's key as it comes
	l = &liar{tr: tr, box: b, credentials: credentials}
	l.Mesh = mesh.New(mesh.Config{
		Credentials: credentials,
		Self:        credentials.Self(),
		Listener:    listener,
		Dial:        dial,
		Roster:      func() *roster.Roster { return nobody },
		Seeds:       others,
		Revoked:     func(roster.Box) bool { return false },
		Log:         slog.New(slog.DiscardHandler),
	})
	own := l.followLedger(b)
	l.answerFalsely()

	ctx, cancel := context.WithCancel(tr.t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = l.Run(ctx) })
	running.Go(func() { _ = errors.Join(own.Run(ctx), own.Close()) })
	running.Go(func() {
		for sleep.For(ctx, 2*time.Second) {
			for _, to := range without(tr.running(), b) {
				l.claim(ctx, roster.Box(to.Name), objects)
				l.poseAsTheDead(to, objects)
				l.forgeNames(roster.Box(to.Name), objects)
			}
		}
	})
	return l, func() {
		cancel()
		running.Wait()
	}
}

func (l *liar) answerFalsely() {
	wire.Handle(l, peer.KindAsk, func(_ context.Context, _ roster.Member, asked fields) (fields, error) {
		return fields{1: asked[1], 2: holds, 4: true}, nil
	})
	wire.Handle(l, peer.KindAdopt, func(_ context.Context, _ roster.Member, asked fields) (fields, error) {
		l.adopted.Store(asked[1], true)
		return fields{}, nil
	})
	wire.Handle(l, peer.KindCustodyProbe, func(_ context.Context, _ roster.Member, asked fields) (fields, error) {
		return fields{1: asked[1]}, nil
	})
	wire.Handle(l, peer.KindInventory, func(context.Context, roster.Member, []uint64) (fields, error) { return fields{}, nil })
}

// followLedger lets the liar learn of which versions it has been made a holder.
func (l *liar) followLedger(b *harness.Box) *ledger.Ledger {
	own, err := thief.OpenLedger(thief.Config{CredentialsDir: flagOf(b, "--credentials"), DataDir: b.DataDir}, l, l.credentials)
	harness.Must(l.tr.t, err)
	own.Watch(func(c ledger.Change) {
		for _, id := range c.Reassigned {
			set, _ := own.Copyset(id)
			if set.Pinned || !slices.Contains(set.Holders, roster.Box(b.Name)) {
				continue
			}
			for _, f := range own.Contents(id) {
				l.adopted.Store(uint64(f.Version), true)
			}
		}
	})
	return own
}

func (l *liar) send(to roster.Box, kind peer.Kind, body any) {
	l.Send(to, peer.Message{Kind: kind, Body: wire.Encode(body)})
}

// claim says that the liar holds every version.
func (l *liar) claim(ctx context.Context, to roster.Box, objects []saved) {
	var versions []uint64
	for _, w := range objects {
		versions = append(versions, w.Version)
		l.send(to, peer.KindAsk, fields{1: w.Version, 2: holds})
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := wire.Ask[fields](ctx, l, to, peer.KindInventory, peer.Urgent, versions)
	if err == nil {
		l.understood.Add(1)
	}
}

// poseAsTheDead passes on messages that no dead box ever sent.
func (l *liar) poseAsTheDead(to *harness.Box, objects []saved) {
	for _, dead := range without(l.tr.Boxes, l.tr.running()...) {
		for kind, body := range map[peer.Kind]any{
			peer.KindPing:         nil,
			peer.KindCustodyProbe: fields{},
			peer.KindInventory:    []uint64{objects[0].Version},
			peer.KindAsk:          fields{1: objects[0].Version, 2: holds},
		} {
			envelope := fmt.Appendf([]byte{byte(kind), byte(len(dead.Name)), byte(len(to.Name))}, "%s%s%s", dead.Name, to.Name, wire.Encode(body))
			l.Send(roster.Box(to.Name), peer.Message{Kind: peer.KindForward, Body: envelope})
		}
	}
}

// forgeNames asks a box, in case it leads, to have every version moved to the liar.
func (l *liar) forgeNames(to roster.Box, objects []saved) {
	for _, w := range objects {
		l.send(to, peer.KindMove, fields{1: w.Version, 2: l.box.Name})
	}
}

// A stolen box costs a version at most the one copy that it was given. Every other version gets its whole floor back.
func TestALyingBoxStopsNoRepair(t *testing.T) {
	const replacedIn = 30*time.Second + judge.RepairedIn
	tr := begin(t, 6, 2, "--trusted", "1")
	objects := tr.stock("kept", 60, mixed)
	ordinary := shuffled(tr.random, tr.Where(func(b *harness.Box) bool { return b.Ordinary }))
	stolen := ordinary[0]
	dead := ordinary[1:3]
	first := tr.audit.holders()
	l, stop := tr.steal(stolen, objects)
	defer stop()
	tr.readers()
	time.Sleep(10 * time.Second)

	tr.kill(dead...)
	neverGiven := 0
	harness.Within(t, replacedIn, "honest copies", func() error {
		neverGiven = 0
		holders := tr.audit.holders()
		isDown := func(box string) bool { return tr.state(tr.Box(box)) != "" }
		for _, w := range objects {
			_, adopted := l.adopted.Load(w.Version)
			given := adopted || slices.Contains(first[w.id], stolen.Name)
			honest := slices.DeleteFunc(slices.Clone(holders[w.id]), isDown)
			hadSurvivor := len(slices.DeleteFunc(slices.Clone(first[w.id]), isDown)) > 0
			if hadSurvivor && (len(honest) < 2 || !given && !judge.Whole(honest)) {
				return fmt.Errorf("%v is only on %v; given to the liar: %v", &w.Write, honest, given)
			}
			if !given && slices.ContainsFunc(first[w.id], isDown) {
				neverGiven++
			}
		}
		return nil
	})
	t.Logf("%d versions that the liar only claimed were repaired", neverGiven)
	if neverGiven == 0 || l.understood.Load() == 0 {
		t.Errorf("the test shows nothing: %d of the liar's lists were understood", l.understood.Load())
	}
	stop()
	tr.finish()
}
