package steer

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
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
				Address: always(Address{URL: "http://" + string(name), IPs: []netip.Addr{netip.AddrFrom4([4]byte{10, 0, byte(s), byte(i)})}}),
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
	return responderOf(d).answer(new(dns.Msg).SetQuestion("edge.example.", dns.TypeA), netip.MustParseAddr("10.0.2.200"))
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

func TestThatNoBoxIsReadyIsNotRepeatedOnceOneIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unready := []roster.Box{"quay0", "quay1", "mall0", "arena0"}
		_, d := town(t, 2, unready...)
		lists(t, d)
		time.Sleep(time.Millisecond)
		unready[1] = ""
		lists(t, d, "quay1")
	})
}

func TestACrowdThatFindsNoBoxReadyCostsBoundedQuestions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, d := town(t, 2, "quay0", "quay1", "mall0", "arena0")
		w.SetRTT(func(_, _ roster.Site) time.Duration { return time.Millisecond })
		var looks atomic.Int64
		w.SetFilter(func(_, to roster.Box, _ peer.Message) bool {
			if to == "quay1" {
				looks.Add(1)
			}
			return true
		})
		var crowd sync.WaitGroup
		for range 1000 {
			crowd.Go(func() { d.Boxes() })
			time.Sleep(time.Millisecond)
		}
		crowd.Wait()
		if looks.Load() > int64(time.Second/lookEvery)+2 {
			t.Errorf("a second of askers caused %d looks", looks.Load())
		}
	})
}

func TestASiteMateThatIsFoundByItsNameIsListedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unready := []roster.Box{"quay1"}
		_, d := town(t, 2, unready...)
		lists(t, d, "quay0", "mall0", "arena0")
		unready[0] = ""
		d.Named("quay1")
		lists(t, d, "quay1", "quay0", "mall0", "arena0")
	})
}

func TestACrowdCostsBoundedQuestionsAndReachesAllOfAStadium(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const (
			boxes   = 150
			seconds = 120
		)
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

// withThief gives the Directory of quay0, in a site of three honest boxes and one that says what it likes.
func withThief(t *testing.T, claim Address) *Directory {
	w, d := town(t, 3)
	thief := w.Add(roster.Member{Box: "thief", Site: "quay"})
	thief.Handle(peer.KindRiderAddress, func(context.Context, roster.Member, peer.Message) ([]byte, error) {
		return cbor.Marshal(claim)
	})
	return d
}

func thiefsIPs(count int) (ips []netip.Addr) {
	for i := range count {
		ips = append(ips, netip.AddrFrom4([4]byte{6, 6, 6, byte(i)}))
	}
	return ips
}

func TestABoxGetsOneRecordOfAnAnswerHoweverManyAddressesItNames(t *testing.T) {
	for count, want := range map[int]int{1: 1, 4: 1, 5: 0, 90: 0} {
		synctest.Test(t, func(t *testing.T) {
			answer := resolve(withThief(t, Address{URL: "http://thief", IPs: thiefsIPs(count)})).Answer
			stolen := 0
			for _, record := range answer {
				if strings.HasPrefix(record.(*dns.A).A.String(), "6.6.6.") {
					stolen++
				}
			}
			if stolen != want || len(answer) != 3+want {
				t.Errorf("a box that names %d addresses has %d records of %d, want %d of %d", count, stolen, len(answer), want, 3+want)
			}
		})
	}
}

func TestABoxIsNotListedAtAnAddressThatNoOperatorCouldHaveGivenIt(t *testing.T) {
	for _, claim := range []Address{
		{URL: "javascript:alert(1)"},
		{URL: "http://user:password@thief"},
		{URL: "http://thief/" + strings.Repeat("x", 400)},
		{URL: "http://thief", IPs: []netip.Addr{{}}},
		{URL: "http://thief", IPs: []netip.Addr{netip.IPv4Unspecified()}},
	} {
		synctest.Test(t, func(t *testing.T) {
			if slices.ContainsFunc(withThief(t, claim).Boxes(), func(b Box) bool { return b.Name == "thief" }) {
				t.Errorf("%.60v was listed", claim)
			}
		})
	}
}
