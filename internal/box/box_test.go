package box

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
)

func TestABoxJoinsThroughAnOrdinaryOneAndServesButCannotPublish(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.join("pier-1", "depot-1", false)
	n.join("pier-2", "pier-1", false)
	version := n.publish("quay-1", "menus/today", []byte("chowder"))
	n.eventually("the new box serves it", func() bool { return n.get("pier-2", "menus/today").version == version })
	if got := n.ask("PUT", n.configs["pier-2"].Listen+"/menus/today", []byte("gruel")); got.status != http.StatusForbidden {
		t.Errorf("publishing at an ordinary box gave %d %s", got.status, got.body)
	}
}

func TestTheFirstBoxComesBackFromALostDiskWithoutFoundingASecondNetwork(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.join("pier-1", "depot-1", true)
	version := n.publish("depot-1", "menus/today", []byte("chowder"))
	n.eventually("the others can elect a leader without it", func() bool { return len(n.status("quay-1").Voters) >= 3 })
	n.stops["depot-1"]()
	if err := os.RemoveAll(n.configs["depot-1"].DataDir); err != nil {
		t.Fatal(err)
	}
	n.start("depot-1")
	if got := n.get("depot-1", "menus/today"); got.version != version || string(got.body) != "chowder" {
		t.Errorf("got %d %q at version %s, and not %s", got.status, got.body, got.version, version)
	}
}

func TestABoxThatWasShelvedForMonthsComesBackAtANewAddress(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"ordinary", "trusted", "drained"} {
		n := newNetwork(t)
		n.join("pier-1", "depot-1", role == "trusted")
		if role == "drained" {
			n.drainOrdinary("pier-1")
			n.eventually("all have heard", func() bool {
				return n.shows("depot-1", "boxes 3") && n.shows("quay-1", "boxes 3") && n.shows("mall-1", "boxes 3")
			})
		}
		n.stops["pier-1"]()
		before := n.configs["pier-1"]
		credentials := must(identity.Load(before.CredentialsDir))
		longAgo := time.Now().Add(-identity.Lifetime - time.Hour)
		must(identity.Accept(before.CredentialsDir, must(n.founder.Grant(credentials.Self(), credentials.PublicKey(), longAgo)), must(credentials.Notes())))

		moved := n.configure("pier-1") // with no token
		if role != "drained" {
			n.start("pier-1")
		} else {
			if err := Run(t.Context(), moved); err == nil || !strings.Contains(err.Error(), "a new --join-token") {
				t.Errorf("without a token it said %v", err)
			}
			n.join("pier-1", "quay-1", false)
		}
		version := n.publish("depot-1", "menus/today", []byte("chowder"))
		n.eventually("it serves, and others know where it is", func() bool {
			seeds := must(must(identity.Load(n.configs["depot-1"].CredentialsDir)).Notes()).Seeds
			return n.get("pier-1", "menus/today").version == version &&
				slices.ContainsFunc(seeds, func(m roster.Member) bool { return m.Addr == n.configs["pier-1"].PeerListen })
		})
	}
}

func TestABoxThatCannotStartSaysWhatToDo(t *testing.T) {
	t.Parallel()
	labelled := func(change func(*label)) func(*Config) {
		return func(c *Config) {
			l := label{
				Format:  dataFormat,
				Network: must(identity.Load(c.CredentialsDir)).NetworkID(),
				Box:     "depot-1",
				Sum:     "the sum of another label",
			}
			change(&l)
			if err := writeLabel(c.DataDir, l); err != nil {
				t.Fatal(err)
			}
		}
	}
	for advice, spoil := range map[string]func(*Config){
		"tidewater init":      func(c *Config) { c.CredentialsDir = t.TempDir() },
		"must lie outside":    func(c *Config) { c.DataDir = filepath.Dir(c.CredentialsDir) },
		"give --advertise":    func(c *Config) { c.Advertise = "0.0.0.0:7400" },
		"can't change":        func(c *Config) { c.Name = "depot-2" },
		"must be a HOST:PORT": func(c *Config) { c.Join = "depot.example" },
		"go together":         func(c *Config) { c.TLSKey = "key.pem" },
		"already running":     func(c *Config) { t.Cleanup(must(lockDirs(c.DataDir))) },
		"upgrade tidewater":   labelled(func(l *label) { l.Format++ }),
		"of another network":  labelled(func(l *label) { l.Network = "elsewhere" }),
		"the data of depot-2": labelled(func(l *label) { l.Box = "depot-2" }),
	} {
		const anyPort = "127.0.0.1:0"
		cfg := Config{
			CredentialsDir: t.TempDir(), DataDir: t.TempDir(), Listen: anyPort, AdminListen: anyPort, PeerListen: anyPort,
			DiskBytes: 1, IdleAfter: time.Minute, Log: slog.New(slog.DiscardHandler),
		}
		must(identity.Init(cfg.CredentialsDir, "depot-1", "depot", ""))
		spoil(&cfg)
		if err := Run(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), advice) {
			t.Errorf("wanted %q, and got %v", advice, err)
		}
	}
}
