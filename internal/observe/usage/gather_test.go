package usage

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A nameSigner stands for a box's key.
type nameSigner roster.Box

func (s nameSigner) SignAsBox(message []byte) []byte {
	sum := sha256.Sum256(append([]byte(s), message...))
	return sum[:]
}

func (nameSigner) VerifyBox(box roster.Member, message, signature []byte) bool {
	return bytes.Equal(nameSigner(box.Box).SignAsBox(message), signature)
}

type network struct {
	*peertest.World
	t       *testing.T
	members *roster.Roster
	boxes   map[roster.Box]*Reporter
}

// newNetwork has boxes from s0-0 on, whose hour is so far only in memory.
func newNetwork(t *testing.T, sites, boxes int, sheetOf func() sheet) *network {
	n := &network{World: peertest.New(1), t: t, boxes: map[roster.Box]*Reporter{}}
	t.Cleanup(n.Close)
	dir := t.TempDir()
	for i := range sites * boxes {
		self := roster.Member{Box: roster.Box(fmt.Sprintf("s%d-%d", i/boxes, i%boxes)), Site: roster.Site(fmt.Sprint("s", i/boxes))}
		d := &disk{dir: fmt.Sprint(dir, "/", i), now: noon}
		meter := d.start()
		meter.hour = hourOf(noon)
		meter.sheet = sheetOf()
		n.boxes[self.Box] = New(Config{Net: n.Add(self), Roster: func() *roster.Roster { return n.members }, Signer: nameSigner(self.Box), Meter: meter})
	}
	n.members = n.Roster()
	return n
}

func hundredReads() sheet {
	return sheet{Buckets: table{"maps": {Reads: 100}}, Names: table{"maps/north": {Reads: 100}}}
}

func (n *network) top(q Query) Report {
	totals, err := n.boxes["s0-0"].Gather(n.t.Context(), q)
	if err != nil {
		n.t.Fatal(err)
	}
	return totals.Report(20, func(object.Name) bool { return true })
}

func (n *network) wantDay(reads uint64, silent ...roster.Box) {
	n.t.Helper()
	r := n.top(Query{Hours: 24})
	if r.Total.Reads != reads || r.Buckets[0].Reads != reads || r.Names[0].Reads != reads || !slices.Equal(r.Silent, silent) {
		n.t.Errorf("got %+v, %+v and %+v without %v; want %d reads without %v", r.Total, r.Buckets, r.Names, r.Silent, reads, silent)
	}
}

func TestTopDividesReadsBySiteBucketAndName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3, 20, hundredReads)
		meter := n.boxes["s1-17"].cfg.Meter
		meter.read("clips/goal", 7)
		meter.Add(Read{Name: "clips/goal", Source: api.FromSite, Wait: NoWait})
		meter.Add(Read{Name: object.Name("clips/goal").WithQuery("/goal?a=b"), Source: api.FromRemote, Wait: 50 * time.Millisecond, Bytes: 30})
		clips := n.top(Query{Hours: 1, Bucket: "clips"})
		for name, got := range map[string]Row{"": clips.Total, "s1": clips.Sites[0], "clips": clips.Buckets[0], "clips/goal": clips.Names[0], "2027-01-08T12:00:00Z": clips.Hours[1]} {
			if want := (Row{Name: name, Reads: 9, Bytes: 100, Hits: 7, SiteHits: 1, P50Ms: 0.25, P99Ms: 64}); got != want {
				t.Errorf("got %+v, want %+v", got, want)
			}
		}
		if site := n.top(Query{Hours: MaxHours, Site: "s1"}); site.Total.Reads != 2009 || len(site.Sites) != 1 || site.Boxes != 20 {
			t.Errorf("s1 alone gave %+v", site.Sites)
		}
	})
}

