// Package subject runs Tidewater itself as a system for the lab to measure, through nothing but its public interface.
package subject

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/devnet"
	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/packets"
	"harborline.example/tidewater/lab/bench/system"
)

const (
	// idlePerBox connections carry the preload, and stay warm for the run's publishes.
	idlePerBox = 8
	// settleWithin is six times what a new version is promised to take.
	settleWithin = time.Minute
	settlePoll   = 50 * time.Millisecond
)

type network struct {
	*devnet.Net
	boxes []system.Box
	urls  map[string]string
	http  *http.Client

	mu sync.Mutex
	// lastName has lastVersion, the highest of the preload.
	lastName    string
	lastVersion uint64
}

// Tidewater starts boxes, with a share of the sites behind NAT. Any share but zero needs packet links.
func Tidewater(share float64) system.Starter {
	return func(ctx context.Context, config system.Config) (system.System, error) {
		return start(ctx, config, share)
	}
}

func start(ctx context.Context, config system.Config, natShare float64) (system.System, error) {
	diskMB := map[string]int64{}
	for _, site := range config.Workload.Sites {
		diskMB[site.Name] = max(1, int64(site.DiskMB))
	}
	idle, err := idleAfter(ctx, config)
	if err != nil {
		return nil, err
	}
	hasUnkept, err := offersUnkept(ctx, config.Binary)
	if err != nil {
		return nil, err
	}
	var https *devnet.HTTPS
	if c := config.Certificate; c != nil {
		https = &devnet.HTTPS{CertFile: c.CertFile, KeyFile: c.KeyFile, Client: c.Client()}
	}
	topology := system.Topology(config.Workload)
	isTrusted := func(box string) bool { return slices.Contains(config.Workload.Trusted, box) }
	hosts := packets.Hosts(config.Packets, packets.ChooseNAT(topology, natShare, isTrusted)...)
	net, err := devnet.Start(ctx, devnet.Config{Dir: config.Dir, Binary: config.Binary, HTTPS: https, Topology: topology,
		DiskMB: func(site string) int64 { return diskMB[site] }, IdleAfter: idle, Share: config.Share, StartHosts: hosts, Trusted: isTrusted})
	if err != nil {
		return nil, err
	}
	n := &network{Net: net, urls: map[string]string{}, http: &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: idlePerBox, WriteBufferSize: 64 << 10, TLSClientConfig: config.Certificate.Client()}}}
	for _, box := range net.Boxes() {
		n.urls[box.Name] = box.URL
		_, addr, _ := strings.Cut(box.URL, "://")
		n.boxes = append(n.boxes, system.Box{Name: box.Name, Site: box.Site, Addr: addr, TLSAddr: addr,
			DataDir: box.DataDir, MetricsURL: box.AdminURL + "/metrics", Log: box.Log, Remote: box.Remote})
	}
	if hasUnkept {
		err = n.allowUnkept(ctx, config.Workload)
	}
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func (n *network) Boxes() []system.Box { return n.boxes }

func (n *network) Pinned() bool { return false }

func (n *network) Target(name string, version uint64) string {
	if version == 0 {
		return system.Path(name)
	}
	return system.Path(name) + "?version=" + strconv.FormatUint(version, 10)
}

func (n *network) Publish(ctx context.Context, by *http.Client, box string, c content.Content) (uint64, error) {
	header, err := system.Put(ctx, cmp.Or(by, n.http), n.urls[box]+system.Path(c.Name), n.Token(), c)
	if err != nil {
		return 0, err
	}
	version, _ := strconv.ParseUint(header.Get("Tidewater-Version"), 10, 64) // zero is reported as a wrong answer
	return version, nil
}

func (n *network) Preload(ctx context.Context, box string, c content.Content) (uint64, error) {
	version, err := n.preloadOnce(ctx, box, c)
	n.mu.Lock()
	defer n.mu.Unlock()
	if version > n.lastVersion {
		n.lastName = c.Name
		n.lastVersion = version
	}
	return version, err
}

// preloadOnce may be called again after a failure that did publish after all. Its condition keeps that to one version.
func (n *network) preloadOnce(ctx context.Context, box string, c content.Content) (uint64, error) {
	client := &http.Client{Transport: onlyIfAbsent{n.http.Transport}}
	header, err := system.Put(ctx, client, n.urls[box]+system.Path(c.Name), n.Token(), c)
	if refusal, ok := err.(*system.Refusal); ok && refusal.Status == http.StatusPreconditionFailed {
		header, err = n.head(ctx, box, c.Name, 0)
	}
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(header.Get("Tidewater-Version"), 10, 64)
}

type onlyIfAbsent struct{ http.RoundTripper }

func (t onlyIfAbsent) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("If-None-Match", "*")
	return t.RoundTripper.RoundTrip(request)
}

// Settle asks every box for the last version preloaded. Versions are positions in one
// log, so a box that has that one has them all. A HEAD is not demand, and draws no copy.
func (n *network) Settle(ctx context.Context) error {
	if n.lastVersion == 0 {
		return nil
	}
	deadline := time.Now().Add(settleWithin)
	group, ctx := errgroup.WithContext(ctx)
	for _, box := range n.boxes {
		if box.Remote {
			continue
		}
		group.Go(func() error {
			for ; ; time.Sleep(settlePoll) {
				_, err := n.head(ctx, box.Name, n.lastName, n.lastVersion)
				if err == nil {
					return nil
				} else if ctx.Err() != nil || time.Now().After(deadline) {
					return fmt.Errorf("%s doesn't serve %s, which was preloaded: %w", box.Name, n.lastName, err)
				}
			}
		})
	}
	return group.Wait()
}

func (n *network) head(ctx context.Context, box, name string, least uint64) (http.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, settleWithin)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, n.urls[box]+system.Path(name), nil)
	if err != nil {
		return nil, err
	}
	if least > 0 {
		request.Header.Set("Tidewater-Min-Version", strconv.FormatUint(least, 10))
	}
	answer, err := n.http.Do(request)
	if err != nil {
		return nil, err
	}
	answer.Body.Close()
	if stale := answer.Header.Get("Tidewater-Stale"); answer.StatusCode != http.StatusOK || stale != "" {
		return nil, fmt.Errorf("a HEAD got %s, with Tidewater-Stale %q", answer.Status, stale)
	}
	return answer.Header, nil
}

func (n *network) PIDs() []int {
	var pids []int
	for _, box := range n.Net.Boxes() {
		if box.PID != 0 {
			pids = append(pids, box.PID)
		}
	}
	return pids
}

func (n *network) Close() error {
	n.http.CloseIdleConnections()
	return n.Net.Close()
}
