// Package clocks gives real boxes wrong wall clocks.
package clocks

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/lab/harness"
)

const (
	twoYears = 2 * 365 * 24 * time.Hour
	// sweptIn covers the leader's next look at the retention rules, and noticedIn two of the ledger's ticks.
	sweptIn   = 45 * time.Second
	noticedIn = 30 * time.Second
)

func TestMain(m *testing.M) {
	flag.Set("test.parallel", "8")
	harness.MainWithClocks(m)
}

func operate(t *testing.T, b *harness.Box, args ...string) string {
	return harness.MustRun(t, append(args, "--admin-url", b.AdminURL, "--token", b.Token)...)
}

func exactly(b *harness.Box, o harness.Object) harness.Answer {
	return b.Get(fmt.Sprint(o.Name, "?version=", o.Version))
}

func TestOneWrongClockReleasesNothing(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"a publisher in 1970": harness.To1970(), "a leader two years ahead": twoYears} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := harness.Start(t, 3, 1)
			var status struct{ Leader string }
			harness.Must(t, n.Boxes[0].Admin("/v1/status", &status))
			leader := n.Box(status.Leader)
			other := n.Where(func(b *harness.Box) bool { return b != leader })[0]
			operate(t, leader, "retain", "kept", "--days", "30")
			operate(t, leader, "retain", "swept", "--versions", "1")
			precious := other.Publish("kept/map", []byte("first"))
			map[bool]*harness.Box{true: leader, false: other}[ahead > 0].SetClock(ahead)
			other.Publish("kept/map", []byte("second"))

			for range 2 { // so that one whole sweep has seen both versions
				canary := other.Publish("swept/canary", []byte("old"))
				other.Publish("swept/canary", []byte("new"))
				harness.Within(t, sweptIn, "a sweep", func() error { return exactly(other, canary).Has(http.StatusNotFound) })
			}
			harness.Must(t, exactly(other, precious).Has(http.StatusOK))
			harness.Must(t, harness.OnFloor(n.Boxes, precious))
		})
	}
}

// serve starts a box by hand.
func serve(t *testing.T, credentials string, flags ...string) *harness.Box {
	dir := t.TempDir()
	lease, err := ports.Reserve(dir, []string{"http", "admin", "peer"})
	harness.Must(t, err)
	t.Cleanup(lease.Close)
	return harness.StartBox(t, &harness.Box{
		Log: filepath.Join(dir, "log"), URL: "http://" + lease.Addr("http"), AdminURL: "http://" + lease.Addr("admin"),
		Argv: append([]string{harness.Binary(t), "serve", "--credentials", credentials, "--data", filepath.Join(dir, "data"), "--listen", lease.Addr("http"),
			"--admin-listen", lease.Addr("admin"), "--peer-listen", lease.Addr("peer"), "--advertise", lease.Addr("peer")}, flags...),
	})
}

func TestABoxIn1970HonoursNoExpiredInvitation(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *harness.Box{
		"one of three voters": func(t *testing.T) *harness.Box { return harness.Start(t, 3, 1).Boxes[0] },
		"the only voter": func(t *testing.T) *harness.Box {
			credentials := filepath.Join(t.TempDir(), "credentials")
			harness.MustRun(t, "init", "--credentials", credentials, "--name", "depot-1", "--site", "depot")
			return serve(t, credentials)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			host := start(t)
			host.AwaitReady()
			token := harness.MustRun(t, "invite", "--credentials", host.Credentials(), "--trusted", "--valid-for", "1s")
			host.SetClock(harness.To1970())
			host.Kill()
			host.Start()
			host.AwaitReady()
			time.Sleep(time.Second)
			mustTurnAway(t, host, token)
		})
	}
}

// The voters' date is written down every 10 s, so a box that has just restarted may be that far behind it.
func TestABoxIn1970HonoursNoInvitationThatExpiredJustBeforeItRestarted(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 1)
	var status struct{ Leader string }
	harness.Must(t, n.Boxes[0].Admin("/v1/status", &status))
	host := n.Where(func(b *harness.Box) bool { return b.Name != status.Leader })[0] // an election would bring a new date
	token := harness.MustRun(t, "invite", "--credentials", host.Credentials(), "--trusted", "--valid-for", "3s")
	time.Sleep(4 * time.Second)
	host.SetClock(harness.To1970())
	host.Kill()
	host.Start()
	host.AwaitReady()
	mustTurnAway(t, host, token)
}

