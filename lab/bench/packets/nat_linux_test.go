package packets

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/devnet/links"
)

func fourSites() links.Topology {
	t := links.Topology{RTT: func(_, _ string) time.Duration { return 2 * time.Millisecond }}
	for _, name := range []string{"hub", "depot", "quay", "mall"} {
		t.Sites = append(t.Sites, links.Site{Name: name, Boxes: []string{name + "-0", name + "-1"}, UplinkMbit: 100, BoxMbit: 1000, Loss: 0.005})
	}
	return t
}

// startVenues puts quay and mall behind NAT. Every box echoes on port 7400, after saying who it is and whom it sees.
func startVenues(t *testing.T) Network {
	if _, err := os.Stat(nftProgram); err != nil && os.Getenv("CI") == "" {
		t.Skip("nftables is not installed")
	}
	n, err := Start(fourSites(), Tuned, "quay", "mall")
	must(t, err)
	t.Cleanup(func() { n.Close() })
	for _, site := range fourSites().Sites {
		for _, box := range site.Boxes {
			var listener net.Listener
			must(t, n.Within(box, func() (err error) {
				listener, err = net.Listen("tcp4", ":7400")
				return err
			}))
			t.Cleanup(func() { listener.Close() })
			go greetAndEcho(listener, box)
		}
	}
	return n
}

func greetAndEcho(listener net.Listener, box string) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go func() {
			defer conn.Close()
			io.WriteString(conn, box+" sees "+conn.RemoteAddr().(*net.TCPAddr).IP.String())
			io.Copy(conn, conn)
		}()
	}
}

func dialFrom(n Network, box, ip string, wait time.Duration) (conn net.Conn, err error) {
	err = n.Within(box, func() (err error) {
		conn, err = net.DialTimeout("tcp4", ip+":7400", wait)
		return err
	})
	return conn, err
}

func TestABoxBehindNATDialsOutAsItsRouterAndToItsSiteMatesAsItself(t *testing.T) {
	n := startVenues(t)
	sent := make([]byte, 1_000_000)
	rand.Read(sent)
	for _, c := range []struct{ from, to, greeting string }{
		{from: "quay-1", to: n.IP("hub-0").String(), greeting: "hub-0 sees " + n.IP("quay/router").String()},
		{from: "quay-0", to: "192.168.0.11", greeting: "quay-1 sees 192.168.0.10"},
		{from: "mall-0", to: "192.168.0.11", greeting: "mall-1 sees 192.168.0.10"},
	} {
		conn, err := dialFrom(n, c.from, c.to, patience)
		must(t, err)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(patience))
		go func() {
			conn.Write(sent)
			conn.(*net.TCPConn).CloseWrite()
		}()
		got, err := io.ReadAll(conn)
		if err != nil || !bytes.Equal(got, append([]byte(c.greeting), sent...)) {
			t.Errorf("%s to %s: %d bytes that begin %.30q: %v", c.from, c.to, len(got), got, err)
		}
	}
	n.Close()
	if in := n.Counts().In; in["quay"] < int64(len(sent)) || in["mall"] != 0 {
		t.Errorf("only quay's echo crossed an uplink, but the counts are %v", in)
	}
}

func TestOnlyTheLabsClientsConnectInToASiteBehindNAT(t *testing.T) {
	n := startVenues(t)
	for _, from := range []string{"hub-0", "mall-0"} {
		for _, to := range []string{"quay/router", "quay-0"} {
			if _, err := dialFrom(n, from, n.IP(to).String(), 200*time.Millisecond); !os.IsTimeout(err) {
				t.Errorf("%s dialled %s, and got no silence: %v", from, to, err)
			}
		}
	}
	conn, err := net.DialTimeout("tcp", n.IP("quay-0").String()+":7400", patience)
	must(t, err)
	conn.Close()
}

func TestNoSiteWithATrustedBoxIsPutBehindNAT(t *testing.T) {
	for share, want := range map[float64][]string{0: nil, 0.5: {"depot", "quay"}, 1: {"depot", "quay", "mall"}} {
		if got := ChooseNAT(fourSites(), share, func(box string) bool { return box == "hub-1" }); !slices.Equal(got, want) {
			t.Errorf("a share of %v is %v, not %v", share, got, want)
		}
	}
}
