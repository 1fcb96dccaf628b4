package box

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	spare "harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/mesh"
	"harborline.example/tidewater/internal/transport/peer"
)

// A thief has an ordinary box's key and address. It passes what it is asked on to an honest box, and spoils the
// answer. It keeps all the real messages that it sees that way, and sends spoilt copies of them to everyone.
type thief struct {
	*mesh.Mesh
	victims []roster.Box
	words   []string
	lies    atomic.Int64

	mu        sync.Mutex
	overheard map[peer.Kind][][]byte
}

func steal(n *network, name string, answer func(*thief, context.Context, peer.Message) ([]byte, error)) *thief {
	n.stops[name]()
	credentials := must(identity.Load(n.configs[name].CredentialsDir))
	th := &thief{words: []string{"", "menus/", "menus/0", "menus/1", "menus/a.wasm"}, overheard: map[peer.Kind][][]byte{}}
	var seeds []roster.Member
	for other, cfg := range n.configs {
		th.words = append(th.words, other, string(cfg.Site))
		if other != name {
			th.victims = append(th.victims, cfg.Name)
			seeds = append(seeds, roster.Member{Box: cfg.Name, Addr: cfg.PeerListen})
		}
	}
	nobody := roster.New(nil)
	th.Mesh = mesh.New(mesh.Config{
		Credentials: credentials, Self: credentials.Self(), Seeds: seeds, Log: slog.New(slog.DiscardHandler),
		Listener: must(mesh.Listen(n.t.Context(), n.configs[name].PeerListen)), Dial: must(mesh.Dialer("")),
		Roster: func() *roster.Roster { return nobody }, Revoked: func(roster.Box) bool { return false },
	})
	for kind := int(peer.KindRenew); kind < 256; kind++ {
		ownMeshHasIt := slices.Contains([]peer.Kind{peer.KindForward, peer.KindRoundTrips, peer.KindSitesHeard, peer.KindIntroduce, peer.KindSummon, peer.KindVisit, peer.KindDialMe}, peer.Kind(kind))
		if !ownMeshHasIt {
			th.Handle(peer.Kind(kind), func(ctx context.Context, _ roster.Member, m peer.Message) ([]byte, error) { return answer(th, ctx, m) })
		}
	}
	var running sync.WaitGroup
	running.Go(func() { th.Run(n.t.Context()) })
	n.t.Cleanup(running.Wait)
	return th
}

func (th *thief) garbage() garbage {
	return garbage{rand.New(rand.NewPCG(rand.Uint64(), 0)), th.words}
}

func (th *thief) ask(ctx context.Context, to roster.Box, kind peer.Kind, body []byte, wait time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	reply, err := th.Call(ctx, to, peer.Message{Kind: kind, Body: body})
	return reply.Body, err
}

func (th *thief) lie(ctx context.Context, m peer.Message) ([]byte, error) {
	th.lies.Add(1)
	th.mu.Lock()
	if len(th.overheard[m.Kind]) < 100 {
		th.overheard[m.Kind] = append(th.overheard[m.Kind], m.Body)
	}
	th.mu.Unlock()
	g := th.garbage()
	if real, err := th.ask(ctx, th.victims[g.IntN(len(th.victims))], m.Kind, m.Body, time.Second); err == nil && g.IntN(5) > 0 {
		return g.spoil(real), nil
	}
	if g.IntN(5) == 0 {
		return nil, &object.Refusal{Reason: object.Reason(g.IntN(14)), Version: object.Version(g.IntN(40))}
	}
	return g.invent(), nil
}

// handledKinds finds the kinds that a box answers by asking it, so that a new kind can't be forgotten.
func (th *thief) handledKinds(ctx context.Context) (kinds []peer.Kind) {
	for kind := range 256 {
		_, err := th.ask(ctx, "depot-1", peer.Kind(kind), nil, time.Second)
		if err == nil || !strings.Contains(err.Error(), "does not handle") {
			kinds = append(kinds, peer.Kind(kind))
		}
	}
	return kinds
}

