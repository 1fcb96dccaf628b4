package peers

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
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
	argv    []string
	host    process.Host
	process atomic.Pointer[process.Process] // nil until first started
}

func (b *box) start() error {
	if p := b.process.Load(); p != nil && p.Alive() {
		return nil
	}
	if err := os.MkdirAll(b.DataDir, 0o755); err != nil {
		return err
	}
	p, err := b.host.StartManager(b.argv, nil, b.Log)
	if err == nil {
		b.process.Store(p)
	}
	return err
}

func (b *box) kill() error {
	p := b.process.Load()
	if p == nil || !p.Alive() {
		return nil
	}
	if err := p.Kill(); err != nil {
		return err
	}
	// Its workers were killed too, but may take a moment longer to let go of the port and the disk.
	for deadline := time.Now().Add(startTimeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		conn, err := net.DialTimeout("tcp", b.Addr, time.Second)
		if err != nil {
			return nil
		}
		conn.Close()
	}
	return fmt.Errorf("%s was killed, but still listens", b.Name)
}

func (b *box) pause() error  { return b.process.Load().Pause() }
func (b *box) resume() error { return b.process.Load().Resume() }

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
	b.argv = append([]string{binary}, args...)
	if err := b.start(); err != nil {
		return err
	}
	return n.awaitStart(ctx, b)
}

// awaitStart waits until a box answers. Varnish first has a C compiler build its configuration.
func (n *network) awaitStart(ctx context.Context, b *box) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for p := b.process.Load(); get(ctx, n.client, "http://"+b.ShieldAddr+"/warm/site/") != nil; {
		select {
		case <-p.Exited():
			return fmt.Errorf("%v: %s", p.Err(), p.LastWords())
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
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
