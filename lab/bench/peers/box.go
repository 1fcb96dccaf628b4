package peers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/devnet/process"
	"harborline.example/tidewater/lab/bench/system"
)

const (
	startTimeout = 2 * time.Minute // Varnish runs a C compiler, perhaps on a busy machine
	pollInterval = 10 * time.Millisecond
	// warmConnections to each distant upstream are open before the clock starts: several times
	// what a box's misses keep busy. More are opened, and kept, as they are needed.
	warmConnections = 12
	// warmingAtOnce bounds the boxes that warm up together, and so Varnish's threads.
	warmingAtOnce = 32
)

type box struct {
	setup
	host process.Host
	// daemons are the cache and then, if it needs one, its TLS terminator. A fault strikes both.
	daemons []*daemon
}

type daemon struct {
	argv []string
	// addr takes connections while it runs.
	addr    string
	process atomic.Pointer[process.Process] // nil until first started
}

func (d *daemon) alive() bool {
	p := d.process.Load()
	return p != nil && p.Alive()
}

func (b *box) running() (all []*process.Process) {
	for _, d := range b.daemons {
		if d.alive() {
			all = append(all, d.process.Load())
		}
	}
	return all
}

// start holds the terminator back until its cache listens, so that riders find a dead box and not a 502.
func (b *box) start() error {
	if err := os.MkdirAll(b.DataDir, 0o755); err != nil {
		return err
	}
	for i, d := range b.daemons {
		if d.alive() {
			continue
		} else if i > 0 {
			b.daemons[i-1].await()
		}
		p, err := b.host.StartManager(d.argv, nil, b.Log)
		if err != nil {
			return err
		}
		d.process.Store(p)
	}
	return nil
}

// kill begins with the terminator, for the same reason.
func (b *box) kill() (err error) {
	for _, d := range slices.Backward(b.daemons) {
		err = errors.Join(err, d.kill())
	}
	return err
}

func (d *daemon) kill() error {
	if !d.alive() {
		return nil
	}
	if err := d.process.Load().Kill(); err != nil {
		return err
	}
	// Its workers were killed too, but may take a moment longer to let go of the port and the disk.
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if !d.listens() {
			return nil
		}
	}
	return fmt.Errorf("%s was killed, but still listens at %s", d.argv[0], d.addr)
}

// await returns when it listens or has stopped, or after startTimeout.
func (d *daemon) await() {
	for deadline := time.Now().Add(startTimeout); d.alive() && !d.listens() && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
}

func (d *daemon) listens() bool {
	conn, err := net.DialTimeout("tcp", d.addr, time.Second)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

func (b *box) pause() error  { return b.signal((*process.Process).Pause) }
func (b *box) resume() error { return b.signal((*process.Process).Resume) }

func (b *box) signal(send func(*process.Process) error) (err error) {
	for _, p := range b.running() {
		err = errors.Join(err, send(p))
	}
	return err
}

// each calls do for every box, a bounded number at once.
func (n *network) each(atOnce int, do func(*box) error) error {
	var group errgroup.Group
	group.SetLimit(max(1, atOnce))
	for _, b := range n.boxes {
		group.Go(func() error { return do(b) })
	}
	return group.Wait()
}

// launch starts every box, and waits until each answers.
func (n *network) launch(ctx context.Context, c cache, binary string) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	n.each(runtime.NumCPU(), func(b *box) error {
		if ctx.Err() == nil {
			if err := n.launchOne(ctx, c, binary, b); err != nil {
				cancel(fmt.Errorf("starting %s for %s: %w", c.program(), b.Name, err))
			}
		}
		return nil
	})
	return context.Cause(ctx)
}

func (n *network) launchOne(ctx context.Context, c cache, binary string, b *box) error {
	args, err := c.configure(b.setup)
	if err != nil {
		return err
	}
	b.daemons = []*daemon{{argv: append([]string{binary}, args...), addr: b.Addr}}
	if b.TLS != nil && !c.hasTLS() {
		argv, err := terminator(b.setup)
		if err != nil {
			return err
		}
		b.daemons = append(b.daemons, &daemon{argv: argv, addr: b.TLSAddr})
	}
	if err := b.start(); err != nil {
		return err
	}
	return n.awaitStart(ctx, b)
}

// awaitStart waits until a box answers. Varnish first has a C compiler build its configuration.
func (n *network) awaitStart(ctx context.Context, b *box) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, d := range b.daemons {
		for p := d.process.Load(); !d.listens() || get(ctx, n.client, "http://"+b.ShieldAddr+"/warm/site/") != nil; {
			select {
			case <-p.Exited():
				return fmt.Errorf("%v: %s", p.Err(), p.LastWords())
			case <-ctx.Done():
				return ctx.Err()
			case <-time.After(pollInterval):
			}
		}
	}
	return nil
}

// Settle opens the connections that a long-running cache would have open. Nothing is cached by it.
func (n *network) Settle(ctx context.Context) error {
	return n.each(warmingAtOnce, func(b *box) error {
		warm := func(upstream string, requests, atOnce int) error {
			var group errgroup.Group
			group.SetLimit(atOnce)
			for i := range requests {
				group.Go(func() error {
					return insist(ctx, func() error { return get(ctx, n.client, fmt.Sprintf("http://%s/warm/%s/%d", b.Addr, upstream, i)) })
				})
			}
			return group.Wait()
		}
		// These are hashed like any others, so it takes several for each shield to reach them all.
		err := warm("site", 5*len(b.Shields), 4)
		requests := max(warmConnections, 3*len(b.Parents))
		if err == nil && len(b.Parents) > 0 {
			err = warm("parents", requests, requests)
		}
		if err == nil {
			err = warm("origin", warmConnections, warmConnections)
		}
		if err != nil {
			return fmt.Errorf("warming %s: %w", b.Name, err)
		}
		return nil
	})
}

// insist tries for a few seconds, as a box may still remember a neighbour that started after it as dead.
func insist(ctx context.Context, try func() error) (err error) {
	for range 20 {
		err = try()
		if err == nil || ctx.Err() != nil {
			break
		}
		time.Sleep(250 * time.Millisecond)
	}
	return err
}

func get(ctx context.Context, client *http.Client, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	answer, err := client.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	io.Copy(io.Discard, answer.Body)
	if answer.StatusCode/100 != 2 {
		return &system.Refusal{Status: answer.StatusCode, Detail: url}
	}
	return nil
}
