// Package service answers calls to services: published WebAssembly modules that speak CGI.
//
// A call comes in at any box (http.go), which runs it or forwards it to the nearest box that
// does (forward.go). That box picks the version and runs it (run.go) over the bucket's objects
// (files.go), and carries out the rules of package hosting (place.go, invite.go). Two boxes picked
// by rendezvous hashing know where each service runs (directory.go) and keep its log (stderr.go).
//
// A bucket's powers let its services write (writable.go, attempts.go, arbiter.go), and fetch and read secrets (root.go).
// What they remember is in the ledger, so all of this may be wrong or lost at the cost of a cold start.
package service

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/auth/sealing"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/hosting"
	"harborline.example/tidewater/internal/service/outbound"
	"harborline.example/tidewater/internal/service/sandbox"
	"harborline.example/tidewater/internal/service/transact"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// suffix ends the key of every service.
const suffix = ".wasm"

// Timers are shares of hosting's Steady time, within bounds.
const (
	ticksPerSteady  = 40
	minTickInterval = 20 * time.Millisecond
	maxTickInterval = time.Second

	renewalsPerSteady = 10
	minRenewInterval  = 200 * time.Millisecond
	maxRenewInterval  = 30 * time.Second
)

// A Catalog is the part of the ledger that services need.
type Catalog interface {
	api.Confirmer
	transact.FileFinder
	Now() time.Time
	Roster() *roster.Roster
	Await(context.Context, object.Version) error
	Bucket(name string) object.Bucket
	// PrivateChanges gives the positions at which a bucket last made other names private, and at which any of its names last changed.
	PrivateChanges(bucket string) (closed, changed object.Version)
	Receipt(object.ReceiptID) (object.Receipt, bool)
	// IsUnconfirmed reports whether a recovery, which no operator has confirmed, may have given up what followed a position.
	IsUnconfirmed(object.Version) bool
	// At finds one of a name's unreleased versions.
	At(object.Name, object.Version) (object.Record, bool)
	// List gives the newest record of each name, deletions included, in order of name.
	List(prefix, after string, limit int) []object.Record
}

// Config is what Services is made from.
type Config struct {
	Net     peer.Network
	Reader  api.Reader
	Catalog Catalog
	Keyring *access.Keyring
	Gate    *private.Gate
	Network session.Network
	// Transactions commits what services write, and Key unseals their secrets.
	Transactions *transact.Manager
	Key          sealing.Key
	// Worker is the command that starts a worker process, and Dir is where their machine code goes.
	Worker []string
	Dir    string
	// IdleAfter is the longest that a copy outlives the last call to it or near it. It sets placement's other time scales.
	IdleAfter time.Duration
	// Decided is told of each placement decision, and must not block.
	Decided func(placement.Decision)
	Log     *slog.Logger
}

// Services is one box's part in running the network's services.
// Until a service is called, here or nearby, it has no timer, process or file.
type Services struct {
	Config
	sandbox *sandbox.Sandbox
	// alive ends when Run does. Work that outlives a call runs under it.
	alive context.Context
	end   context.CancelFunc
	wake  chan struct{}

	directory directory
	logs      logs
	long      longAnswers
	calls     callSlots
	forwarded forwardedCalls
	clients   *clients
	answers   *answers
	// collecting bounds the long bodies of forwarded calls.
	collecting *semaphore.Weighted
	outbound   *outbound.Client
	modules    *lru.Cache[moduleID, bool]
	unfit      *lru.Cache[moduleID, error]

	called, failed atomic.Uint64

	mu     sync.Mutex
	hosted map[object.Name]*hosted
	routes map[object.Name]*route
}

// New makes Services and registers its handlers, so call it before the network runs.
func New(config Config) *Services {
	s := &Services{
		Config:     config,
		sandbox:    sandbox.New(config.Worker, config.Dir),
		answers:    newAnswers(),
		clients:    newClients(),
		collecting: semaphore.NewWeighted(maxLongBytes),
		outbound:   outbound.New(func() time.Time { return config.Catalog.Now() }),
		wake:       make(chan struct{}, 1),
		hosted:     map[object.Name]*hosted{},
		routes:     map[object.Name]*route{},
	}
	s.modules, _ = lru.New[moduleID, bool](rememberedModules) // fails only for a size below one
	s.unfit, _ = lru.New[moduleID, error](rememberedModules)
	s.alive, s.end = context.WithCancel(context.Background())
	if err := os.RemoveAll(config.Dir); err != nil {
		s.Log.Warn("can't remove the machine code that an earlier run left", "err", err)
	}
	wire.Handle(s.Net, peer.KindServiceCall, s.serveForwarded)
	wire.Handle(s.Net, peer.KindServiceRest, s.long.serve)
	wire.Handle(s.Net, peer.KindServiceProbe, func(context.Context, roster.Member, struct{}) (struct{}, error) { return struct{}{}, nil })
	wire.Handle(s.Net, peer.KindServiceFind, s.serveFind)
	wire.Handle(s.Net, peer.KindServiceRegister, s.serveRegister)
	wire.Handle(s.Net, peer.KindServiceInvite, s.serveInvitation)
	wire.Handle(s.Net, peer.KindServiceLog, s.logs.add)
	wire.Handle(s.Net, peer.KindServiceReadLog, s.logs.read)
	wire.Handle(s.Net, peer.KindServiceClient, s.clients.look)
	return s
}

// Run applies the placement rules until ctx ends, and then stops every service.
func (s *Services) Run(ctx context.Context) {
	defer s.outbound.Close()
	defer s.stopAll()
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wake:
		}
		for busy := true; busy; {
			if !sleep.For(ctx, s.tickEvery()) {
				return
			}
			busy = s.tick(time.Now())
		}
	}
}

func (s *Services) startTicking() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *Services) tickEvery() time.Duration {
	return min(max(hosting.Steady(s.IdleAfter)/ticksPerSteady, minTickInterval), maxTickInterval)
}

// renewEvery is how often a copy tells the directory that it still runs, and a busy one renews its invitations.
func (s *Services) renewEvery() time.Duration {
	return min(max(hosting.Steady(s.IdleAfter)/renewalsPerSteady, minRenewInterval), maxRenewInterval)
}

func isService(name object.Name) bool { return strings.HasSuffix(string(name), suffix) }

// ask is wire.Ask, except that a garbled answer is no refusal: that would reach the service's caller as a 400.
func ask[A any](ctx context.Context, net peer.Network, to roster.Box, kind peer.Kind, class peer.Class, question any) (A, error) {
	var answer A
	reply, err := net.Call(ctx, to, peer.Message{Kind: kind, Class: class, Body: wire.Encode(question)})
	if err != nil {
		return answer, err
	}
	answer, err = wire.Decode[A](reply.Body)
	if err != nil {
		return answer, fmt.Errorf("decode the answer from %s: %v", to, err)
	}
	return answer, nil
}
