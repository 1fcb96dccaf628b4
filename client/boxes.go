package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// rediscoverAfter is also about how long a Client stays at another site once its own is back.
	rediscoverAfter = time.Minute
	// discoverTimeout allows for a box that has to ask its neighbours first.
	discoverTimeout = 3 * time.Second
	// A Client keeps few of the boxes that it is told of, since a read that fails tries them all.
	keptMates    = 5
	keptOthers   = 3
	maxListBytes = 64 << 10
	// headerNearer is on a list that begins with the reader's own site, from a box in another.
	headerNearer = "Tidewater-Nearer"
)

// boxes are those that a Client may use. Each is known by one pointer.
type boxes struct {
	given []*url.URL

	mu            sync.Mutex
	mates, others []*url.URL           // discovered: in the nearest site, and beyond it
	preferred     *url.URL             // the last to answer, or nil
	discovered    time.Time            // when that was last tried
	unreachable   map[*url.URL]failure // how a write last failed to connect
	underWay      map[string]*convoy   // by name, while any write of it has yet to return
	doubts        map[string]*doubt    // by name, until a later write of it is confirmed
}

// A doubt is a write that may yet take effect. Where boxes heed no marks, only its own can keep it from undoing the next of its name.
type doubt struct {
	box *url.URL
	// ids are its own mark's, and those of the name's earlier doubts.
	ids []string
}

// A convoy is the writes of one name that are under way. They keep to one box, since any of them may end in doubt.
type convoy struct {
	box    *url.URL // the last that one of them has tried
	writes int
	sentTo []*url.URL // the boxes to which any of them has had a connection
}

// A failure is that of a write to connect.
type failure struct {
	at time.Time
	// inHandshake means that the box took the connection. It may only be paused, and still have writes to carry out.
	inHandshake bool
}

// forReads is the order in which a read tries the boxes.
func (b *boxes) forReads() (order []*url.URL) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, box := range slices.Concat([]*url.URL{b.preferred, b.given[0]}, b.mates, b.given, b.others) {
		if box != nil && !slices.Contains(order, box) {
			order = append(order, box)
		}
	}
	return order
}

func (b *boxes) firstForReads() *url.URL {
	b.mu.Lock()
	defer b.mu.Unlock()
	return cmp.Or(b.preferred, b.given[0])
}

// forToken leaves out the discovered boxes. Any box can name any URL, so none of those is shown the token.
func (b *boxes) forToken() []*url.URL {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.givenFrom(b.preferred)
}

// givenFrom goes round the boxes that were given, from one of them, or else from the first.
func (b *boxes) givenFrom(box *url.URL) []*url.URL {
	start := max(0, slices.Index(b.given, box))
	return slices.Concat(b.given[start:], b.given[:start])
}

// beginWrite gives the order in which a write tries the boxes, and must be followed by endWrite.
// That begins at the box that has a write of the name under way or in doubt, if any, wherever reads have gone since.
// It puts last the boxes that have lately taken no connection, since it may take half a minute to find that out again.
func (b *boxes) beginWrite(name string) (order []*url.URL, earlier *doubt) {
	b.mu.Lock()
	defer b.mu.Unlock()
	earlier = b.doubts[name]
	writes := b.underWay[name]
	if writes == nil {
		writes = new(convoy)
		if earlier != nil {
			writes.box = earlier.box
		}
	}
	order = b.orderForWrite(writes.box)
	writes.box = order[0]
	writes.writes++
	if b.underWay == nil {
		b.underWay = map[string]*convoy{}
	}
	b.underWay[name] = writes
	return order, earlier
}

// orderForWrite keeps a name's own box first, if it has one, for as long as that takes connections.
func (b *boxes) orderForWrite(own *url.URL) []*url.URL {
	maps.DeleteFunc(b.unreachable, func(_ *url.URL, f failure) bool { return time.Since(f.at) >= rediscoverAfter })
	failedAt := func(box *url.URL) time.Time {
		if box == own && b.unreachable[box].inHandshake {
			return time.Time{}
		}
		return b.unreachable[box].at
	}
	order := b.givenFrom(cmp.Or(own, b.preferred))
	slices.SortStableFunc(order, func(x, y *url.URL) int { return failedAt(x).Compare(failedAt(y)) })
	return order
}

// noteTry has the name's next writes follow one that is under way, which may have had to move on.
func (b *boxes) noteTry(name string, box *url.URL) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.underWay[name].box = box
}

// noteSent records that a write has a connection to a box.
func (b *boxes) noteSent(name string, box *url.URL) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if writes := b.underWay[name]; writes != nil && !slices.Contains(writes.sentTo, box) {
		writes.sentTo = append(writes.sentTo, box)
	}
}

// mayHaveWriteOf reports, to a write that is under way, whether another of its name may yet take effect at a box.
func (b *boxes) mayHaveWriteOf(name string, box *url.URL) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	earlier := b.doubts[name]
	return earlier != nil && earlier.box == box || slices.Contains(b.underWay[name].sentTo, box)
}

