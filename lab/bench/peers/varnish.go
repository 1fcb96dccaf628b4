package peers

import (
	"context"
	_ "embed"
	"fmt"
	"net/http"
	"path/filepath"
	"time"
)

//go:embed varnish.vcl.tmpl
var varnishTemplate string

const (
	// edgeHitsPerShield: an edge keeps an object once its shield has served it this often for each shield in the site.
	edgeHitsPerShield = 8
	// probesPerSecond bounds the whole network's health probes, each of which is a new connection.
	probesPerSecond = 1000
	// mostThreads bounds the whole network's. A miss holds threads for as long as a cut lasts.
	mostThreads = 18_000
)

type varnish struct{}

func (varnish) program() string { return "varnishd" }
func (varnish) hasTLS() bool    { return false }

func (varnish) configure(s setup) ([]string, error) {
	file := filepath.Join(s.RunDir, "varnish.vcl")
	args := []string{
		"-F", "-f", file, "-n", s.FastDir, "-T", "none",
		"-j", "none", // stay the user that we are, who may be the only one able to reach the folder
		"-a", "edge=" + s.Addr, "-a", "shield=" + s.ShieldAddr,
		"-s", fmt.Sprintf("malloc,%d", max(s.DiskBytes, 1<<20)), // it takes no less
	}
	for _, parameter := range []string{
		// The default 200 threads, in each of 150 boxes, would use up the machine's process ids.
		"thread_pools=1", "thread_pool_min=24", fmt.Sprint("thread_pool_max=", min(1000, max(100, mostThreads/s.Boxes))),
		"thread_pool_timeout=10", "thread_queue_limit=1000",
		"timeout_linger=0.002", // an idle connection gives its thread back
		"timeout_idle=3600", "backend_idle_timeout=3600", "listen_depth=4096", "connect_timeout=1",
		"nuke_limit=1000000", // a large object may push out thousands of small ones
		"vcc_err_unref=off",  // a box that is alone in its site has nobody to probe
		"shortlived=0", "http_gzip_support=off", "vsl_space=1M",
		"cli_timeout=3600", // or a pause would make the manager restart its child, with an empty cache
	} {
		args = append(args, "-p", parameter)
	}
	return args, render(file, varnishTemplate, struct {
		setup
		Fetches, EdgeHits, UplinkBytesPerMs int
		ProbeInterval                       time.Duration
	}{
		setup:            s,
		Fetches:          fetchesPerBox,
		EdgeHits:         edgeHitsPerShield * len(s.Shields),
		UplinkBytesPerMs: max(1, int(s.UplinkMbit*125)),
		ProbeInterval:    max(500*time.Millisecond, time.Duration(s.Pairs)*time.Second/probesPerSecond),
	})
}

func (varnish) maintain(context.Context, *http.Client, setup) {}
