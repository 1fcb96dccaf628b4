// Package packets joins boxes by links that shape IP packets, so that the kernel's own TCP and UDP run
// from end to end. lab/bench/README.md says what it models and what it leaves out.
//
// Each host has a network namespace, and a virtual Ethernet cable to the lab's. The kernel carries what a
// host exchanges with the lab, which is how clients reach it. What it sends to other hosts is taken off the
// cable by a few goroutines, the carriers, which put it on the other's cable when package shape says so.
//
// None of that needs root, or touches the machine's own network: see Isolate.
package packets

import (
	"fmt"

	"harborline.example/tidewater/internal/devnet"
	"harborline.example/tidewater/internal/devnet/links"
)

// TCP is how the hosts' kernels are set up.
type TCP string

const (
	// Stock is cubic, with slow start after idle. A program can't choose otherwise, whatever this machine allows.
	Stock TCP = "stock"
	// Tuned is BBR, with no slow start after idle.
	Tuned TCP = "tuned"
)

// ParseTCP reads a flag's value.
func ParseTCP(s string) (TCP, error) {
	if tcp := TCP(s); tcp == Stock || tcp == Tuned {
		return tcp, nil
	}
	return "", fmt.Errorf("TCP is either %s or %s, not %q", Stock, Tuned, s)
}

// A Network is a running set of hosts, which are a topology's boxes and endpoints.
// Its methods may be called concurrently.
type Network interface {
	// A host's IP is the same for this process and, unless it is behind NAT, for other hosts. The programs
	// that a thread starts once it has entered a host have no privileges.
	devnet.Hosts
	// Within calls do on a thread inside a host. The sockets that it opens stay there.
	Within(host string, do func() error) error
	// ByRadio gives the way in which riders reach the hosts over radio links, which are all like the last that it was given.
	ByRadio(Radio) Dialer
}

// Hosts is a devnet.Config's StartHosts. With no tcp it is nil, which leaves the boxes on the stream relay.
func Hosts(tcp TCP, behindNAT ...string) func(links.Topology) (devnet.Hosts, error) {
	if tcp == "" {
		return nil
	}
	return func(t links.Topology) (devnet.Hosts, error) { return Start(t, tcp, behindNAT...) }
}
