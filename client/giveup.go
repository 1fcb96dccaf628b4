package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"sync"
)

// givingUpAtOnce requests hide a commit's round trips. An interrupted import leaves hundreds of writes in doubt.
const givingUpAtOnce = 32

// A doubtedWrite had no sure answer, and nobody awaits it.
type doubtedWrite struct {
	name, id string
	// host is the one at which name was given, unless that is this Client's. At a site's, a name has no bucket.
	host string
	// notePath is empty unless it is noted in Config.DoubtsDir.
	notePath string
}

// GiveUp returns once none of the writes that ended with ErrUnsure can yet take effect, even if a proxy holds it.
// With Config.DoubtsDir that includes other processes' writes by the same token or at the same boxes.
// Put, Delete and Release see to their own name. Call GiveUp before a change of many names, such as deleting all that List yields.
// It passes over names that the token may not write, and sends nothing if no write is in doubt.
func (c *Client) GiveUp(ctx context.Context) error {
	inMemory := c.boxes.allDoubts()
	byID := map[string]doubtedWrite{}
	for name, d := range inMemory {
		for _, id := range d.ids {
			byID[id] = doubtedWrite{name: name, id: id}
		}
	}
	for _, w := range c.notedDoubts() {
		byID[w.id] = w
	}
	writes := slices.Collect(maps.Values(byID))
	errs := make([]error, givingUpAtOnce)
	var running sync.WaitGroup
	for worker := range min(givingUpAtOnce, len(writes)) {
		running.Go(func() {
			for i := worker; i < len(writes) && errs[worker] == nil; i += givingUpAtOnce {
				errs[worker] = c.giveUp(ctx, writes[i])
			}
		})
	}
	running.Wait()
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	for name, d := range inMemory {
		c.boxes.settle(name, d)
	}
	return nil
}

// giveUp has the ledger refuse one write, unless that has had its outcome.
func (c *Client) giveUp(ctx context.Context, w doubtedWrite) error {
	query := url.Values{}
	if w.host != "" {
		query.Set("host", w.host)
	}
	err := c.failOver(ctx, c.boxes.forToken, func(ctx context.Context, box *url.URL, _ func()) error {
		req, err := newRequest(ctx, http.MethodPost, box, "-/give-up/"+w.name, query, nil)
		if err != nil {
			return err
		}
		req.Header.Set(headerWriteID, w.id)
		_, err = c.authorised(c.cfg.HTTP, req, http.StatusNoContent, nil)
		return err
	})
	if err == nil && w.notePath != "" {
		os.Remove(w.notePath) // one that stays costs the next call a request
	}
	// A box's final refusal means that the name is not this token's, or that the box heeds no marks.
	if err != nil && !final(err) {
		return fmt.Errorf("an earlier write of %s may yet take effect, and could not be called off: %w", w.name, err)
	}
	return nil
}
