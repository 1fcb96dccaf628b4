package ledger

import (
	"context"
	"slices"
	"sync"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/roster"
)

const (
	// vettingLanes is how many rounds of vetting the leader may have at once. Each takes two commits, and requests of one subject share a lane.
	vettingLanes = 64
	// maxRoundRequests keeps one round well within a batch of proposals.
	maxRoundRequests = 256
)

// A lane is the requests that wait to be vetted. Each has a handler waiting for it, which bounds them.
type lane struct {
	turn chan struct{} // full during a round

	mu      sync.Mutex
	waiting []*candidate // oldest first
}

// A candidate is a request in a lane. Its receipt and err may be read once done is closed.
type candidate struct {
	request catalog.Command
	done    chan struct{}
	receipt voting.Receipt
	err     error
}

// proposeVetted proposes a command, or its refusal if it fails a test that only the leader makes. See catalog.Vet.
func (d *desk) proposeVetted(ctx context.Context, c catalog.Command) (voting.Receipt, error) {
	if c.IsFetch() {
		return d.proposeFetch(ctx, c)
	}
	c = d.dated(c)
	subject := c.Subject()
	if subject == "" {
		return d.voter.Propose(ctx, c)
	}
	lane := d.laneOf(subject)
	own := lane.enter(c)
	defer lane.leave(own)
	for {
		select {
		case <-own.done:
			return own.receipt, own.err
		case <-ctx.Done():
			return voting.Receipt{}, ctx.Err()
		case lane.turn <- struct{}{}:
		}
		var err error
		if lane.has(own) { // or the last round took it
			err = d.vetRound(ctx, lane)
		}
		<-lane.turn
		if err != nil {
			return voting.Receipt{}, err
		}
	}
}

// vetRound proposes as many of a lane's oldest requests as can be vetted together.
func (d *desk) vetRound(ctx context.Context, lane *lane) error {
	barrier, err := d.passBarrier(ctx)
	if err != nil {
		return err
	}
	candidates, entries := lane.take(d.catalog.VetTogether)
	var proposals sync.WaitGroup
	for i, c := range candidates {
		proposals.Go(func() {
			c.receipt, c.err = d.voter.ProposeAfter(ctx, barrier, entries[i])
			close(c.done)
		})
	}
	proposals.Wait()
	return nil
}

// passBarrier commits an empty entry. The log may hold a request that an earlier leader vetted, or whose asker gave up.
// Once the empty one has been applied, so has that.
func (d *desk) passBarrier(ctx context.Context) (voting.Receipt, error) {
	return d.voter.Propose(ctx, catalog.Command{})
}

func (d *desk) laneOf(subject string) *lane {
	return &d.vetting[roster.Score(subject, 0)%vettingLanes]
}

func (lane *lane) enter(request catalog.Command) *candidate {
	c := &candidate{request: request, done: make(chan struct{})}
	lane.mu.Lock()
	defer lane.mu.Unlock()
	lane.waiting = append(lane.waiting, c)
	return c
}

func (lane *lane) leave(c *candidate) {
	lane.mu.Lock()
	defer lane.mu.Unlock()
	lane.waiting = slices.DeleteFunc(lane.waiting, func(other *candidate) bool { return other == c })
}

func (lane *lane) has(c *candidate) bool {
	lane.mu.Lock()
	defer lane.mu.Unlock()
	return slices.Contains(lane.waiting, c)
}

// take removes the oldest requests: those for which vet gives entries.
func (lane *lane) take(vet func([]catalog.Command) []catalog.Command) ([]*candidate, []catalog.Command) {
	lane.mu.Lock()
	defer lane.mu.Unlock()
	var requests []catalog.Command
	for _, c := range lane.waiting[:min(len(lane.waiting), maxRoundRequests)] {
		requests = append(requests, c.request)
	}
	entries := vet(requests)
	taken := slices.Clone(lane.waiting[:len(entries)])
	lane.waiting = slices.Delete(lane.waiting, 0, len(entries))
	return taken, entries
}
