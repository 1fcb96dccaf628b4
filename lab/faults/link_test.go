//go:build faults

package faults

import (
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// A link joins two sites, and can be broken while both still reach all the rest, as when one tunnel is down.
// The network's own cuts can't do that, so the sites' boxes dial through this on their way to its proxies. On packet links their machines drop the packets.
type link struct {
	tr    *trial
	sites [2]string
	// broken is locked while the link is. Bytes wait for it, as they would be sent again after a loss.
	broken sync.RWMutex
}

// tap restarts the boxes of two sites, so that the link between them can be broken.
func (tr *trial) tap(one, other string) *link {
	l := &link{tr: tr, sites: [2]string{one, other}}
	if l.isOfPackets() {
		if tr.Routed != nil {
			tr.t.Skip("sites behind NAT have no link between them")
		}
		return l
	}
	for i, site := range l.sites {
		var beyond []string
		for _, b := range tr.Site(l.sites[1-i]) {
			beyond = append(beyond, flagOf(b, "--peer-listen"))
		}
		for _, b := range tr.Site(site) {
			at := slices.Index(b.Argv, "--proxy")
			tr.kill(b)
			b.Argv[at+1] = l.listen(b.Argv[at+1], beyond)
			tr.revive(b)
			b.AwaitReady()
		}
	}
	return l
}

func (l *link) isOfPackets() bool { return !slices.Contains(l.tr.Boxes[0].Argv, "--proxy") }

// filter runs an nftables script on each box's machine, for each address beyond the link.
func (l *link) filter(script func(beyond netip.Addr) string) {
	for i, site := range l.sites {
		for _, b := range l.tr.Site(site) {
			for _, other := range l.tr.Site(l.sites[1-i]) {
				beyond := netip.MustParseAddrPort(flagOf(other, "--peer-listen")).Addr()
				harness.Must(l.tr.t, b.OnMachine(exec.Command("nft", script(beyond)).Run))
			}
		}
	}
}

// listen stands in front of a SOCKS proxy. Connections to the addresses beyond cross the link.
func (l *link) listen(proxy string, beyond []string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.Must(l.tr.t, err)
	l.tr.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			dialler, err := listener.Accept()
			if err != nil {
				return
			}
			go l.carry(dialler, proxy, beyond)
		}
	}()
	return listener.Addr().String()
}

func (l *link) carry(dialler net.Conn, proxy string, beyond []string) {
	// SOCKS5 with no password: a greeting, its answer, and then a request that ends in an IPv4 address and a port.
	const (
		greetingBytes = 3
		answerBytes   = 2
		requestBytes  = 10
	)
	defer dialler.Close()
	onward, err := net.Dial("tcp", proxy)
	if err != nil {
		return
	}
	defer onward.Close()
	io.CopyN(onward, dialler, greetingBytes)
	io.CopyN(dialler, onward, answerBytes)
	request := make([]byte, requestBytes)
	if _, err := io.ReadFull(dialler, request); err != nil {
		return
	}
	to := netip.AddrPortFrom(netip.AddrFrom4([4]byte(request[4:8])), binary.BigEndian.Uint16(request[8:]))
	if slices.Contains(beyond, to.String()) {
		dialler = crossing{Conn: dialler, link: l}
		onward = crossing{Conn: onward, link: l}
	}
	onward.Write(request)
	go func() {
		io.Copy(dialler, onward)
		dialler.Close()
	}()
	io.Copy(onward, dialler)
}

// A crossing is one end of a connection over a link. Nothing reaches it while that is broken, not even a hang-up.
type crossing struct {
	net.Conn
	link *link
}

func (c crossing) await() {
	c.link.broken.RLock()
	defer c.link.broken.RUnlock()
}

func (c crossing) Write(p []byte) (int, error) {
	c.await()
	return c.Conn.Write(p)
}

func (c crossing) Close() error {
	c.await()
	return c.Conn.Close()
}

// sever breaks the link until mend is called, or the test ends.
func (l *link) sever() (mend func()) {
	l.tr.open(judge.Outage{What: "broken-link", Sites: l.sites[:1], Beyond: l.sites[1:]}, nil)
	l.broken.Lock()
	if l.isOfPackets() {
		l.filter(func(beyond netip.Addr) string {
			return "add table ip broken; add chain ip broken in { type filter hook input priority 0; }; add rule ip broken in ip saddr " + beyond.String() + " drop"
		})
	}
	mend = sync.OnceFunc(func() {
		if l.isOfPackets() {
			l.filter(func(netip.Addr) string { return "flush table ip broken" })
		}
		l.broken.Unlock()
		l.tr.end(nil)
	})
	l.tr.t.Cleanup(mend)
	return mend
}

// Each end takes the other for dead, and all the rest hear both. Nothing may be copied and deleted over and over, and
// a real death meanwhile must still be made good.
func TestOneLinkIsBroken(t *testing.T) {
	const (
		// grace is that of a silent holder. watchedFor has room for two rounds of copying and deleting after it.
		grace      = 30 * time.Second
		watchedFor = 70 * time.Second
	)
	t.Parallel()
	for name, flags := range map[string][]string{"trusted": nil, "ordinary": {"--trusted-sites", "3"}} {
		t.Run(name, func(t *testing.T) {
			tr := begin(t, 6, 1, flags...)
			l := tr.tap("s4", "s5")
			tr.recovered("tapping")
			idle := tr.stockUnread("idle", 100)
			tr.awaitNoSpares(idle)
			before := tr.audit.arrivals(idle)
			tr.load()

			mend := l.sever()
			time.Sleep(grace + watchedFor)
			if short := tr.metric("floor_copies_short"); short == 0 {
				t.Error("the two sites share no version, or still hear each other")
			}
			if made := tr.audit.arrivals(idle) - before; made > 0 {
				t.Errorf("%d copies were made of versions that had three", made)
			}
			tr.kill(tr.Site("s3")...)
			tr.awaitFloor(grace+judge.RepairedIn, "a floor without the dead box")
			mend()
			tr.finish()
		})
	}
}
