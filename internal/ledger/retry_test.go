package ledger_test

import (
	"context"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/api/contact"
	"harborline.example/tidewater/internal/api/writes"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A watchedClient waits for its answer at a box that notes its outages.
type watchedClient struct {
	api.Client
	watch *contact.Watch
	heard time.Time
}

func (c watchedClient) Heard() (time.Time, bool) { return c.heard, true }

func (c watchedClient) Limit(v object.Version) object.Version { return c.watch.Limit(c.heard, v) }

// putAsAPortDoes writes the page at a box that has had no write yet. The mark may be nil.
func (r *run) putAsAPortDoes(mark *object.WriteMark) error {
	ctx, stop := context.WithCancel(r.net.Context())
	defer stop()
	watch := r.WatchContact()
	go watch.Run(ctx)
	defer watch.Attend()()
	turn := writes.New(r).Join(api.WithClient(ctx, watchedClient{Client: api.ClientOf(ctx), watch: watch, heard: time.Now()}), page)
	defer turn.Done()
	r.AwaitFresh(ctx)
	_, err := r.Commit(caller.Marked(ctx, mark), draft(page), object.Condition{Sender: turn}, r.Ticket(time.Minute))
	return err
}

// retryAtAKilledLeader kills the leader once the other voters have its write, and tries that again as
// soon as the box has started. The first try is committed by the election that holds the second up.
func (n *network) retryAtAKilledLeader(mark *object.WriteMark) (*run, error) {
	leader := n.status().Leader
	n.SetFilter(func(_, to roster.Box, m peer.Message) bool { return to != leader || m.Kind != peer.KindRaft })
	first := make(chan error)
	go func() { first <- n.at(leader).putAsAPortDoes(mark) }()
	time.Sleep(100 * time.Millisecond)
	if _, isCommitted := n.at(leader).Newest(page); isCommitted {
		n.Fatal("the first try was committed before the kill")
	}
	n.Kill(leader)
	<-first
	n.kill(leader)
	n.SetFilter(nil)
	n.start(leader)
	return n.at(leader), n.at(leader).putAsAPortDoes(mark)
}

// With no mark, a box can't tell the first try from a write that the client sent elsewhere after giving the second up.
func TestARetryThatAnElectionHoldsUpDoesNotReplaceItsFirstTry(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		box, err := n.retryAtAKilledLeader(nil)
		if newest, _ := box.Newest(page); reason(err) != object.NotNow || newest.Version == 0 || newest.Previous != 0 {
			n.Errorf("the retry got %v, and the page is %+v", err, newest)
		}
		n.must(box.putAsAPortDoes(nil))
	})
}

func TestAMarkedRetryThatAnElectionHoldsUpIsKnownForARepeat(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		mark := &object.WriteMark{ID: object.WriteIDOf(page, "one write"), Name: page}
		box, err := n.retryAtAKilledLeader(mark)
		newest, _ := box.Newest(page)
		if first, _ := box.OutcomeOf(mark.ID); reason(err) != object.KeyReused || first.Position != newest.Version {
			n.Errorf("the retry got %v; the first try has the outcome %+v, and the page version %d", err, first, newest.Version)
		}
	})
}
