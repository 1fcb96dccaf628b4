// Package dev is `tidewater dev`: a network on one machine, to try things on.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"harborline.example/tidewater/internal/devnet"
	"harborline.example/tidewater/internal/devnet/demo"
	"harborline.example/tidewater/internal/devnet/links"
)

// Options are the command's flags.
type Options struct {
	Dir string
	// Shape's zero fields keep what Dir last had, or take DefaultShape's.
	Shape     Shape
	IdleAfter time.Duration
	// Empty leaves out the demo.
	Empty bool
	// Binary is the tidewater program, and Command is how the user would type it.
	Binary, Command string
	Out             io.Writer
	// StartHosts is as in devnet.Config.
	StartHosts func(links.Topology) (devnet.Hosts, error)
}

// Run runs a network until ctx ends.
func Run(ctx context.Context, o Options) error {
	lock, err := takeOver(o.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	shape, err := o.Shape.settle(o.Dir)
	if err != nil {
		return err
	}
	if o.IdleAfter == 0 && !o.Empty {
		o.IdleAfter = demo.IdleAfter
	}
	fmt.Fprintf(o.Out, "Starting %d boxes in %d sites, in %s\n", shape.Sites*shape.Boxes, shape.Sites, o.Dir)
	began := time.Now()
	network, err := devnet.Start(ctx, devnet.Config{
		Dir:        o.Dir,
		Binary:     o.Binary,
		Topology:   shape.topology(),
		DiskMB:     func(string) int64 { return shape.DiskMB },
		IdleAfter:  o.IdleAfter,
		Trusted:    shape.trusts,
		Progress:   progress(o.Out),
		StartHosts: o.StartHosts,
	})
	if err == nil {
		err = errors.Join(o.host(ctx, network, began), network.Close())
	}
	if ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) {
		return nil // stopping half way through the start is no failure
	}
	return err
}

func (o Options) host(ctx context.Context, network *devnet.Net, began time.Time) error {
	o.Empty = o.Empty || !network.CanForm()
	harborline := demo.New(network.Boxes(), network.Token())
	console := &console{ctx: ctx, network: network, demo: harborline}
	if !o.Empty {
		console.state.Featured = demo.TrainObject
	}
	control, err := serveControl(console)
	if err != nil {
		return err
	}
	defer control.Close()
	if !o.Empty {
		if err := harborline.Publish(ctx); err != nil {
			return fmt.Errorf("publishing the demo: %w", err)
		}
	}
	cluster := describe(network, "http://"+control.Addr)
	if err := writeJSON(filepath.Join(o.Dir, clusterFile), cluster); err != nil {
		return err
	}
	fmt.Fprintf(o.Out, "Ready in %.1f s.\n", time.Since(began).Seconds())
	o.welcome(cluster)
	if !network.CanForm() {
		fmt.Fprintln(o.Out, "With under three trusted boxes in two sites, a new network refuses every read and write. Raise --trusted or --trusted-sites.")
	}
	go o.reportDeaths(ctx, network)
	if !o.Empty {
		harborline.Ride(ctx)
	}
	<-ctx.Done()
	fmt.Fprintln(o.Out, "Stopping. Start again on the same directory to carry on.")
	return nil
}

// reportDeaths tells the user, who would otherwise find a crash only by its effects.
func (o Options) reportDeaths(ctx context.Context, network *devnet.Net) {
	reported := map[string]bool{}
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		for _, b := range network.Boxes() {
			if b.PID == 0 && !reported[b.Name] && ctx.Err() == nil {
				reported[b.Name] = true
				fmt.Fprintf(o.Out, "%s has stopped. Its log is %s, and its argv in %s starts it again.\n", b.Name, b.Log, clusterFile)
			}
		}
	}
}

// takeOver makes dir this process's until the file that it returns is closed.
func takeOver(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("a network is already running in %s; stop it, or choose another --dir (%w)", dir, err)
	}
	if err := os.Remove(filepath.Join(dir, clusterFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		lock.Close()
		return nil, err
	}
	return lock, nil
}

// progress reports now and then, so a quick start prints nothing.
func progress(out io.Writer) func(ready, total int) {
	const interval = 3 * time.Second
	last := time.Now()
	return func(ready, total int) {
		if time.Since(last) >= interval {
			last = time.Now()
			fmt.Fprintf(out, "  %d of %d ready\n", ready, total)
		}
	}
}