func TestTopNamesTheBoxesBehindACutAndCountsThemOnceAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3, 3, hundredReads)
		n.IsolateSites("s1")
		n.wantDay(600, "s1-0", "s1-1", "s1-2")
		n.Heal()
		n.wantDay(900)
		n.CutOneWay("s0-0", "s1-0")
		n.wantDay(900)
		n.Kill("s2-0")
		n.Kill("s2-1")
		n.wantDay(700, "s2-0", "s2-1")
	})
}

func TestAStolenBoxCannotHideForgeOrReplayItsSiteMatesUsage(t *testing.T) {
	thief := roster.Member{Box: "s1-0", Site: "s1"}
	sign := func(q question, f figures) signedSummary {
		s := summary{Hours: make([]figures, q.Hours), Sheet: sheet{Buckets: table{"maps": f}, Names: table{"maps/north": f}}}
		s.Hours[0] = f
		encoded := wire.Encode(s)
		return signedSummary{Summary: encoded, Signature: nameSigner(thief.Box).SignAsBox(statement(q, encoded))}
	}
	type mate func(question) signedSummary
	for name, lie := range map[string]func(question, mate) []signedSummary{
		"hides":  func(question, mate) []signedSummary { return nil },
		"forges": func(q question, _ mate) []signedSummary { return []signedSummary{{}, sign(q, figures{Reads: 5})} },
		"copies": func(q question, ask mate) []signedSummary { return slices.Repeat([]signedSummary{ask(q)}, 9) },
		"overflows": func(q question, _ mate) []signedSummary {
			return []signedSummary{sign(q, figures{Reads: math.MaxUint64 - 50})}
		},
		"asks something else": func(q question, ask mate) []signedSummary {
			q.Bucket = "other"
			return []signedSummary{{}, ask(q)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := newNetwork(t, 2, 3, hundredReads)
				wasAsked := false
				wire.Handle(n.Add(thief), peer.KindSiteUsage, func(ctx context.Context, _ roster.Member, q groupQuestion) ([]signedSummary, error) {
					wasAsked = true
					return lie(q.Question, func(q question) signedSummary {
						answer, _ := n.boxes["s1-1"].answerForBox(ctx, thief, q)
						return answer
					}), nil
				})
				n.wantDay(500, thief.Box)
				if !wasAsked {
					t.Error("the stolen box was never asked for its site")
				}
			})
		})
	}
}

func TestTopOfFourThousandBoxesCallsOneBoxInEachSiteAndIsWithinAPercent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readsEach = 1500
		zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 5_000_000)
		var truth [10]uint64
		n := newNetwork(t, 500, 8, func() sheet {
			var counts [200]uint64 // the others are read once or twice
			for range readsEach {
				if rank := zipf.Uint64(); rank < uint64(len(counts)) {
					counts[rank]++
				}
			}
			s := sheet{Buckets: table{"tiles": {Reads: readsEach}}, Names: table{}}
			for rank, count := range counts {
				if count > 0 {
					s.Names[fmt.Sprintf("tiles/harbor/%d.png", rank)] = figures{Reads: count, Bytes: count << 16, Hits: count, Waits: []uint64{count}}
				}
			}
			for rank := range truth {
				truth[rank] += counts[rank]
			}
			return s
		})
		var called sync.Map
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindSiteUsage {
				called.Store(to, true)
			}
			return true
		})
		r := n.top(Query{Hours: 24})
		calls := 0
		for range called.Range {
			calls++
		}
		t.Logf("%d bytes between sites", n.IntersiteBytes())
		if r.Total.Reads != 4000*readsEach || calls != 500 || n.IntersiteBytes() > allNamesBytes {
			t.Errorf("%d reads, by %d calls and %d bytes", r.Total.Reads, calls, n.IntersiteBytes())
		}
		for rank, want := range truth {
			if got := r.Names[rank].Reads; got > want || got < want*99/100 {
				t.Errorf("%s has %d reads of %d", r.Names[rank].Name, got, want)
			}
		}
	})
}
