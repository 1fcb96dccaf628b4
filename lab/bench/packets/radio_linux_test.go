package packets

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/internal/sys/socket"
)

func TestARiderOnARadioLinkIsDelayedLosesPacketsAndIsNeitherCutOffNorCounted(t *testing.T) {
	radio, err := ParseRadio("20ms/3%")
	must(t, err)
	n := start(t, Tuned, links.Site{})
	must(t, n.Cut([]string{"b"}))
	var listener net.Listener
	must(t, n.Within("b-0", func() (err error) {
		listener, err = net.Listen("tcp", n.IP("b-0").String()+":0")
		return err
	}))
	defer listener.Close()
	rider, err := n.ByRadio(radio)(t.Context(), listener.Addr().String())
	must(t, err)
	defer rider.Close()
	box, err := listener.Accept()
	must(t, err)
	defer box.Close()

	sent := make([]byte, 2<<20)
	rand.Read(sent)
	go box.Write(sent)
	rider.SetDeadline(time.Now().Add(patience))
	got := make([]byte, len(sent))
	_, err = io.ReadFull(rider, got)
	if err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("the bytes did not all come: %v", err)
	}
	raw, _ := box.(*net.TCPConn).SyscallConn()
	raw.Control(func(fd uintptr) {
		info, _ := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if trip := time.Duration(info.Min_rtt) * time.Microsecond; trip < radio.RoundTrip*9/10 || info.Total_retrans == 0 {
			t.Errorf("the least round trip was %v, and %d packets were sent again", trip, info.Total_retrans)
		}
	})
	if counted := n.Counts().Intersite; counted != 0 {
		t.Errorf("%d bytes were counted between sites", counted)
	}
}

func TestABoxAsksForBBRForARiderOnARadioLinkAndNotForAProxy(t *testing.T) {
	if !mayChooseBBR() {
		t.Skip("this machine lets no program choose BBR")
	}
	n := start(t, Tuned, links.Site{})
	var listener net.Listener
	must(t, n.Within("b-0", func() (err error) {
		listener, err = net.Listen("tcp", n.IP("b-0").String()+":0")
		return err
	}))
	defer listener.Close()
	congestionFor := func(client net.Conn, err error) (name string) {
		must(t, err)
		defer client.Close()
		accepted, err := listener.Accept()
		must(t, err)
		defer accepted.Close()
		box, _ := socket.New(accepted.(*net.TCPConn))
		raw, _ := box.SyscallConn()
		raw.Control(func(fd uintptr) {
			must(t, unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"))
			box.SuitRadioLink()
			name, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		})
		return name
	}
	if got := congestionFor(n.ByRadio(Radio{RoundTrip: 5 * time.Millisecond})(t.Context(), listener.Addr().String())); got != socket.BBR {
		t.Errorf("a rider has %s", got)
	}
	for range 20 { // a busy machine may stop in the middle of a handshake
		if congestionFor(net.Dial("tcp", listener.Addr().String())) != socket.BBR {
			return
		}
	}
	t.Error("a client with no delay has BBR")
}

func mayChooseBBR() bool {
	fd, _ := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	defer unix.Close(fd)
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, socket.BBR) == nil
}

func TestARadioLinkThatMakesNoSenseIsRefused(t *testing.T) {
	for _, text := range []string{"60ms", "60/1%", "0s/1%", "60ms/100%", "60ms/-1%", "60ms/NaN"} {
		if _, err := ParseRadio(text); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}
