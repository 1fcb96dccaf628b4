package ledger_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// excerptOf asks as a waiting read does, for three seconds. It gives nil for one that is too old.
func (r *run) excerptOf(topic object.Topic) (last *object.Excerpt) {
	for range 12 {
		last = r.Excerpt(topic, object.AskIfLasts)
		time.Sleep(250 * time.Millisecond)
	}
	if last == nil || time.Now().After(last.Until) {
		return nil
	}
	return last
}

// holdBack has a box get no more entries.
func (n *network) holdBack(box roster.Box) {
	n.stickPulls(box, true)
	time.Sleep(2 * time.Second) // for the poll that is being held
}

func TestABoxThatIsBehindGetsAllThatARequestLooksUpAtOnePosition(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		_, late := n.thiefAndVictim() // whose questions must be passed on
		leader := n.at(n.status().Leader)
		n.seen(5*time.Second, n.publish(n.status().Leader, "docs/same"), n.all)
		n.holdBack(late)
		dropped := n.stage(leader, "help.html", 100)
		n.deploy(leader, dropped)
		file := n.stage(leader, "help/index.html", 100)
		release := n.deploy(leader, file)
		n.must(leader.Configure(n.Context(), "app", object.BucketChange{Hosts: &[]string{"app.example"}, Private: new(true)}))
		n.must(leader.Set(n.Context(), object.TokenPrefix+"ended", wire.Encode(map[int]access.Grant{1: {Revoked: true}})))

		x := n.at(late).excerptOf(object.Topic{Host: "app.example", Name: "app/help.html", Others: []object.Name{"app/help/index.html"}})
		if x == nil || !x.IsOurs || x.IsUnchanged || x.AsOf <= release {
			n.Fatalf("it got %+v", x)
		}
		if x.Terms.Owner != "app" || !x.IsPrivate("app/help.html") || !slices.Equal(x.Terms.Revoked, []string{"ended"}) {
			n.Errorf("the terms are %+v", x.Terms)
		}
		if !slices.Equal(x.Files(), []object.Version{file}) || len(x.Staged) != 2 {
			n.Errorf("the release has %v, and the bytes are in %+v", x.Files(), x.Staged)
		}
		for host, isUnchanged := range map[string]bool{"": true, "app.example": false} {
			if x := n.at(late).excerptOf(object.Topic{Host: host, Name: "docs/same"}); x == nil || x.IsUnchanged != isUnchanged {
				n.Errorf("at the host name %q it got %+v", host, x)
			}
		}
	})
}

func TestAnExcerptSaysWhichOfANamesVersionsAreStillKept(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		const late = "s3-1"
		leader := n.status().Leader
		own := n.publish(leader, "maps/whole")
		gone := n.publish(leader, "maps/erased")
		after := n.publish(leader, "maps/erased")
		n.seen(5*time.Second, after, n.all)
		n.holdBack(late)
		n.publish(leader, "maps/whole")
		_, err := n.at(leader).Erase(n.Context(), gone.Name, gone.Version)
		n.must(err)
		for name, want := range map[object.Name]object.Version{own.Name: own.Version, after.Name: after.Version} {
			if x := n.at(late).excerptOf(object.Topic{Name: name}); x == nil || x.Entry(name).Oldest != want {
				n.Errorf("of %s it got %+v, and not a run from %d", name, x, want)
			}
		}
		if x := n.at(late).excerptOf(object.Topic{Name: gone.Name, Version: gone.Version}); x == nil || x.IsUnchanged || x.Numbered.Version != 0 {
			n.Errorf("of an erased version it got %+v", x)
		}
	})
}