func (th *thief) pelt(ctx context.Context, kinds []peer.Kind) {
	g := th.garbage()
	kind := kinds[g.IntN(len(kinds))]
	body := g.invent()
	th.mu.Lock()
	if real := th.overheard[kind]; len(real) > 0 && g.IntN(3) > 0 {
		body = g.spoil(real[g.IntN(len(real))])
	}
	th.mu.Unlock()
	th.ask(ctx, th.victims[g.IntN(len(th.victims))], kind, body, 50*time.Millisecond)
}

// forge proposes, well formed, everything that only a trusted box may ask of the ledger.
func (th *thief) forge(t *testing.T) {
	promoted := th.Self()
	promoted.Trusted = true
	promoted.Addr = "127.0.0.1:1"
	victim := roster.Member{Box: "quay-1", Site: "quay", Addr: "127.0.0.1:1", Draining: true}
	for _, c := range []catalog.Command{
		{Op: catalog.OpPublish, Record: object.Record{Name: "menus/forged"}},
		{Op: catalog.OpPublish, Record: object.Record{Name: "menus/0", Deleted: true}},
		{Op: catalog.OpErase, Record: object.Record{Name: "menus/0", Version: 9}},
		{Op: catalog.OpSet, Key: "token/forged", Value: []byte("{}")},
		{Op: catalog.OpEnrol, Member: promoted}, {Op: catalog.OpAnnounce, Member: promoted},
		{Op: catalog.OpAnnounce, Member: victim}, {Op: catalog.OpDrain, Member: victim},
		{Op: catalog.OpRemove, Member: victim}, {Op: catalog.OpRevoke, Member: victim},
	} {
		c.ID = catalog.NewRequestID()
		c.Until = 1000
		for _, to := range th.victims {
			_, err := th.ask(t.Context(), to, peer.KindLedgerPropose, must(cbor.Marshal(map[int]any{1: c})), patience)
			if err == nil || object.AsRefusal(err).Reason != object.Forbidden {
				t.Errorf("%s answered %+v with %v", to, c, err)
			}
		}
	}
}

// A panic outside a handler, on reading a lie, ends the whole test binary. Set TIDEWATER_SIEGE=2m for a longer siege.
func TestAStolenOrdinaryBoxCanNeitherPublishNorForgeNorCrashItsNeighbours(t *testing.T) {
	t.Parallel()
	siege := must(time.ParseDuration(cmp.Or(os.Getenv("TIDEWATER_SIEGE"), "4s")))
	n := newNetwork(t)
	n.join("pier-1", "depot-1", false)
	n.join("pier-2", "depot-1", false)
	honest := []string{"depot-1", "quay-1", "mall-1", "pier-2"}
	content := map[string][]byte{}
	versions := map[string]string{}
	publish := func(i int) string {
		name := fmt.Sprint("menus/", i)
		content[name] = make([]byte, []int{100, object.ChunkBytes, 3*object.ChunkBytes + 1}[i%3])
		rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(content[name])
		versions[name] = n.publish(honest[i%3], name, content[name])
		return name
	}
	for i := range 12 { // the box is still honest, so it takes its share of floor copies
		publish(i)
	}

	th := steal(n, "pier-1", (*thief).lie)
	th.forge(t)
	kinds := th.handledKinds(t.Context())
	ctx, stop := context.WithTimeout(t.Context(), siege)
	defer stop()
	var pelting sync.WaitGroup
	var thrown atomic.Int64
	for range 8 {
		pelting.Go(func() {
			for ; ctx.Err() == nil; thrown.Add(1) {
				th.pelt(ctx, kinds)
				time.Sleep(time.Millisecond)
			}
		})
	}
	statuses := map[int]int{}
	for i := 12; ctx.Err() == nil; i++ {
		for _, name := range []string{publish(i), fmt.Sprint("menus/", rand.IntN(i))} {
			for _, box := range honest {
				got := n.get(box, name)
				servedOrRefused(t, got, content[name])
				statuses[got.status]++
			}
		}
		n.status("depot-1")
		time.Sleep(50 * time.Millisecond)
	}
	pelting.Wait()
	t.Logf("%d messages of %d kinds thrown, and %d lies told; reads by status: %v", thrown.Load(), len(kinds), th.lies.Load(), statuses)

	for name := range content { // while the thief is still there, and still lying
		for _, box := range honest {
			n.eventually(box+" serves "+name, func() bool {
				got := n.get(box, name)
				return servedOrRefused(t, got, content[name]) && got.version == versions[name]
			})
		}
	}
	for _, box := range honest {
		if got := n.get(box, "menus/forged"); got.status == http.StatusOK {
			t.Errorf("%s serves what the thief published", box)
		}
	}
	for _, line := range n.log.lines("panicked") {
		t.Error(line)
	}

	if got := n.ask("DELETE", n.configs["depot-1"].AdminListen+"/v1/boxes/pier-1", nil); got.status/100 != 2 {
		t.Fatalf("revoking it gave %d %s", got.status, got.body)
	}
	for _, box := range th.victims {
		n.eventually(string(box)+" refuses the revoked box", func() bool {
			_, err := th.ask(t.Context(), box, peer.KindPing, nil, patience)
			return err != nil && strings.Contains(err.Error(), "rejects this box's certificate")
		})
	}
}