func (b *boxes) endWrite(name string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	writes := b.underWay[name]
	writes.writes--
	if writes.writes == 0 {
		delete(b.underWay, name)
	}
}

func (b *boxes) noteDoubt(name, id string, box *url.URL) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.doubts == nil {
		b.doubts = map[string]*doubt{}
	}
	var ids []string
	if earlier := b.doubts[name]; earlier != nil {
		ids = earlier.ids
	}
	b.doubts[name] = &doubt{box: box, ids: latestIDs(append(ids, id))}
}

func (b *boxes) allDoubts() map[string]*doubt {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.doubts)
}

// settle forgets the doubt that came before a confirmed write. One that has arisen meanwhile stays.
func (b *boxes) settle(name string, earlier *doubt) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.doubts[name] == earlier {
		delete(b.doubts, name)
	}
}

func (b *boxes) noteUnreachable(box *url.URL, inHandshake bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.unreachable == nil {
		b.unreachable = map[*url.URL]failure{}
	}
	b.unreachable[box] = failure{at: time.Now(), inHandshake: inHandshake}
}

func (b *boxes) prefer(box *url.URL) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.preferred = box
}

// claimDiscovery reports whether one is due, to one caller only.
func (b *boxes) claimDiscovery() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	due := time.Since(b.discovered) >= rediscoverAfter
	if due {
		b.discovered = time.Now()
	}
	return due
}

type listedBox struct{ Site, URL string }

// learn takes a list from a box. It shuffles each site, so that a dead box's readers spread over the rest.
func (b *boxes) learn(from *url.URL, list []listedBox, isFromAfar bool) {
	rank := map[string]int{}
	for i, box := range slices.Backward(list) {
		rank[box.Site] = i
	}
	rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	slices.SortStableFunc(list, func(x, y listedBox) int { return rank[x.Site] - rank[y.Site] })

	b.mu.Lock()
	defer b.mu.Unlock()
	known := slices.Concat(b.given, b.mates, b.others)
	b.mates = nil
	b.others = nil
	for _, listed := range list {
		box, err := parseBox(listed.URL)
		if err != nil {
			continue
		}
		if from.Scheme == "https" && box.Scheme != "https" {
			continue // a reader is never moved off TLS
		}
		if i := slices.IndexFunc(known, func(k *url.URL) bool { return *k == *box }); i >= 0 {
			box = known[i]
		}
		near := rank[listed.Site] == 0
		if near && len(b.mates) < keptMates {
			b.mates = append(b.mates, box)
		} else if !near && len(b.others) < keptOthers {
			b.others = append(b.others, box)
		}
	}
	if !slices.Contains(b.mates, b.preferred) {
		b.preferred = from
		if isFromAfar && len(b.mates) > 0 {
			b.preferred = b.mates[0]
		}
	}
}

// forget goes back to the boxes that were given.
func (b *boxes) forget() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mates = nil
	b.others = nil
	b.preferred = nil
}

func parseBox(s string) (*url.URL, error) {
	u, err := url.Parse(strings.TrimSuffix(s, "/"))
	if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("a box's URL looks like http://host:port, and %q does not", s)
	}
	return u, nil
}

// Discover asks a box which others are ready, so that reads can fail over to them.
// Reads do that by themselves, in the background, once a minute. Call it to be sure that it has been done.
// Nothing is learned at a site's host name, or at one that the box can't tell from a site's. There DNS does the failing over.
func (c *Client) Discover(ctx context.Context) (err error) {
	c.boxes.claimDiscovery()
	c.boxes.mu.Lock()
	order := slices.Concat(c.boxes.given, c.boxes.mates, c.boxes.others) // nearest first, whichever is preferred
	c.boxes.mu.Unlock()
	for _, box := range order {
		err = tryWithin(ctx, box, discoverTimeout, c.discoverAt)
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return err
}

func (c *Client) discoverAt(ctx context.Context, box *url.URL, _ func()) error {
	req, err := newRequest(ctx, http.MethodGet, box, "-/boxes", nil, nil)
	if err != nil {
		return err
	}
	resp, err := c.cfg.HTTP.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if err := RefusalOf(resp); err != nil {
		return err
	}
	if resp.Header.Get(headerBucket) != "" {
		c.boxes.forget() // at a box's own URL, a site's path would name another bucket
		return nil
	}
	if isStale(resp) {
		return nil // it may be a site's host name, unknown to this box
	}
	var answer struct{ Boxes []listedBox }
	if json.NewDecoder(io.LimitReader(resp.Body, maxListBytes)).Decode(&answer) != nil || len(answer.Boxes) == 0 {
		return fmt.Errorf("%s names no box that is ready", box)
	}
	c.boxes.learn(box, answer.Boxes, resp.Header.Get(headerNearer) != "")
	return nil
}

// forReads is the order in which to try the boxes. If that is old, it is renewed for later reads.
func (c *Client) forReads() []*url.URL {
	if !c.cfg.NoDiscovery && c.boxes.claimDiscovery() {
		go c.Discover(context.Background())
	}
	return c.boxes.forReads()
}
