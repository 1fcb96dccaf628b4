// Package peers runs what an operator would use in place of Tidewater: a hierarchy of real nginx
// or Varnish caches, a process for each box, on the same links and with the same disks.
//
// A read goes from the client's box (the edge) to the box of its site that the object hashes to
// (the shield), perhaps to a shield in a regional parent site, and then to the origin.
// Clients are told each name's newest version for free, and ask for it by an immutable URL,
// so the caches never need to revalidate or purge.
package peers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/system"
)

// OriginMbit is the usual speed of the origin's own link: enough that no workload of one machine fills it.
const OriginMbit = 10_000

// Options choose the arrangement. The zero value is the best that journal/peers.md found.
type Options struct {
	// Regions puts a tier of regional parents between the sites and the origin.
	Regions bool
	// Unsliced fetches every object whole. That is faster for downloads that nobody else is waiting for.
	Unsliced bool
	// Unpaced lets the origin send as fast as TCP will, which fills the queues of thin uplinks.
	Unpaced bool
	// NoPrefetch keeps nginx from fetching the slice after a range. Varnish never does.
	NoPrefetch bool
}

// Nginx starts a network of nginx caches.
func Nginx(o Options) system.Starter { return starter(nginx{}, o) }

// Varnish starts a network of Varnish caches.
func Varnish(o Options) system.Starter { return starter(varnish{}, o) }

// A cache is one program's way of being a box.
type cache interface {
	program() string
	hasTLS() bool
	// configure writes the box's configuration, and returns the program's arguments.
	configure(s setup) ([]string, error)
	// maintain does whatever the running box needs from its operator, until ctx ends.
	maintain(ctx context.Context, client *http.Client, s setup)
}

type network struct {
	ground      ground
	origin      *origin
	boxes       []*box
	byName      map[string]*box
	ranges      ranges
	unsliced    bool
	memoryDir   string // or ""
	client      *http.Client
	stop        context.CancelFunc
	maintaining sync.WaitGroup
}

func starter(c cache, o Options) system.Starter {
	return func(ctx context.Context, config system.Config) (system.System, error) {
		binary, err := find(c.program())
		if err != nil {
			return nil, err
		}
		// The links must outlast ctx, so that Close can stop everything in order.
		life, stop := context.WithCancel(context.WithoutCancel(ctx))
		n := &network{byName: map[string]*box{}, client: &http.Client{Transport: &http.Transport{}}, unsliced: o.Unsliced, stop: stop}
		err = n.wire(life, config, o)
		if err == nil {
			err = n.launch(ctx, c, binary)
		}
		if err != nil {
			n.Close()
			return nil, err
		}
		for _, b := range n.boxes {
			n.maintaining.Go(func() { c.maintain(life, n.client, b.setup) })
		}
		return n, nil
	}
}

// find looks on the PATH. Debian puts daemons in sbin, which only root's PATH has, so it also looks beside each bin.
func find(program string) (string, error) {
	if path, err := exec.LookPath(program); err == nil {
		return path, nil
	}
	for _, dir := range filepath.SplitList(os.Getenv("PATH")) {
		if path, err := exec.LookPath(filepath.Join(dir, "..", "sbin", program)); err == nil && filepath.Base(dir) == "bin" {
			return path, nil
		}
	}
	return "", fmt.Errorf("%s is not installed, or not on the PATH (on Debian: apt-get install nginx varnish)", program)
}

func (n *network) Boxes() []system.Box {
	boxes := make([]system.Box, len(n.boxes))
	for i, b := range n.boxes {
		boxes[i] = b.Box
	}
	return boxes
}

func (n *network) Links() system.Links { return n.ground }

func (n *network) Pinned() bool { return true }

// Target tells the caches what kind of object it is, as a real site's paths tell video from maps and pages.
func (n *network) Target(name string, version uint64) string {
	c, _ := n.origin.lookup(version)
	switch {
	case c.Size <= n.ranges.sliceBytes || n.unsliced:
		return fmt.Sprintf("/small/%d", version)
	case n.ranges.tiled[name]:
		return fmt.Sprintf("/large/tiled/%d", version)
	}
	return fmt.Sprintf("/large/%d", version)
}

func (n *network) Preload(_ context.Context, _ string, c content.Content) (uint64, error) {
	n.origin.add(c)
	return c.Number, nil
}

// Publish uploads through the box to the origin, which keeps the only lasting copy.
func (n *network) Publish(ctx context.Context, by *http.Client, box string, c content.Content) (uint64, error) {
	target := fmt.Sprintf("http://%s/publish/%d?name=%s", n.byName[box].Addr, c.Number, url.QueryEscape(c.Name))
	if _, err := system.Put(ctx, cmp.Or(by, n.client), target, "", c); err != nil {
		return 0, err
	}
	return c.Number, nil
}

func (n *network) Kill(box string) error   { return n.byName[box].kill() }
func (n *network) Start(box string) error  { return n.byName[box].start() }
func (n *network) Pause(box string) error  { return n.byName[box].pause() }
func (n *network) Resume(box string) error { return n.byName[box].resume() }

func (n *network) PIDs() []int {
	var pids []int
	for _, b := range n.boxes {
		pids = append(pids, b.pids()...)
	}
	return pids
}

func (n *network) PIDsOf(box string) []int { return n.byName[box].pids() }

func (b *box) pids() (pids []int) {
	for _, p := range b.running() {
		pids = append(pids, p.PID())
	}
	return pids
}

func (n *network) Close() error {
	err := n.each(len(n.boxes), (*box).kill)
	n.stop()
	n.maintaining.Wait()
	n.client.CloseIdleConnections()
	if n.origin != nil {
		err = errors.Join(err, n.origin.server.Close())
	}
	if n.ground != nil {
		err = errors.Join(err, n.ground.Close())
	}
	return errors.Join(err, os.RemoveAll(n.memoryDir))
}
