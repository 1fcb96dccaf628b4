package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"
)

const (
	// voters is how many the ledger seats, given enough boxes.
	voters = 5
	// fewestVoters, in two sites, are what a network needs before it takes a write.
	fewestVoters = 3
	// patience is how long one box may keep the start waiting.
	patience     = 90 * time.Second
	pollInterval = 25 * time.Millisecond
	// pollTimeout is long because a busy box takes seconds over its status, and asking again would only add to its work.
	pollTimeout = 30 * time.Second
	// New boxes are started only so many ahead of those that are ready. When hundreds shake hands
	// at once on a few cores, they time out and try again, and the leader is starved with the rest.
	joiningPerCore = 4
	fewestCores    = 8
	// departedEvery is how often the others are asked about a returning box that isn't ready.
	departedEvery = 3 * time.Second
)

// launch starts every box. It can't wait for each to be ready in turn: on a restart, none
// is until most of the voters are up.
func (n *Net) launch(ctx context.Context, progress func(ready, total int)) error {
	local := n.local()
	for i, m := range local {
		if ahead := i - joiningPerCore*max(runtime.NumCPU(), fewestCores); ahead >= 0 && n.share == nil && !m.hasRun() {
			if err := n.await(ctx, local[ahead], "/readyz", nil); err != nil {
				return err
			}
		}
		if err := n.Start(m.Name); err != nil {
			return err
		}
		if m == n.boxes[0] { // the others join through it
			if err := n.await(ctx, m, "/healthz", nil); err != nil {
				return err
			}
		}
	}
	for i, m := range local {
		err := n.await(ctx, m, "/readyz", nil)
		if err == nil && m.returning { // a revoked box is never told, and takes itself for one that is cut off
			err = n.await(ctx, m, "/metrics", isFresh)
		}
		if errors.Is(err, errDeparted) {
			err = n.forget(m)
		}
		if err != nil {
			return err
		}
		if progress != nil {
			progress(i+1, len(local))
		}
	}
	// An ordinary box won't take the operator's token. A machine that has only those has nothing to publish, and needn't wait.
	for _, m := range n.local() {
		if !m.Ordinary {
			return n.await(ctx, m, "/v1/status?site="+m.Site, n.votersSettled)
		}
	}
	return nil
}

func (m *member) hasRun() bool {
	_, err := os.Stat(m.Log)
	return err == nil
}

// votersSettled checks that the ledger has all its voters, spread as widely as they can be.
// The first boxes to join take the seats, and until they have been reshuffled the loss of one
// site could stop publishing, which a test that starts at once would blame on the product.
func (n *Net) votersSettled(body []byte) error {
	var status struct {
		Fresh  bool     `json:"fresh"`
		Voters []string `json:"voters"`
		Boxes  int      `json:"boxes"`
	}
	if err := json.Unmarshal(body, &status); err != nil {
		return err
	}
	if n.share != nil && status.Boxes < len(n.boxes) {
		return fmt.Errorf("only %d of the %d boxes have joined", status.Boxes, len(n.boxes))
	}
	seats := map[string]int{}
	most := 0
	for _, m := range n.boxes {
		if slices.Contains(status.Voters, m.Name) {
			seats[m.Site]++
			most = max(most, seats[m.Site])
		}
	}
	trusted := slices.DeleteFunc(slices.Clone(n.boxes), func(m *member) bool { return m.Ordinary })
	couldSpread := slices.ContainsFunc(trusted, func(m *member) bool {
		return !slices.Contains(status.Voters, m.Name) && seats[m.Site]+1 < most
	})
	isSettled := len(status.Voters) == min(voters, len(trusted)) && !couldSpread
	if !n.CanForm() {
		isSettled = isSettled || len(status.Voters) == 1 // unless an earlier build has seated them all
	}
	if !status.Fresh || !isSettled {
		return fmt.Errorf("the voters have not settled: %v", status.Voters)
	}
	return nil
}

// CanForm reports whether enough boxes are trusted for the network to take writes.
func (n *Net) CanForm() bool {
	trusted := 0
	sites := map[string]bool{}
	for _, m := range n.boxes {
		if !m.Ordinary {
			trusted++
			sites[m.Site] = true
		}
	}
	return trusted >= fewestVoters && len(sites) > 1
}

// await polls a box's admin port until path gives a 200 whose body passes check, if there is one.
func (n *Net) await(ctx context.Context, m *member, path string, check func(body []byte) error) error {
	p := m.current()
	giveUp := time.After(patience)
	if n.share != nil {
		giveUp = nil // other machines may be started much later, so only ctx bounds the wait
	}
	var recheck <-chan time.Time
	if m.returning {
		recheck = time.Tick(departedEvery)
	}
	for {
		body, err := n.fetch(ctx, m.AdminURL+path)
		if err == nil && check != nil {
			err = check(body)
		}
		if err == nil && p.Alive() {
			return nil
		}
		select {
		case <-time.After(pollInterval):
		case <-recheck:
			if n.hasDeparted(ctx, m) {
				return errDeparted
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-p.Exited():
			return fmt.Errorf("%s stopped (%v). Its log, %s, ends:\n%s", m.Name, p.Err(), m.Log, p.LastWords())
		case <-giveUp:
			return fmt.Errorf("%s was not ready in %v: %v. Its log, %s, ends:\n%s", m.Name, patience, err, m.Log, p.LastWords())
		}
	}
}

func (n *Net) fetch(ctx context.Context, url string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+n.Token())
	request.Close = true
	response, err := n.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(body)))
	}
	return body, err
}
