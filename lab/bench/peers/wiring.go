package peers

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"strings"
	"time"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/lab/bench/system"
	"harborline.example/tidewater/lab/bench/workload"
)

// originHost can't be a box's name, which always ends in a number.
const originHost = "origin"

// A setup is all that one box's configuration is made from.
type setup struct {
	system.Box
	ShieldAddr string   // where other boxes ask
	TLS        *secured // nil if riders use none
	RunDir     string   // for configuration and logs, which a wiped disk doesn't lose
	FastDir    string   // in memory, if possible; the program must make it
	DiskBytes  int64
	UplinkMbit float64
	SliceBytes int64
	// NextSlices has the slice to fetch ahead of a player, by where its last range ended. It is empty if none is to be.
	NextSlices map[int64]string
	// Pauses says that the workload pauses a box of this site, so a shield's silence may mean more than a slow link.
	Pauses bool

	Shields []upstream // the site's, in the same order on every box
	Parents []upstream // the regional parent's shields, if there is one
	Origin  string
	// OriginRTT is the round trip of a miss that goes all the way.
	OriginRTT time.Duration
	// PaceMbit, unless zero, is the rate at which the origin is to send each answer.
	PaceMbit float64
	// Boxes and Pairs, the routes from a box to a shield, are counted over the whole network.
	Boxes, Pairs int
}

// An upstream is another box's shield, as seen through the links.
type upstream struct {
	Addr string
	Self bool
}

// wire starts the links and the origin, and gives every box its addresses and routes.
func (n *network) wire(ctx context.Context, config system.Config, o Options) (err error) {
	w := config.Workload
	l := newLayout(config.Workload, o.Regions)
	paused, err := pausedSites(w)
	if err != nil {
		return err
	}
	n.ranges, err = surveyRanges(w)
	if err != nil {
		return err
	}
	var nextSlices map[int64]string
	if !o.NoPrefetch {
		nextSlices = n.ranges.nextSlices()
	}
	topology := system.Topology(w)
	topology.Endpoints = []links.Endpoint{{Name: originHost, Site: l.origin, Mbit: config.OriginMbit, BehindUplink: config.OriginMbit == 0}}
	boxes := 0
	pairs := 0
	for _, site := range w.Sites {
		boxes += site.Boxes
		pairs += site.Boxes * (len(shields(site)) - 1 + len(shields(l.parents[site.Name])))
	}
	n.memoryDir = memoryFolder(boxes)
	n.ground, err = newGround(ctx, config, topology)
	if err != nil {
		return err
	}
	listener, err := n.ground.listenAtOrigin()
	if err != nil {
		return err
	}
	n.origin = startOrigin(listener)
	tls, err := secure(config)
	if err != nil {
		return err
	}
	for _, site := range w.Sites {
		parent, regional := l.parents[site.Name]
		rtt := topology.RTT(site.Name, l.origin)
		if regional {
			rtt = topology.RTT(site.Name, parent.Name) + topology.RTT(parent.Name, l.origin)
		}
		for _, name := range site.BoxNames() {
			dir := filepath.Join(config.Dir, name)
			edge, shield, tlsAddr := n.ground.addrs(name)
			b := &box{host: n.ground.host(name), setup: setup{
				Box:        system.Box{Name: name, Site: site.Name, Addr: edge, TLSAddr: tlsAddr, DataDir: filepath.Join(dir, "data"), Log: filepath.Join(dir, name+".log")},
				ShieldAddr: shield, RunDir: dir, FastDir: filepath.Join(cmp.Or(n.memoryDir, config.Dir), name+".work"),
				DiskBytes: site.DiskBytes(), UplinkMbit: site.UplinkMbit, SliceBytes: n.ranges.sliceBytes, OriginRTT: rtt, Boxes: boxes, Pairs: pairs,
				Pauses: paused[site.Name], NextSlices: nextSlices, TLS: tls,
			}}
			if !o.Unpaced {
				b.PaceMbit = min(site.UplinkMbit, site.BoxMbit)
			}
			n.boxes = append(n.boxes, b)
			n.byName[name] = b
			if err := os.MkdirAll(b.DataDir, 0o755); err != nil {
				return err
			}
			b.Origin, err = n.ground.route(name, originHost, n.origin.addr)
			if err != nil {
				return err
			}
			b.Shields, err = n.routes(name, site)
			if err != nil {
				return err
			}
			b.Parents, err = n.routes(name, parent)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// routes opens a way from one box to each of a site's shields.
func (n *network) routes(from string, site workload.Site) (routes []upstream, err error) {
	for _, to := range shields(site) {
		_, shield, _ := n.ground.addrs(to)
		u := upstream{Addr: shield, Self: to == from}
		if !u.Self {
			u.Addr, err = n.ground.route(from, to, u.Addr)
			if err != nil {
				return nil, err
			}
		}
		routes = append(routes, u)
	}
	return routes, nil
}

// pausedSites finds the sites in which the workload pauses a box.
func pausedSites(w *workload.Workload) (map[string]bool, error) {
	sites := map[string]bool{}
	for e, err := range w.Events {
		if err != nil {
			return nil, err
		}
		if e.Op == workload.Pause {
			sites[e.Box[:strings.LastIndexByte(e.Box, '-')]] = true // "site-3" or "site-*"
		}
	}
	return sites, nil
}
