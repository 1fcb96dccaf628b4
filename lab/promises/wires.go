//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
)

// acceptPause follows a failure to accept a connection.
const acceptPause = 50 * time.Millisecond

// wires carry what boxes send each other, on its way to dev's relay, and so can make the cuts that dev can't.
// A box is put on them by its --proxy.
type wires struct {
	sites map[string]string                          // by the address at which a box is dialled
	holds atomic.Pointer[func(from, to string) bool] // by site; nil for no cut
}

func newWires(boxes []*box) *wires {
	w := &wires{sites: map[string]string{}}
	for _, b := range boxes {
		w.sites[b.flag("--advertise")] = b.Site
	}
	return w
}

// open gives a SOCKS5 address that stands for a box's own proxy.
func (w *wires) open(site, proxy string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		abort(err)
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil { // as when descriptors run out. To stop would be a cut that the record lacks.
				fmt.Println("a wire could not accept a connection:", err)
				time.Sleep(acceptPause)
				continue
			}
			go w.connect(near, site, proxy)
		}
	}()
	return listener.Addr().String()
}

// connect passes on the greeting, its answer and the request, to learn from the last who is dialled.
func (w *wires) connect(near net.Conn, site, proxy string) {
	const (
		greetingBytes = 3
		answerBytes   = 2
		requestBytes  = 10 // for an IPv4 address
	)
	defer near.Close()
	far, err := net.Dial("tcp", proxy)
	if err != nil {
		return
	}
	defer far.Close()
	io.CopyN(far, near, greetingBytes)
	io.CopyN(near, far, answerBytes)
	request := make([]byte, requestBytes)
	if _, err := io.ReadFull(near, request); err != nil {
		return
	}
	dialled := w.sites[netip.AddrPortFrom(netip.AddrFrom4([4]byte(request[4:8])), binary.BigEndian.Uint16(request[8:])).String()]
	w.await(site, dialled)
	far.Write(request)
	go w.carry(far, near, site, dialled)
	w.carry(near, far, dialled, site)
}

// carry holds bytes, and the news of a close, for as long as their direction is cut.
func (w *wires) carry(to, from net.Conn, fromSite, toSite string) {
	defer to.Close()
	for buffer := make([]byte, 8<<10); ; {
		n, readErr := from.Read(buffer)
		w.await(fromSite, toSite)
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
	}
}

func (w *wires) await(from, to string) {
	for holds := w.holds.Load(); holds != nil && (*holds)(from, to); holds = w.holds.Load() {
		time.Sleep(50 * time.Millisecond)
	}
}

// cut holds what the first sites send to the second, and perhaps what comes back.
func (w *wires) cut(senders, receivers []string, bothWays bool) {
	holds := func(from, to string) bool {
		return slices.Contains(senders, from) && slices.Contains(receivers, to) ||
			bothWays && slices.Contains(senders, to) && slices.Contains(receivers, from)
	}
	w.holds.Store(&holds)
}

func (w *wires) heal() { w.holds.Store(nil) }