func TestAnExcerptFromBeyondARecoveryOnlySaysWhetherItsTopicHasChanged(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 2}, func(n *network) {
		voters := n.status().Voters
		survivor := without(n.all, voters...)[0]
		late := without(n.all, voters...)[1]
		n.publish(survivor, "maps/same")
		n.seen(5*time.Second, n.publish(survivor, "maps/a"), n.all)
		n.holdBack(late)
		n.publish(survivor, "maps/a")
		time.Sleep(2 * time.Second)
		n.kill(survivor)
		n.kill(voters...)
		n.recoverOn(survivor)
		n.start(survivor)
		time.Sleep(30 * time.Second)
		for name, isUnchanged := range map[object.Name]bool{"maps/same": true, "maps/a": false} {
			if x := n.at(late).excerptOf(object.Topic{Name: name}); x == nil || x.IsOurs || x.IsUnchanged != isUnchanged {
				n.Errorf("of %s it got %+v", name, x)
			}
		}
	})
}

// A client may have been given any of those positions by another ledger.
func TestABoxKnowsTheHistoryIDOfEveryPositionThatAnExcerptSpansUntilItHasCaughtUp(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		const late = "s3-1"
		first := n.status().Leader
		n.seen(5*time.Second, n.publish(first, "maps/a"), n.all)
		n.holdBack(late)
		n.publish(first, "maps/a")
		n.kill(first)
		time.Sleep(10 * time.Second)
		topic := object.Topic{Name: "maps/a"}
		x := n.at(late).excerptOf(topic)
		if x == nil || !x.IsOurs {
			n.Fatalf("it got %+v", x)
		}
		time.Sleep(time.Minute)
		for position := n.at(late).Position() + 1; position <= x.AsOf; position++ {
			_, id := n.at("s3-0").HistoryID(position)
			has := func(t object.HistorySpan) bool { return t.ID == id && t.From <= position && position <= t.Through }
			if spans := n.at(late).Foreseen(); len(spans) < 2 || !slices.ContainsFunc(spans, has) {
				n.Errorf("position %d is in none of %+v", position, spans)
			}
		}
		if n.at(late).Excerpt(topic, object.AskNever) == nil {
			n.Error("it has forgotten the excerpt before it has caught up")
		}
		n.SetFilter(nil)
		time.Sleep(time.Minute)
		if n.at(late).Foreseen() != nil || n.at(late).Excerpt(topic, object.AskNever) != nil {
			n.Error("it has caught up, and still has the excerpt")
		}
	})
}

// A relayedAnswer is an excerpt as a box passes it on.
type relayedAnswer struct {
	Excerpt   []byte      `cbor:"1,keyasint"`
	Terms     []byte      `cbor:"2,keyasint,omitempty"`
	TermsHash object.Hash `cbor:"3,keyasint"`
	Seal      []byte      `cbor:"4,keyasint"`
}

// belowAThief gives a box whose parent has been stolen, and passes on what tamper makes of each answer.
func (n *network) belowAThief(tamper func(relayedAnswer) relayedAnswer) (victim *run, leader roster.Box) {
	thief, below := n.thiefAndVictim()
	leader = n.status().Leader
	n.seen(5*time.Second, n.publish(leader, "maps/a"), n.all)
	n.kill(thief)
	th := &theft{stolen: n.Add(n.members[thief]), voter: leader}
	wire.Handle(th.stolen, peer.KindLedgerPoll, th.answer)
	wire.Handle(th.stolen, peer.KindLedgerExcerpt, func(ctx context.Context, _ roster.Member, q fields) (relayedAnswer, error) {
		a, err := wire.Ask[relayedAnswer](ctx, th.stolen, leader, peer.KindLedgerExcerpt, peer.Urgent, q)
		return tamper(a), err
	})
	time.Sleep(20 * time.Second)
	return n.at(below), leader
}

