//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// acceptPause follows a failure to accept a connection.
const acceptPause = 50 * time.Millisecond

// wires carry what boxes send each other, on its way to dev's relay, and so can make the cuts that dev can't,
// turn away connections as NAT does, and give a box another address. A box is put on them by its --proxy.
type wires struct {
	hidden  []string                                   // the sites that take no connection from outside
	sockets sync.Map                                   // by the address at which a box is now dialled
	eras    map[string]*atomic.Int32                   // by site: how often its router has forgotten its connections
	holds   atomic.Pointer[func(from, to string) bool] // by site; nil for no cut
}

// A socket is where a box really listens.
type socket struct {
	site    string
	address netip.AddrPort
}

func newWires(boxes []*box, hidden []string) *wires {
	w := &wires{hidden: hidden, eras: map[string]*atomic.Int32{}}
	for _, b := range boxes {
		address := netip.MustParseAddrPort(b.flag("--advertise"))
		w.sockets.Store(address, socket{site: b.Site, address: address})
		w.eras[b.Site] = &atomic.Int32{}
	}
	return w
}

// putOnWires restarts every box on the wires, unless that has been done, and reports whether the network is whole.
func (t *trial) putOnWires() bool {
	if t.wires != nil {
		return true
	}
	t.wires = newWires(t.net.Boxes, t.hiddenSites)
	t.restartWith(t.net.Boxes, "--proxy", func(b *box) string { return t.wires.open(b.Site, b.flag("--proxy")) })
	return t.mend()
}

// readdress gives a box's next address. Nothing answers at its last any more.
func (w *wires) readdress(b *box) string {
	old := netip.MustParseAddrPort(b.flag("--advertise"))
	next := netip.AddrPortFrom(old.Addr().Next(), old.Port())
	listening, _ := w.sockets.LoadAndDelete(old)
	w.sockets.Store(next, listening)
	return next.String()
}

// forget silently ends every connection between a site and the others. New ones work.
func (w *wires) forget(site string) { w.eras[site].Add(1) }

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
	found, exists := w.sockets.Load(netip.AddrPortFrom(netip.AddrFrom4([4]byte(request[4:8])), binary.BigEndian.Uint16(request[8:])))
	dialled, _ := found.(socket)
	if !exists || dialled.site != site && slices.Contains(w.hidden, dialled.site) {
		io.Copy(io.Discard, near) // no answer, until the caller gives up
		return
	}
	copy(request[4:8], dialled.address.Addr().AsSlice())
	w.await(site, dialled.site)
	era := func() int32 { return w.eras[site].Load() + w.eras[dialled.site].Load() }
	opened := era()
	isForgotten := func() bool { return site != dialled.site && era() != opened }
	far.Write(request)
	var both sync.WaitGroup
	both.Go(func() { w.carry(far, near, site, dialled.site, isForgotten) })
	w.carry(near, far, dialled.site, site, isForgotten)
	both.Wait()
}

// carry holds bytes, and the news of a close, for as long as their direction is cut. It drops both once the connection is forgotten.
func (w *wires) carry(to, from net.Conn, fromSite, toSite string, isForgotten func() bool) {
	for buffer := make([]byte, 8<<10); ; {
		n, readErr := from.Read(buffer)
		w.await(fromSite, toSite)
		if isForgotten() {
			io.Copy(io.Discard, from)
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			to.Close()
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