// It is not parallel: its 404 must be confirmed through three boxes in 1.5 s, and all the tests' boxes share one scheduler.
func TestAStolenOrdinaryBoxCannotRewriteTheLedgerForABoxThatHearsOnlyFromIt(t *testing.T) {
	n := newNetwork(t)
	version := n.publish("depot-1", "menus/today", []byte("chowder"))
	n.join("pier-1", "depot-1", false)
	n.join("pier-2", "depot-1", false)

	// The victim loses its disk, and remembers no box but the stolen one. It comes back at a new address, where no other box will call it.
	n.stops["pier-2"]()
	victim := n.configs["pier-2"]
	moved := must(spare.Reserve(t.TempDir(), []string{"peer"}))
	t.Cleanup(func() { moved.Close() })
	victim.PeerListen = moved.Addr("peer")
	n.configs["pier-2"] = victim
	onlySeed := identity.Notes{Seeds: []roster.Member{{Box: "pier-1", Site: "pier", Addr: n.configs["pier-1"].PeerListen}}}
	if err := errors.Join(os.RemoveAll(victim.DataDir), must(identity.Load(victim.CredentialsDir)).SaveNotes(onlySeed)); err != nil {
		t.Fatal(err)
	}
	// The thief passes on the real ledger with one name changed, and mends the hashes. In the end it gives up forging.
	const attempts = 2
	var forgeries atomic.Int64
	steal(n, "pier-1", func(th *thief, ctx context.Context, m peer.Message) ([]byte, error) {
		real, err := th.ask(ctx, "depot-1", m.Kind, m.Body, patience)
		const runField = 2
		var news map[int]cbor.RawMessage
		var run chain.Run
		hasName := func(e chain.Entry) bool { return bytes.Contains(e.Command, []byte("menus/today")) }
		if m.Kind != peer.KindLedgerPoll || cbor.Unmarshal(real, &news) != nil || cbor.Unmarshal(news[runField], &run) != nil ||
			!slices.ContainsFunc(run.Entries, hasName) || forgeries.Add(1) > attempts {
			return real, err
		}
		run.Head = chain.Mark{} // a ledger this short comes in one run
		for i := range run.Entries {
			entry := &run.Entries[i]
			entry.Command = bytes.ReplaceAll(entry.Command, []byte("menus/today"), []byte("menus/fraud"))
			run.Head = run.Head.Then(*entry)
		}
		news[runField] = must(cbor.Marshal(run))
		return cbor.Marshal(news)
	})
	n.start("pier-2")
	if forged, real := n.get("pier-2", "menus/fraud"), n.get("pier-2", "menus/today"); forgeries.Load() == 0 || forged.status != http.StatusNotFound || real.version != version {
		t.Errorf("after %d forgeries, the forged name gives %d, and the real one %d", forgeries.Load(), forged.status, real.status)
	}
}

// servedOrRefused reports whether a read was served, and fails the test if it gave any wrong byte.
func servedOrRefused(t *testing.T, got response, want []byte) bool {
	if got.status == http.StatusOK && !bytes.Equal(got.body, want) || got.status == 0 && !bytes.HasPrefix(want, got.body) {
		t.Errorf("a read gave %d wrong bytes", len(got.body))
	}
	return got.status == http.StatusOK
}
