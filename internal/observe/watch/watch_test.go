package watch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/metrics"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A nameSigner stands for a box's keys.
type nameSigner roster.Member

func mark(signer roster.Box, message []byte) []byte {
	sum := sha256.Sum256(append([]byte(signer), message...))
	return sum[:]
}

func (s nameSigner) Sign(message []byte) ([]byte, error) {
	return mark(roster.Box(fmt.Sprint(s.Trusted)), message), nil
}

func (nameSigner) Verify(message, signature []byte) bool {
	return bytes.Equal(mark("true", message), signature)
}

func (s nameSigner) SignAsBox(message []byte) []byte { return mark(s.Box, message) }

func (nameSigner) VerifyBox(box roster.Member, message, signature []byte) bool {
	return bytes.Equal(mark(box.Box, message), signature)
}

// A coldNet has no connection to any box, as in a large network.
type coldNet struct {
	peer.Network
	budget *budget.Budget
	// relay, if set, stands in for whichever box is asked.
	relay func(peer.Message) (peer.Reply, error)
	asked atomic.Int64
}

func (n *coldNet) Budget() *budget.Budget { return n.budget }

func (n *coldNet) Link(box roster.Box) peer.Link {
	link := n.Network.Link(box)
	link.Warm = false
	return link
}

func (n *coldNet) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	if m.Kind != peer.KindWatch {
		return n.Network.Call(ctx, to, m)
	}
	n.asked.Add(1)
	if n.relay != nil {
		return n.relay(m)
	}
	return n.Network.Call(ctx, to, m)
}

// In a fleet, the first box of s0 is a voter, and those of s1 and s2 are stewards.
type fleet struct {
	*peertest.World
	members  *roster.Roster
	watchers map[roster.Box]*Watcher
	nets     map[roster.Box]*coldNet
	lateness atomic.Int64
}

func newFleet(t *testing.T, sites, boxes int) *fleet {
	f := &fleet{World: peertest.New(1), watchers: map[roster.Box]*Watcher{}, nets: map[roster.Box]*coldNet{}}
	t.Cleanup(f.Close)
	for i := range sites * boxes {
		site := fmt.Sprint("s", i/boxes)
		self := roster.Member{Box: roster.Box(fmt.Sprint(site, "-", i%boxes)), Site: roster.Site(site), Trusted: i%boxes == 0 && i/boxes < 3}
		box := f.Add(self)
		f.nets[self.Box] = &coldNet{Network: box, budget: budget.New(func() time.Duration { return time.Duration(f.lateness.Load()) })}
		w := New(Config{
			Net:    f.nets[self.Box],
			Roster: func() *roster.Roster { return f.members },
			Signer: nameSigner(self),
			Standing: func() Standing {
				return Standing{Fresh: true, Voters: []roster.Box{"s0-0", "s1-0", "s2-0"}, Stewards: []roster.Box{"s1-0", "s2-0"}}
			},
			Health: func() diagnosis.Health { return diagnosis.Health{Ready: true, Fresh: true} },
			Page: func(w io.Writer) error {
				_, err := io.WriteString(w, pageOf(self.Box)+"up 1\n")
				return err
			},
		})
		f.watchers[self.Box] = w
		if self.Trusted {
			go w.Run(box.Context())
		}
	}
	f.members = f.Roster()
	return f
}

func pageOf(box roster.Box) string { return fmt.Sprintf("tidewater_name{is=%q} 1\n", box) }

func (f *fleet) scrape(ctx context.Context, by, box roster.Box) error {
	packed, err := f.watchers[by].Scrape(ctx, box)
	if err != nil {
		return err
	}
	page, _ := metrics.Unpack(packed)
	text, _ := io.ReadAll(page)
	if string(text) != pageOf(box) && by != box {
		return fmt.Errorf("the page of %s is %q", box, text)
	}
	return nil
}

// scrapeAll takes a minute, as Prometheus does, and counts the failures.
func (f *fleet) scrapeAll(ctx context.Context) int64 {
	var failed atomic.Int64
	var scrapes sync.WaitGroup
	for _, m := range f.members.Members() {
		scrapes.Go(func() {
			if f.scrape(ctx, "s0-0", m.Box) != nil {
				failed.Add(1)
			}
		})
		time.Sleep(time.Minute / time.Duration(len(f.members.Members())))
	}
	scrapes.Wait()
	return failed.Load()
}