func mustTurnAway(t *testing.T, host *harness.Box, token string) {
	guest := serve(t, filepath.Join(t.TempDir(), "credentials"), "--name", "guest", "--site", "elsewhere",
		"--join", host.Argv[slices.Index(host.Argv, "--advertise")+1], "--join-token", strings.TrimSpace(token))
	harness.Within(t, noticedIn, "the guest is turned away, with a word about clocks", func() error {
		if _, err := os.Stat(filepath.Join(guest.Credentials(), "authority.key")); err == nil {
			t.Fatal("the guest was given the authority's key")
		}
		log, _ := os.ReadFile(guest.Log)
		return mentions(string(log), "join token", "clock")
	})
}

func TestTheOddOneOutGoesOnServingAndSaysSo(t *testing.T) {
	for name, odd := range map[string]string{"trusted": "s1-0", "ordinary": "s1-1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := harness.Start(t, 3, 2, "--trusted", "1")
			odd := n.Box(odd)
			sound := n.Box("s0-0")
			odd.Kill()
			odd.SetClock(twoYears)
			odd.Start()
			odd.AwaitReady()
			harness.AwaitVisible(t, n.Boxes, sound.Publish("maps/line", []byte("news")), time.Now())

			flagged := func(b *harness.Box, value string) error {
				return mentions(string(harness.Do("GET", b.AdminURL+"/metrics", nil).Body), "tidewater_clock_wrong "+value)
			}
			harness.Within(t, noticedIn, "the box's log names its clock", func() error {
				log, _ := os.ReadFile(odd.Log)
				return mentions(string(log), "this box's clock is wrong")
			})
			harness.Must(t, flagged(odd, "1"))
			harness.Must(t, flagged(sound, "0"))
			if status := operate(t, sound, "status"); strings.Count(status, "CLOCK") != 1 {
				t.Errorf("status should name one clock:\n%s", status)
			}
			credentials, err := identity.Load(odd.Credentials())
			harness.Must(t, err)
			if time.Until(credentials.Expires()) > identity.Lifetime {
				t.Errorf("its own clock got it a certificate that lasts until %v", credentials.Expires())
			}
			odd.SetClock(0)
			harness.Within(t, noticedIn, "the clock is right again", func() error { return flagged(odd, "0") })
		})
	}
}

// Clocks that all jump are to the boxes what months without power would be.
func TestTrustedBoxesMeetAgainAfterTheirCertificatesHaveRunOut(t *testing.T) {
	t.Parallel()
	const off = identity.Lifetime * 3 / 2
	n := harness.Start(t, 5, 1)
	renewed := func(b *harness.Box) {
		harness.Within(t, 2*noticedIn, b.Name+" renews its certificate", func() error {
			credentials, err := identity.Load(b.Credentials())
			if err != nil {
				return err
			}
			left := time.Until(credentials.Expires()) - off
			if left > identity.Lifetime {
				t.Fatalf("%s has %v left", b, left)
			} else if left < 0 {
				return identity.ErrExpired
			}
			return nil
		})
	}
	for _, b := range n.Boxes {
		b.Kill()
		b.SetClock(off)
	}
	early := n.Boxes[:4] // after a restart, it takes a majority and one more to elect a leader
	for _, b := range early {
		b.Start()
	}
	for _, b := range early {
		renewed(b)
	}

	late := n.Boxes[4] // has yet to hear the date, and its own clock is wrong too
	late.SetClock(twoYears)
	late.Start()
	renewed(late)
	harness.Within(t, 2*noticedIn, "it takes a publish", func() error { return late.Put("maps/line", []byte("news")).Has(http.StatusCreated) })
}

func mentions(text string, phrases ...string) error {
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			return fmt.Errorf("no %q in what ends %q", phrase, text[max(0, len(text)-300):])
		}
	}
	return nil
}
