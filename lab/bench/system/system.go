// Package system is what the lab needs from anything that it measures: Tidewater, or a
// network of caches. The lab itself plays the reads, injects the faults and checks the answers.
package system

import (
	"context"
	"net/http"
	"time"

	"harborline.example/tidewater/internal/devnet"
	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/packets"
	"harborline.example/tidewater/lab/bench/workload"
)

// Config is what a system is started with.
type Config struct {
	Workload *workload.Workload
	// Dir is an empty scratch folder with an absolute path. The lab removes it.
	Dir string
	// Binary is the tidewater program. Caches ignore it.
	Binary string
	// OriginMbit, unless zero, gives a cache network's origin a link of its own.
	OriginMbit float64
	// Packets, unless empty, puts the system on packet links with that TCP, and not on the stream relay.
	Packets packets.TCP
	// IdleAfter, unless zero, is the boxes' --idle-after. Caches ignore it.
	IdleAfter time.Duration
	// Certificate, unless nil, is for the boxes to serve TLS with, at their TLSAddr.
	Certificate *Certificate
	// Share, unless nil, is this machine's part of the network. Only Tidewater can be divided.
	Share *devnet.Share
}

// A Starter starts a system's links and processes, and returns when it can take publishes.
// If it fails, it leaves no process behind. Cancelling ctx later need not stop the system: Close does.
type Starter func(ctx context.Context, config Config) (System, error)

// A Box is one of a system's boxes, as a client or an auditor finds it.
type Box struct {
	Name, Site string
	// Addr is the host:port where clients speak HTTP/1.1. It survives a restart.
	Addr string
	// TLSAddr is where they speak HTTP/1.1 or HTTP/2 by TLS, if the system has a Certificate. Addr may then take nothing else.
	TLSAddr string
	// DataDir is the box's disk: what a wipe empties, a backup copies and corruption strikes.
	DataDir string
	// MetricsURL, if there is one, serves Prometheus text.
	MetricsURL string
	// Log, if there is one, is the file that takes the box's output.
	Log string
	// Remote is set for a box on another machine, which has only an Addr.
	Remote bool
}

// A System is a running network. Its methods may be called concurrently, though never two faults on one box.
type System interface {
	// Boxes lists every box, in the workload's order.
	Boxes() []Box
	// Links is the shaped network between the boxes.
	Links() Links

	// Preload publishes an object before the clock starts. It may take any short cut.
	Preload(ctx context.Context, box string, c content.Content) (version uint64, err error)
	// Settle returns once every box is ready to serve all that was preloaded.
	Settle(ctx context.Context) error
	// Publish makes one attempt to publish through box, and fails as Put does. by is the publisher's own client, or nil.
	// A system with no version numbers of its own returns c.Number.
	Publish(ctx context.Context, by *http.Client, box string, c content.Content) (version uint64, err error)

	// Pinned reports whether clients are told each name's newest acknowledged version for free,
	// and ask for it by its immutable Target. Such a system is not held to the floor.
	Pinned() bool
	// Target is the escaped path and query that reads exactly that version of name,
	// or the newest if version is zero.
	Target(name string, version uint64) string

	// Kill returns once the box's processes are gone. Killing a dead box does nothing.
	Kill(box string) error
	// Start starts a killed box on the disk that it has, and need not wait until it serves.
	Start(box string) error
	Pause(box string) error
	Resume(box string) error

	// PIDs lists the system's running processes. The lab finds their descendants by itself.
	PIDs() []int
	// PIDsOf lists one box's.
	PIDsOf(box string) []int
	// Close stops every process, paused ones too, and the links.
	Close() error
}

// A Runner is a System that can run services. Only such a one can play a workload that has calls.
type Runner interface {
	PublishService(ctx context.Context, name, module string) error
}

// An Inspected System has one process for each box, which Go's profiler can look into.
type Inspected interface {
	// BoxesByPID names the running processes.
	BoxesByPID() map[int]string
	// Profiler must be asked for while the network is whole.
	Profiler(ctx context.Context, box string) (Profiler, error)
}

// A Profiler takes one box's profile, named as under /debug/pprof/.
type Profiler func(ctx context.Context, profile string) ([]byte, error)

// A Rationed System depends on the lab for more than its links, and can say whether the lab fell short.
type Rationed interface {
	Shortages() []string
}
