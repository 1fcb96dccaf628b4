package packets

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/internal/devnet/process"
)

func TestMain(m *testing.M) {
	if Isolated() {
		m.Run()
		return
	}
	status, err := Isolate(context.Background(), os.Args[1:]...)
	log.SetFlags(0)
	if err != nil && os.Getenv("CI") == "" {
		log.Print("skipped: ", err)
	} else if err != nil {
		log.Fatal(err)
	}
	os.Exit(status)
}

// patience is for what must happen, however busy the machine.
const patience = time.Minute

// start joins a-0 and a-1 to b-0, whose site is the given one.
func start(t *testing.T, tcp TCP, b links.Site) Network {
	b.Name = "b"
	b.Boxes = []string{"b-0"}
	b.UplinkMbit = 100
	n, err := Start(links.Topology{Sites: []links.Site{{Name: "a", Boxes: []string{"a-0", "a-1"}, BoxMbit: 1000}, b},
		RTT: func(_, _ string) time.Duration { return 2 * time.Millisecond }}, tcp)
	must(t, err)
	t.Cleanup(func() { n.Close() })
	return n
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connect(t *testing.T, n Network, from, to string) (dialled, accepted net.Conn) {
	var listener net.Listener
	must(t, n.Within(to, func() (err error) {
		listener, err = net.Listen("tcp", n.IP(to).String()+":0")
		return err
	}))
	defer listener.Close()
	must(t, n.Within(from, func() (err error) {
		dialled, err = net.Dial("tcp", listener.Addr().String())
		return err
	}))
	accepted, err := listener.Accept()
	must(t, err)
	t.Cleanup(func() {
		dialled.Close()
		accepted.Close()
	})
	accepted.SetDeadline(time.Now().Add(patience))
	return dialled, accepted
}

func TestAStreamSurvivesLossWholeAndIsCountedWithItsHeaders(t *testing.T) {
	n := start(t, Tuned, links.Site{Loss: 0.02, Jitter: time.Millisecond, RivalFlows: 1})
	from, to := connect(t, n, "a-0", "b-0")
	sent := make([]byte, 2_000_000)
	rand.Read(sent)
	go func() {
		from.Write(sent)
		from.Close()
	}()
	if got, err := io.ReadAll(to); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("%d bytes, %v", len(got), err)
	}
	n.Close()
	if in := n.Counts().In["b"]; in < 2_070_000 || in > 2_600_000 {
		t.Errorf("%d bytes came in: headers count, and the rival's bytes don't", in)
	}
}

func TestACutStopsOnlyWhatCrossesIt(t *testing.T) {
	n := start(t, Stock, links.Site{})
	far, farEnd := connect(t, n, "a-0", "b-0")
	must(t, n.Cut([]string{"b"}))
	far.Write([]byte("x"))
	connect(t, n, "a-0", "a-1")
	farEnd.SetDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := farEnd.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("across the cut: %v", err)
	}
	must(t, n.Heal())
	farEnd.SetDeadline(time.Now().Add(patience))
	_, err := farEnd.Read(make([]byte, 1))
	must(t, err)
}

func TestOffloadedUDPArrivesAsItsDatagrams(t *testing.T) {
	n := start(t, Tuned, links.Site{})
	at := net.UDPAddrFromAddrPort(netip.AddrPortFrom(n.IP("b-0"), 7400))
	var from, to *net.UDPConn
	must(t, n.Within("b-0", func() (err error) {
		to, err = net.ListenUDP("udp4", at)
		return err
	}))
	must(t, n.Within("a-0", func() (err error) {
		from, err = net.DialUDP("udp4", nil, at)
		return err
	}))
	defer from.Close()
	defer to.Close()
	must(t, control(from, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_SEGMENT, 1200) }))
	sent := make([]byte, 12*1200+7)
	room := make([]byte, 1<<16)
	rand.Read(sent)
	from.Write(sent)
	to.SetDeadline(time.Now().Add(patience))
	for len(sent) > 0 {
		got, err := to.Read(room)
		must(t, err)
		if !bytes.Equal(room[:got], sent[:min(1200, len(sent))]) {
			t.Fatalf("a wrong datagram of %d bytes, with %d to go", got, len(sent))
		}
		sent = sent[got:]
	}
}

func TestStockTCPIsCubicAndStaysSo(t *testing.T) {
	for tcp, want := range map[TCP]string{Stock: "cubic", Tuned: "bbr"} {
		dialled, accepted := connect(t, start(t, tcp, links.Site{}), "a-0", "b-0")
		for _, conn := range []net.Conn{dialled, accepted} {
			control(conn, func(fd int) error {
				if got, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); got != want {
					t.Errorf("%s TCP uses %q", tcp, got)
				}
				if err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"); (err != nil) != (tcp == Stock) {
					t.Errorf("choosing another under %s TCP: %v", tcp, err)
				}
				return nil
			})
		}
	}
}

func TestAProgramOnAHostHasItsNetworkAndNoPrivileges(t *testing.T) {
	n := start(t, Tuned, links.Site{})
	output := filepath.Join(t.TempDir(), "log")
	p, err := process.Host(func() error { return n.Enter("b-0") }).Start([]string{"cat", "/proc/self/status", "/proc/self/net/fib_trie"}, nil, output)
	must(t, err)
	must(t, p.Err())
	if text, _ := os.ReadFile(output); !strings.Contains(string(text), "CapPrm:\t0000000000000000") || strings.Contains(string(text), n.IP("a-1").String()) {
		t.Errorf("it has privileges, or is in the lab's network:\n%s", text)
	}
}

func control(conn net.Conn, do func(fd int) error) (err error) {
	raw, _ := conn.(syscall.Conn).SyscallConn()
	raw.Control(func(fd uintptr) { err = do(int(fd)) })
	return err
}