func TestAThiefCannotAlterAnExcerptOrGiveOneForAnother(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		var faithful atomic.Pointer[relayedAnswer]
		victim, _ := n.belowAThief(func(a relayedAnswer) relayedAnswer {
			x, _ := wire.Decode[object.Excerpt](a.Excerpt)
			switch x.Topic.Name {
			case "maps/a":
				x.Entries[0].Newest.Root[0]++
				a.Excerpt = wire.Encode(x)
			case "paid/terms":
				a.Terms = wire.Encode(object.Terms{Owner: "thief"})
				a.TermsHash = object.Sum(a.Terms)
			case "maps/swapped":
				return *faithful.Load()
			default:
				faithful.Store(&a)
			}
			return a
		})
		if victim.excerptOf(object.Topic{Name: "maps/other"}) == nil {
			n.Fatal("an excerpt that was passed on faithfully was not taken")
		}
		for _, name := range []object.Name{"maps/a", "paid/terms", "maps/swapped"} {
			if x := victim.excerptOf(object.Topic{Name: name}); x != nil {
				n.Errorf("of %s it took %+v", name, x)
			}
		}
	})
}

func TestAThiefCannotPlayBackAnExcerptToABoxThatHasHeardOfALaterPosition(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		var first atomic.Pointer[relayedAnswer]
		victim, leader := n.belowAThief(func(a relayedAnswer) relayedAnswer {
			first.CompareAndSwap(nil, &a)
			return *first.Load()
		})
		topic := object.Topic{Name: "maps/a"}
		if victim.excerptOf(topic) == nil {
			n.Fatal("an excerpt that was passed on faithfully was not taken")
		}
		n.publish(leader, "maps/a")
		time.Sleep(10 * time.Second)
		if x := victim.excerptOf(topic); x != nil {
			n.Errorf("played back, it was taken again: %+v", x)
		}
	})
}

// askedOfTrusted has every ordinary box want some topics for 20 s. It counts the questions that
// trusted boxes get, and the most that one box has sent them.
func askedOfTrusted(t *testing.T, boxesPerSite, topics int) (questions, fromOne int) {
	simulate(t, shape{sites: 5, boxes: boxesPerSite, trusted: func(site, box int) bool { return site < 3 && box == 0 }}, func(n *network) {
		var mu sync.Mutex
		from := map[roster.Box]int{}
		n.SetFilter(func(sender, to roster.Box, m peer.Message) bool {
			mu.Lock()
			defer mu.Unlock()
			if m.Kind == peer.KindLedgerExcerpt && n.members[to].Trusted && strings.HasPrefix(string(sender), "s4") {
				questions++
				from[sender]++
				fromOne = max(fromOne, from[sender])
			}
			return true
		})
		for range 80 {
			for _, box := range n.inSite("s4-0") {
				for i := range topics {
					n.at(box).Excerpt(object.Topic{Name: object.Name(fmt.Sprint("maps/", i))}, object.AskNow)
				}
			}
			time.Sleep(250 * time.Millisecond)
		}
		for _, box := range n.inSite("s4-0") {
			if n.at(box).Excerpt(object.Topic{Name: "maps/0"}, object.AskNever) == nil {
				n.Errorf("%s got no excerpt", box)
			}
		}
	})
	return questions, fromOne
}

func TestALateSiteAsksTrustedBoxesOnceForAllItsBoxes(t *testing.T) {
	t.Parallel()
	for _, boxes := range []int{2, 12} {
		t.Run(fmt.Sprint(boxes, " boxes"), func(t *testing.T) {
			const topics = 5
			const renewals = 20/2 + 1 // an answer is shared for 2 s
			questions, _ := askedOfTrusted(t, boxes, topics)
			t.Log(questions, "questions")
			if questions == 0 || questions > topics*renewals {
				t.Errorf("the site put %d questions about %d topics in 20 s", questions, topics)
			}
		})
	}
}

func TestAFloodOfNamesAtALateSiteCostsTrustedBoxesABoundedRate(t *testing.T) {
	const mostPerSecond = 128
	_, fromOne := askedOfTrusted(t, 4, 1000)
	t.Log(fromOne, "questions")
	if fromOne > 21*mostPerSecond {
		t.Errorf("one box put %d questions in 20 s", fromOne)
	}
}
