// Package hit measures what it costs to serve an object that is already held: by a real box, and by
// an nginx cache in front of that box, on the same cores. It needs Linux, nginx, wrk and taskset.
package hit

import (
	"context"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"
)

// Options describes a measurement.
type Options struct {
	// Binary is the tidewater program.
	Binary string
	// ServerCores and ClientCores are lists for taskset. There should be two server cores, apart from the client's.
	ServerCores, ClientCores string
	// Connections is how many wrk keeps busy.
	Connections int
	// Flood is how long wrk runs for each row, and Trickle how long the slow reads do. Zero leaves those rows out.
	Flood, Trickle time.Duration
}

// sizes are the objects' lengths in bytes.
func sizes() []int { return []int{1 << 10, 64 << 10} }

// Run prints a row for each server, scheme, size and rate.
func Run(ctx context.Context, o Options, out io.Writer) error {
	dir, err := os.MkdirTemp("", "tidewater-hit-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	s, err := setUp(ctx, o, dir)
	defer s.close()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(out, 0, 0, 1, ' ', tabwriter.AlignRight)
	defer table.Flush()
	fmt.Fprintln(table, "\tKB\tserver\treads/s\tx nginx\tp50 µs\tp99 µs\tCPU µs\twake-ups\tPSS MB\t")
	for _, scheme := range []string{"http", "https"} {
		servers, err := s.serve(ctx, scheme)
		if err != nil {
			return err
		}
		compare := func(size int, load load, length time.Duration) error {
			var peer figures
			for i, server := range servers {
				f, err := measure(ctx, server, size, load, length)
				if err != nil {
					return fmt.Errorf("%s over %s: %w", server.name, scheme, err)
				}
				if i == 0 {
					peer = f
				}
				fmt.Fprintf(table, "%s\t%d\t%s\t%.0f\t%.2f\t%d\t%d\t%.1f\t%.2f\t%.0f\t\n", scheme, size>>10, server.name, f.perSecond, f.perSecond/max(1, peer.perSecond),
					f.p50.Microseconds(), f.p99.Microseconds(), float64(f.used.cpu)/1e3/float64(f.reads), float64(f.used.wakeUps)/float64(f.reads), float64(f.used.pssBytes)/1e6)
			}
			return nil
		}
		if o.Trickle > 0 && scheme == "http" {
			for _, load := range []load{rest, trickle} {
				if err := compare(sizes()[0], load, o.Trickle); err != nil {
					return err
				}
			}
		}
		for _, size := range sizes() {
			if o.Flood > 0 {
				if err := compare(size, flood(o.ClientCores, o.Connections), o.Flood); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// figures is the outcome of one load. used is all that the server used meanwhile, its background work included.
type figures struct {
	reads     int
	perSecond float64
	p50, p99  time.Duration
	used      use
}

// A load reads a URL over and over. Any answer but the object is an error.
type load func(ctx context.Context, url string, length time.Duration) (figures, error)

func measure(ctx context.Context, s server, size int, run load, length time.Duration) (figures, error) {
	before := useOf(s.pid)
	f, err := run(ctx, s.url+path(size), length)
	f.used = useOf(s.pid).since(before)
	return f, err
}

func path(size int) string { return fmt.Sprintf("/maps/central/level-%d.png", size) }
