package consult

import (
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A shelf is a catalogue with the newest version of each name.
type shelf struct {
	position object.Version
	names    map[object.Name]object.Version
	buckets  map[string]object.Bucket
}

func (c *shelf) Position() object.Version { return c.position }

func (c *shelf) KnowsChangesAfter(object.Version) bool { return false }

func (c *shelf) Summary() (s catalog.Summary) {
	s.Mark.Position = c.position
	return s
}

func (c *shelf) Newest(name object.Name) (object.Record, bool) {
	v, isKnown := c.names[name]
	return object.Record{Name: name, Version: v}, isKnown
}

func (c *shelf) Terms(topic object.Topic) object.Terms {
	bucket := topic.Name.Bucket()
	return object.Terms{Buckets: []object.BucketTerms{{Name: bucket, Settings: c.buckets[bucket]}}}
}

func (c *shelf) Excerpt(topic object.Topic, _ uint64) *object.Excerpt {
	x := &object.Excerpt{Topic: topic, AsOf: c.position, Terms: c.Terms(topic), Spans: []object.HistorySpan{{From: 1, Through: c.position}}}
	if topic.PartsPage != 0 {
		x.Numbered = film()
		for _, v := range x.Numbered.Manifest.Page(topic.PartsPage) {
			x.Staged = append(x.Staged, object.Record{Version: v})
		}
		return x
	}
	for _, name := range topic.Names() {
		newest, _ := c.Newest(name)
		x.Entries = append(x.Entries, object.ExcerptEntry{Newest: newest, Oldest: min(newest.Version, 1)})
	}
	return x
}

type anySigner struct{}

func (anySigner) Sign([]byte) ([]byte, error) { return []byte("seal"), nil }
func (anySigner) Verify(_, _ []byte) bool     { return true }

// A pair is a late box and the trusted one above it.
type pair struct {
	*peertest.World
	own, trusted *shelf
	path         string
	origin       uint64
	completeAt   time.Time
	late         *Service
}

func inPair(t *testing.T, play func(*pair)) {
	path := filepath.Join(t.TempDir(), "excerpts")
	synctest.Test(t, func(*testing.T) {
		p := &pair{World: peertest.New(1), path: path, origin: 1}
		defer time.Sleep(time.Minute) // for the last timers
		defer p.Close()
		p.own = &shelf{position: 10, names: map[object.Name]object.Version{"a/same": 1, "a/changed": 2, "b/same": 3}}
		p.trusted = &shelf{position: 20, names: map[object.Name]object.Version{"a/same": 1, "a/changed": 12, "b/same": 3}}
		p.start("trusted", p.trusted)
		p.restart()
		play(p)
	})
}

func (p *pair) start(box roster.Box, c *shelf) *Service {
	net := p.Add(roster.Member{Box: box, Site: "s"})
	synctest.Wait() // for its last run to end
	s := New(Config{
		Net: net, Signer: anySigner{}, Catalog: c, Path: p.path + string(box), Log: slog.New(slog.DiscardHandler),
		Parent:     func() roster.Box { return "trusted" },
		OnAnswer:   func(object.Version, time.Time) {},
		IsCurrent:  func() bool { return box == "trusted" },
		CompleteAt: func() time.Time { return p.completeAt },
		Origin:     func() uint64 { return p.origin },
	})
	go s.Run(net.Context())
	return s
}

func (p *pair) restart() { p.late = p.start("late", p.own) }

func (p *pair) ask(topic object.Topic) *object.Excerpt {
	p.late.Excerpt(topic, object.AskNow)
	time.Sleep(20 * time.Millisecond)
	return p.late.Excerpt(topic, object.AskNow)
}

// tell has the late box take an excerpt as if it had asked, but with no wait for the disk.
func (p *pair) tell(topic object.Topic) (mayGoBy bool) {
	x := p.trusted.Excerpt(topic, 0)
	terms := p.late.rememberTerms(wire.Encode(x.Terms), topic, true)
	return p.late.compare(&shared{excerpt: x, terms: terms}).needs != math.MaxUint64
}

func TestABoxKeepsEightThousandNamesBesideAFloodOfURLsAndThenUsesNoMore(t *testing.T) {
	inPair(t, func(p *pair) {
		for i := range 10_000 {
			p.tell(object.Topic{Host: fmt.Sprint(i, ".example"), Name: "a/changed"})
		}
		var used []object.Topic
		for i := range 10_000 {
			topic := object.Topic{Name: object.Name(fmt.Sprint("a/", i))}
			p.trusted.names[topic.Name] = 15
			if p.tell(topic) {
				used = append(used, topic)
			}
		}
		if len(used) < 8000 || len(used) == 10_000 {
			t.Errorf("it could go by %d excerpts", len(used))
		}
		p.trusted.buckets = map[string]object.Bucket{"b": {Private: true}}
		p.ask(object.Topic{Name: "b/same"})
		p.restart()
		for _, topic := range used {
			if p.late.Excerpt(topic, object.AskNever) == nil {
				t.Fatalf("a restart has lost %s", topic.Name)
			}
		}
		if p.late.Shown("b", p.own.position).Settings == nil {
			t.Error("it had no room for a bucket that has been closed")
		}
	})
}

func TestTheFileOfABusyNameStaysSmallAndHasItsLastVersion(t *testing.T) {
	inPair(t, func(p *pair) {
		name := object.Name("a/" + strings.Repeat("x", 10_000))
		for range 150 {
			p.trusted.position++
			p.trusted.names[name] = p.trusted.position
			p.ask(object.Topic{Name: name})
			time.Sleep(excerptLife / 2)
		}
		if info, err := os.Stat(p.late.Path); err != nil || info.Size() > slackBytes+1<<20 {
			t.Errorf("the file is %+v (%v)", info, err)
		}
		p.restart()
		x := p.late.Excerpt(object.Topic{Name: name}, object.AskNever)
		if x == nil || x.AsOf != p.trusted.position || len(x.Entry(name).Earlier) != object.MaxEarlier {
			t.Errorf("after a restart it has %+v", x)
		}
	})
}

func TestABoxForgetsWhatItWasToldOnlyOnceThatIsOvertakenOrGivenUp(t *testing.T) {
	for name, end := range map[string]func(*pair){
		"the catalogue gets as far":       func(p *pair) { p.own.position = p.trusted.position },
		"a leader confirms a shorter one": func(p *pair) { p.completeAt = time.Now() },
		"it joins another ledger": func(p *pair) {
			p.origin++
			p.restart()
		},
	} {
		inPair(t, func(p *pair) {
			topic := object.Topic{Name: "a/changed"}
			p.completeAt = time.Now()
			p.ask(topic)
			p.own.position++
			time.Sleep(time.Hour)
			p.late.Review(0)
			if !p.late.IsAhead() || p.late.Overruling(topic, nil) == 0 {
				t.Errorf("it has forgotten before %s", name)
			}
			end(p)
			p.late.Review(0)
			synctest.Wait()
			_, err := os.Stat(p.late.Path)
			if p.late.IsAhead() || p.late.Excerpt(topic, object.AskNever) != nil || err == nil {
				t.Errorf("it still has the excerpt after %s", name)
			}
		})
	}
}