func TestAVoterLeavesAFleetsScrapesToStewardsAndALateBoxShedsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 250, 8)
		failed := f.scrapeAll(t.Context())
		if failed > 0 || f.nets["s0-0"].asked.Load() != 7 || f.nets["s1-0"].asked.Load() < 500 {
			t.Errorf("%d scrapes failed, the voter asked %d boxes, and a steward %d", failed, f.nets["s0-0"].asked.Load(), f.nets["s1-0"].asked.Load())
		}
		f.lateness.Store(int64(time.Second))
		failed = f.scrapeAll(t.Context())
		if failed < 1500 || !f.nets["s0-0"].budget.Take(budget.Upkeep, budget.Cost{Messages: 1}) {
			t.Errorf("a late box shed only %d scrapes, or has nothing left for its probes", failed)
		}
	})
}

func TestScrapesAndFindingsOutliveAStewardAndNameTheSitesThatAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 8, 2)
		watchFor := func(span time.Duration, want ...Finding) {
			t.Helper()
			for range span / (15 * time.Second) {
				f.watchers["s0-0"].Findings()
				time.Sleep(15 * time.Second)
			}
			got, isKnown := f.watchers["s0-0"].Findings()
			if !isKnown || !slices.Equal(got, want) {
				t.Errorf("found %v (%v), and not %v", got, isKnown, want)
			}
		}
		watchFor(30 * time.Second)
		if f.nets["s0-0"].asked.Load() > 0 {
			t.Error("the voter made a survey of its own")
		}
		f.Pause("s1-0")
		f.IsolateSites("s5")
		watchFor(45*time.Second, Finding{Kind: "cut-off", Severity: diagnosis.Critical, Site: "s5"}, Finding{Kind: "silent", Severity: diagnosis.Critical, Site: "s1"})
		if failed := f.scrapeAll(t.Context()); failed != 3 {
			t.Errorf("%d scrapes failed", failed)
		}
		time.Sleep(3 * longestGap)
		before := f.nets["s2-0"].asked.Load()
		time.Sleep(time.Hour)
		_, isKnown := f.watchers["s0-0"].Findings()
		if isKnown || f.nets["s2-0"].asked.Load() != before {
			t.Error("with nobody scraping, surveys went on, or old findings were kept")
		}
	})
}

func TestARelayCanNeitherForgeNorRepeatAnAnswerAndAThiefCannotAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 4, 2)
		thief := f.watchers["s1-1"]
		steward := f.nets["s1-0"]
		f.Kill("s2-0")
		var first peer.Reply
		for name, relay := range map[string]func(peer.Message) (peer.Reply, error){
			"its own page": func(m peer.Message) (peer.Reply, error) {
				asked, _ := wire.Decode[signed](m.Body)
				page, _ := thief.describe(ofMetrics)
				return peer.Reply{Body: wire.Encode(signed{Body: page, Signature: thief.cfg.Signer.SignAsBox(statement(asked.Body, page))})}, nil
			},
			"another box's": func(m peer.Message) (peer.Reply, error) { return steward.Network.Call(t.Context(), "s3-1", m) },
			"an old one":    func(peer.Message) (peer.Reply, error) { return first, nil },
		} {
			steward.relay = func(m peer.Message) (_ peer.Reply, err error) {
				first, err = steward.Network.Call(t.Context(), "s3-0", m)
				return first, err
			}
			honest := f.scrape(t.Context(), "s1-0", "s3-0")
			steward.relay = relay
			_, err := f.watchers["s1-0"].Scrape(t.Context(), "s3-0")
			if honest != nil || err == nil || object.AsRefusal(err).Reason != object.ServiceFailed {
				t.Errorf("with %s: %v, and before that %v", name, err, honest)
			}
		}
		victim, _ := f.members.Lookup("s3-0")
		_, err := wire.Ask[outcome](t.Context(), f.nets["s1-1"], "s0-0", peer.KindWatchFor, peer.Bulk, question{Box: victim.Box})
		if err == nil || len(thief.askItself(t.Context(), victim, ofMetrics).Body) > 0 {
			t.Error("an ordinary box got another's page")
		}
	})
}
