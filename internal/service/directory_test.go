package service

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

func TestTheFirstCallerStaysAppointedForAsLongAsItsCompileMayTake(t *testing.T) {
	north := roster.Member{Box: "north-0", Site: "north", Trusted: true}
	south := roster.Member{Box: "south-0", Site: "south", Trusted: true}
	world := peertest.New(1)
	defer world.Close()
	// With so short an idle time, copies that run renew their listings every second.
	registrar := New(Config{Net: world.Add(north), Dir: t.TempDir(), IdleAfter: time.Hour, Log: slog.New(slog.DiscardHandler)})
	hostFor := func(asker roster.Member) roster.Box {
		hosts, err := registrar.serveFind(t.Context(), asker, search{Name: "app/slow.wasm"})
		if err != nil || len(hosts) != 1 {
			t.Fatalf("%s found %v: %v", asker.Box, hosts, err)
		}
		return hosts[0].Box
	}

	began := time.Now()
	hostFor(north)
	registrar.directory.expire(began.Add(loadTimeout))
	if host := hostFor(south); host != north.Box {
		t.Errorf("%s was appointed while %s could still be compiling", host, north.Box)
	}
	registrar.directory.expire(time.Now().Add(2 * loadTimeout))
	if host := hostFor(south); host != south.Box {
		t.Errorf("%s is still appointed, though it never said that it runs the service", host)
	}
}

func TestASiteMateCannotHaveANameOfAnySizeKept(t *testing.T) {
	world := peertest.New(1)
	defer world.Close()
	s := New(Config{Net: world.Add(roster.Member{Box: "north-0", Site: "north"}), Catalog: rosterOnly{}, Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)})
	long := registration{Name: object.Name("app/" + strings.Repeat("x", 1<<19) + suffix)}
	_, err := s.serveRegister(t.Context(), roster.Member{Box: "north-1", Site: "north"}, long)
	if err == nil || len(s.routes) > 0 {
		t.Errorf("%d routes are kept, and it was told %v", len(s.routes), err)
	}
}

type rosterOnly struct{ Catalog }

func (rosterOnly) Roster() *roster.Roster { return roster.New(nil) }

func (rosterOnly) Bucket(string) object.Bucket { return object.Bucket{} }

func (rosterOnly) Position() object.Version { return 0 }
