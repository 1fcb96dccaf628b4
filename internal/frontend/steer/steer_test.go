package steer

import (
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// town has a quay, a mall near it and an arena far away. It gives the Directory of quay0.
func town(t *testing.T, quayBoxes int, unready ...roster.Box) (*peertest.World, *Directory) {
	w := peertest.New(1)
	t.Cleanup(w.Close)
	w.SetRTT(func(a, b roster.Site) time.Duration {
		if a == "arena" || b == "arena" {
			return 80 * time.Millisecond
		}
		return 2 * time.Millisecond
	})
	directories := map[roster.Box]*Directory{}
	for s, site := range []roster.Site{"arena", "mall", "quay"} {
		for i := range []int{1, 1, quayBoxes}[s] {
			name := roster.Box(fmt.Sprint(site, i))
			directories[name] = New(Config{
				Net: w.Add(roster.Member{Box: name, Site: site}), Roster: w.Roster,
				Address: Address{"http://" + string(name), []netip.Addr{netip.AddrFrom4([4]byte{10, 0, byte(s), byte(i)})}},
				Ready:   func() bool { return !slices.Contains(unready, name) },
			})
		}
	}
	return w, directories["quay0"]
}

func lists(t *testing.T, d *Directory, want ...roster.Box) {
	t.Helper()
	if !slices.EqualFunc(d.Boxes(), want, func(b Box, name roster.Box) bool { return b.Name == name }) {
		t.Errorf("listed %v, and not %v", d.Boxes(), want)
	}
}

func resolve(d *Directory) *dns.Msg {
	return Responder{d.Boxes, func(string) bool { return true }}.answer(new(dns.Msg).SetQuestion("edge.example.", dns.TypeA))
}

func TestOnlyReadyBoxesAreListedNearestFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, d := town(t, 3, "quay2")
		lists(t, d, "quay0", "quay1", "mall0", "arena0")
		w.Pause("quay1")
		w.IsolateSites("mall")
		time.Sleep(maxAge)
		lists(t, d, "quay0", "arena0")
	})
}

func TestDNSLeavesTheSiteOnlyWhenNoBoxInItIsReady(t *testing.T) {
	for want, unready := range map[string][]roster.Box{
		"10.0.2.1": {"quay0"}, "10.0.1.0": {"quay0", "quay1"}, "SERVFAIL": {"quay0", "quay1", "mall0", "arena0"},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, d := town(t, 2, unready...)
			m := resolve(d)
			if dns.RcodeToString[m.Rcode] != want && (len(m.Answer) != 1 || m.Answer[0].(*dns.A).A.String() != want) {
				t.Errorf("without %v, want %s and got %v", unready, want, m)
			}
		})
	}
}

func TestACrowdCostsBoundedQuestionsAndReachesAllOfAStadium(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const boxes, seconds = 150, 120
		w, d := town(t, boxes)
		var questions atomic.Int64
		w.SetFilter(func(from, _ roster.Box, _ peer.Message) bool {
			if from == "quay0" {
				questions.Add(1)
			}
			return true
		})
		givenOut := map[string]bool{}
		for range seconds * 20 {
			for _, record := range resolve(d).Answer {
				givenOut[record.String()] = true
			}
			time.Sleep(time.Second / 20)
		}
		if most := int64(seconds+1) * (1 + maxMates + maxOthers); len(givenOut) != boxes || questions.Load() > most {
			t.Errorf("%d boxes were given out, at a cost of %d questions", len(givenOut), questions.Load())
		}
	})
}
