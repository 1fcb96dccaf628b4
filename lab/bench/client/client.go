// Package client is the riders' side of a run: it reads and publishes as a workload's
// clients do, trusts nothing that comes back, and describes each request as a history row.
package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/tidewater/lab/bench/catalogue"
	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/packets"
	"harborline.example/tidewater/lab/bench/system"
)

// Patience is how long a client waits. The workload format fixes these values; only tests change them.
type Patience struct {
	// Silence from the boxes asked so far makes the client ask the next one too.
	Silence time.Duration
	// GiveUp is the longest wait for the next byte of the object.
	GiveUp time.Duration
	// Idle is how long a client that has a connection of its own keeps it without a request.
	Idle time.Duration
}

// StandardPatience is the workload format's.
func StandardPatience() Patience {
	return Patience{Silence: time.Second, GiveUp: 30 * time.Second, Idle: 30 * time.Second}
}

// slowestPutBytesPerSecond stretches a put's patience, so that a large one on a thin link may finish.
const slowestPutBytesPerSecond = 500_000

// Config is what Clients needs.
type Config struct {
	System    system.System
	Catalogue *catalogue.Catalogue
	Clock     history.Clock
	Patience  Patience
	// Certificate, unless nil, is the boxes', and makes the clients history.H2 riders.
	Certificate *system.Certificate
	// ReadersLink, unless nil, is how those connect in order to read.
	ReadersLink packets.Dialer
	// Connections, unless zero, is how many may be open at once. The default is what the limit on open files allows.
	Connections int
}

// Clients is all of a run's clients. It is safe for concurrent use.
type Clients struct {
	Config
	pinned bool
	// routes has, for each box, itself and then the rest of its site, in the order in which they are tried.
	routes map[string][]*pool
	// probing has connections of the probes' own, which must not queue behind reads that are waiting out a cut.
	probing map[string]*pool
	// crowd is nil unless each client has a connection of its own. The routes' pools then stay empty.
	crowd   *crowd
	hedges  ration
	memory  memory
	buffers sync.Pool
	starved atomic.Int64
}

// New makes the clients, with no connections yet.
func New(config Config) *Clients {
	if config.ReadersLink == nil {
		config.ReadersLink = dialByWire
	}
	c := &Clients{Config: config, pinned: config.System.Pinned(), routes: map[string][]*pool{}, probing: map[string]*pool{}}
	c.buffers.New = func() any { return new([bufferBytes]byte) }
	// A client may fail over to another machine, but never leaves its site.
	here := map[string]bool{}
	for _, box := range config.System.Boxes() {
		here[box.Site] = here[box.Site] || !box.Remote
	}
	boxes := slices.DeleteFunc(slices.Clone(config.System.Boxes()), func(box system.Box) bool { return !here[box.Site] })
	connections := cmp.Or(config.Connections, connectionsAllowed())
	if config.Certificate != nil {
		c.crowd = &crowd{certificate: config.Certificate, patience: config.Patience, room: connections, riders: map[int64]*rider{}}
	}
	shares := newRations(connections, len(boxes))
	c.hedges = shares.hedges
	sites := map[string][]*pool{}
	for _, box := range boxes {
		sites[box.Site] = append(sites[box.Site], newPool(box, config.Certificate.Client(), shares.perBox, shares.spare))
		c.probing[box.Name] = newPool(box, config.Certificate.Client(), warmConnections, shares.spare)
	}
	for _, pools := range sites {
		twice := append(pools[:len(pools):len(pools)], pools...)
		for i, p := range pools {
			c.routes[p.box] = twice[i : i+len(pools)]
		}
	}
	return c
}

// Warm opens some connections to every box, so that the first reads don't pay for them. Riders with their own do pay.
func (c *Clients) Warm(ctx context.Context) {
	if c.crowd != nil {
		return
	}
	for _, route := range c.routes {
		route[0].warm(ctx)
	}
}

