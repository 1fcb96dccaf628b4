// Package doors has only tests. They change settings, tokens and releases while boxes lag, ask
// those boxes by every door, and hold each answer to what a box that had caught up gave.
package doors

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/box/core"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/tally"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/read/hls"
	"harborline.example/tidewater/internal/read/origin"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service"
	"harborline.example/tidewater/internal/sys/buffer"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

const (
	secret    = "thirty-two bytes of shared secret"
	diskBytes = 64 << 20
	// trustedSites have one trusted box each, so one of them has no vote. The last site has two ordinary boxes.
	trustedSites = 6
)

// A network has real boxes, from the ledger to the frontends, on simulated links and time.
type network struct {
	*testing.T
	world *peertest.World
	dir   string
	seeds []roster.Member
	boxes []*box
	// readyHits counts the reads that got a ready answer.
	readyHits atomic.Int64
	// isWithheld, if it is set before starve, says which other messages the starved sites lose.
	isWithheld func(peer.Message) bool
}

type box struct {
	roster.Member
	*core.Copies
	ledger  *ledger.Ledger
	keyring *access.Keyring
	gate    *private.Gate
	web, s3 http.Handler
	disk    *storetest.Disk
	running sync.WaitGroup
}

func startNetwork(t *testing.T, seed uint64, dir string) *network {
	n := &network{T: t, world: peertest.New(seed), dir: dir}
	var members []roster.Member
	for i := range trustedSites + 2 {
		site := roster.Site(fmt.Sprint("s", min(i, trustedSites)))
		members = append(members, roster.Member{Box: roster.Box(fmt.Sprint("b", i)), Site: site, Trusted: i < trustedSites, DiskBytes: diskBytes})
	}
	n.seeds = members[:trustedSites]
	for _, m := range members {
		b := &box{Member: m, disk: storetest.New(2 * diskBytes)}
		n.must(os.MkdirAll(n.pathOf(b, "credentials"), 0o700))
		n.start(b)
		n.boxes = append(n.boxes, b)
	}
	time.Sleep(30 * time.Second) // for the voters to be chosen
	return n
}

func (n *network) stop() {
	n.world.Close()
	for _, b := range n.boxes {
		b.running.Wait()
	}
	time.Sleep(time.Minute) // for the last timers
}

func (n *network) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

func (n *network) pathOf(b *box, file string) string {
	return filepath.Join(n.dir, string(b.Box), file)
}

// cutPower stops a box. Its copies lose what was not synced.
func (n *network) cutPower(b *box) {
	n.world.Kill(b.Box)
	b.disk.LosePower(true)
	b.running.Wait()
	n.must(b.ledger.Close())
}

func (n *network) start(b *box) {
	self := b.Member
	net := n.world.Add(self)
	log := slog.New(slog.DiscardHandler)
	var err error
	b.ledger, err = ledger.Open(ledger.Config{
		Dir: n.pathOf(b, "ledger"), Progress: ledger.Progress{Path: n.pathOf(b, "credentials/progress")},
		Net: net, Signer: signer{self.Trusted}, Found: len(n.boxes) == 0, Self: self, Seeds: n.seeds, Log: log,
	})
	n.must(err)
	parts := []func(context.Context) error{b.ledger.Run}
	config := core.Config{Net: net, Ledger: b.ledger, Disk: b.disk.Mount(), Budget: store.NewBudget(diskBytes), IdleAfter: time.Hour, Log: log}
	b.Copies, err = core.Assemble(config, func(_ string, part func(context.Context) error) { parts = append(parts, part) })
	n.must(err)
	services := n.openDoors(b, net, log)
	for _, part := range parts {
		b.running.Go(func() { _ = part(net.Context()) })
	}
	b.running.Go(func() { services.Run(net.Context()) })
}

// openDoors wires the frontends as package box does. No module here is WebAssembly, so no call needs a worker.
func (n *network) openDoors(b *box, net peer.Network, log *slog.Logger) *service.Services {
	l := b.ledger
	var key []byte
	if b.Trusted {
		key = []byte(secret)
	}
	b.keyring = access.New(l, key)
	b.gate = private.New(private.Config{
		IsPrivate: l.IsPrivate, Position: l.Position, Fresh: l.Fresh, Regained: l.Regained, Shown: l.Shown,
		Authority: signer{b.Trusted}, Clock: l, Keyring: b.keyring,
	})
	cookies := session.NetworkOf("test")
	cookies.History = l
	origins := origin.New(origin.Config{Net: net, Ledger: l, Next: b.Delivery.Reader, Publisher: b.Publisher, Census: b.Census, Log: log})
	services := service.New(service.Config{
		Net: net, Reader: origins.Fetched(), Catalog: l, Keyring: b.keyring, Gate: b.gate, Network: cookies,
		Dir: n.TempDir(), IdleAfter: time.Hour, Decided: func(placement.Decision) {}, Log: log,
	})
	reader := b.gate.Guard(hls.New(origins, l), services.IsModule)
	b.web = web.New(web.Config{
		Reader: reader, Publisher: b.Publisher, Releaser: l, Purger: l, Census: b.Census, Catalog: l,
		Keyring: b.keyring, Gate: b.gate, Network: cookies, Services: services, Tally: new(tally.Tally),
		Ready: web.NewReadyAnswers(l, countedHits{Hits: b.Delivery.Fetcher, count: &n.readyHits}),
	})
	b.s3 = s3.New(s3.Config{Reader: reader, Publisher: b.Publisher, Catalog: l, Settings: l, Buckets: l, Keyring: b.keyring, Tally: new(tally.Tally)})
	return services
}

type countedHits struct {
	web.Hits
	count *atomic.Int64
}

func (h countedHits) Hit(rec *object.Record, span object.Span) (buffer.Bytes, bool) {
	h.count.Add(1)
	return h.Hits.Hit(rec, span)
}

// leader never lags.
func (n *network) leader() *box {
	name := n.boxes[0].ledger.Status().Leader
	return n.boxes[slices.IndexFunc(n.boxes, func(b *box) bool { return b.Box == name })]
}

// laggards are the boxes that have no vote. The first is trusted.
func (n *network) laggards() []*box {
	voters := n.leader().ledger.Voters()
	return slices.DeleteFunc(slices.Clone(n.boxes), func(b *box) bool { return slices.Contains(voters, b.Box) })
}

// starve keeps entries from some boxes' sites, which still hear of more, as on a thin uplink.
func (n *network) starve(boxes []*box) {
	sites := map[roster.Box]roster.Site{}
	for _, b := range boxes {
		sites[b.Box] = b.Site
	}
	n.world.SetFilter(func(from, to roster.Box, m peer.Message) bool {
		var poll struct {
			Bare bool `cbor:"3,keyasint"`
		}
		isStarved := sites[from] != "" && sites[from] != sites[to]
		if isStarved && n.isWithheld != nil && n.isWithheld(m) {
			return false
		}
		return !isStarved || m.Kind != peer.KindLedgerPoll || cbor.Unmarshal(m.Body, &poll) != nil || poll.Bare
	})
	time.Sleep(2 * time.Second) // for the polls that are being held
}

// A signer's signature is a hash, which only a trusted box makes.
type signer struct{ isTrusted bool }

func (s signer) Sign(message []byte) ([]byte, error) {
	if !s.isTrusted {
		return nil, errors.New("not trusted")
	}
	return s.SignAsBox(message), nil
}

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