// Starved counts the live reads that were held up because the lab had no connection to spare.
func (c *Clients) Starved() int64 { return c.starved.Load() }

// Counts describes the riders' own connections so far, if they have any.
func (c *Clients) Counts() history.Connections {
	if c.crowd == nil {
		return history.Connections{}
	}
	c.crowd.mu.Lock()
	defer c.crowd.mu.Unlock()
	return c.crowd.counts
}

// arrive gives row's Client as a rider who has come to row's Box, or nil if clients share their connections.
func (c *Clients) arrive(row history.Row) *rider {
	if c.crowd == nil {
		return nil
	}
	return c.crowd.arrive(row.Client, row.Box)
}

// Close drops the idle connections.
func (c *Clients) Close() {
	if c.crowd != nil {
		c.crowd.closeIdle()
	}
	for _, route := range c.routes {
		route[0].drain()
		c.probing[route[0].box].drain()
	}
}

// Get makes the read that row describes, as its Client, and fills in the rest of the row.
func (c *Clients) Get(ctx context.Context, row history.Row) history.Row {
	return (&read{Clients: c, row: row, route: c.routes[row.Box], rider: c.arrive(row), remembers: true}).run(ctx)
}

// Probe reads from row's Box alone, as a client with no memory. It asks for exactly row's Version, if that is set.
func (c *Clients) Probe(ctx context.Context, row history.Row) history.Row {
	exactly := row.Version
	row.Version = 0
	return (&read{Clients: c, row: row, route: []*pool{c.probing[row.Box]}, exactly: exactly}).run(ctx)
}

// Put publishes through row's Box, or the site's next while the connection is refused,
// and fills in the rest of the row. The catalogue must already expect the publish.
func (c *Clients) Put(ctx context.Context, row history.Row, publish content.Content) history.Row {
	return c.put(ctx, c.arrive(row), row, publish)
}

// PutProbe is Put for the lab's own publishes, which are no rider's.
func (c *Clients) PutProbe(ctx context.Context, row history.Row, publish content.Content) history.Row {
	return c.put(ctx, nil, row, publish)
}

func (c *Clients) put(ctx context.Context, r *rider, row history.Row, publish content.Content) history.Row {
	row.Late = c.Clock() - row.Due
	row.Bytes = publish.Size
	row.Publish = publish.Number
	ctx, cancel := context.WithTimeout(ctx, c.Patience.GiveUp+time.Duration(publish.Size/slowestPutBytesPerSecond)*time.Second)
	defer cancel()
	var version uint64
	var err error
	for _, p := range c.routes[row.Box] {
		row.Tries++
		var own *http.Client
		if r != nil {
			own = &http.Client{Transport: way{crowd: c.crowd, rider: r, box: p.box, addr: p.addr, link: dialByWire}}
		}
		version, err = c.System.Publish(ctx, own, p.box, publish)
		if !errors.Is(err, syscall.ECONNREFUSED) {
			row.AnsweredBy = p.box
			break
		}
	}
	end := c.Clock()
	refusal, answered := errors.AsType[*system.Refusal](err)
	switch {
	case err == nil && version == 0:
		row.Outcome = history.Wrong
		row.Note = "the acknowledgement has no version"
	case err == nil:
		name := c.Catalogue.Name(row.Object)
		c.memory.note(row.Client, name.ID, version)
		row.Outcome = history.OK
		row.Version = version
		end = name.Acknowledge(publish, version, c.Clock)
	case answered:
		row.Outcome = history.Refused
		row.Status = refusal.Status
		row.Note = refusal.Detail
	case errors.Is(err, syscall.ECONNREFUSED):
		row.Outcome = history.Refused
		row.Note = "connection refused"
	case ctx.Err() != nil:
		row.Outcome = history.Timeout
		row.AnsweredBy = ""
	default:
		row.Outcome = history.Broken
		row.Note = err.Error()
	}
	row.Wait = end - row.Due
	row.Finish = end - row.Due
	return row
}
