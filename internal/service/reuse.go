package service

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/origin"
)

// A box is a shared cache (RFC 9111) in front of the services that it is asked for, whether by a client or by another box.

const (
	// maxKeptBytes and maxKeptURLs bound the answers that are kept. keptOverheadBytes is about what one takes beside its text.
	maxKeptBytes      = 32 << 20
	maxKeptURLs       = 16_384
	keptOverheadBytes = 512
	// maxVariants is for one URL, whose answers vary by some headers.
	maxVariants = 16
	// mergeWait is how long a call waits for a rival's answer. It leaves the time for a run of its own.
	mergeWait = 3 * time.Second
	// maxBasisNames bounds the names that go with an answer.
	maxBasisNames = 32
)

// A basis is what an answer was made from.
type basis struct {
	// Position is one that the host had reached before it read anything.
	Position object.Version `cbor:"1,keyasint,omitempty"`
	Names    []object.Name  `cbor:"2,keyasint,omitempty"`
	// HasMore is set if any other name may bear on the answer, as after a listing.
	HasMore bool `cbor:"3,keyasint,omitempty"`
	// BySite is set if the caller's site may.
	BySite bool `cbor:"4,keyasint,omitempty"`
}

func (b *basis) add(name object.Name) {
	switch {
	case slices.Contains(b.Names, name):
	case len(b.Names) < maxBasisNames:
		b.Names = append(b.Names, name)
	default:
		b.HasMore = true
	}
}

// covers reports whether a client has seen nothing newer than was read.
func (b *basis) covers(service object.Name, jar *session.Jar) bool {
	if b.HasMore && (jar.Seen.Highest() > b.Position || jar.Lost(service).MayHideEntries()) {
		return false
	}
	return !slices.ContainsFunc(b.Names, func(name object.Name) bool {
		bounds := api.Query{Name: name}
		jar.Bound(&bounds)
		return bounds.MinPosition > b.Position || bounds.MinVersion != 0
	})
}

// A keptAnswer is never modified.
type keptAnswer struct {
	result        result
	made, expires time.Time
	// varies are the variables that another request must share, and variant is a hash of them.
	varies  []string
	variant object.Hash
	bytes   int
}

// A keptURL is what a box has of one URL's answers, the newest first.
type keptURL struct {
	variants      []*keptAnswer
	wasLastShared bool
}

// answers are those that a box may give again, by a hash of a version of a service and a URL.
type answers struct {
	mu    sync.Mutex
	kept  *simplelru.LRU[object.Hash, keptURL]
	bytes int
	// sharers are the services whose last 200 to a GET could be shared.
	sharers *simplelru.LRU[object.Name, struct{}]
	// making has the answers for which a call is running. Each has a channel, which is closed when that ends.
	making map[making]chan struct{}
}

// making names an answer before it is made, by what the last one at its URL varied by.
type making struct{ url, variant object.Hash }

func newAnswers() *answers {
	a := &answers{making: map[making]chan struct{}{}}
	a.sharers, _ = simplelru.NewLRU[object.Name, struct{}](maxRoutes, nil) // fails only for a size below one
	a.kept, _ = simplelru.NewLRU(maxKeptURLs, func(_ object.Hash, url keptURL) {
		for _, k := range url.variants {
			a.bytes -= k.bytes
		}
	})
	return a
}

// reuse answers a call to a version of a service with a kept answer, or a rival's, or else by run.
func (a *answers) reuse(ctx context.Context, c *call, service *object.Record, jar *session.Jar, run func() result) (r result, isReused bool) {
	method := c.variable("REQUEST_METHOD")
	if !isSafe(method) || len(c.Stdin) > 0 {
		return run(), false
	}
	url := c.urlHash(service)
	for mayWait := method == http.MethodGet; ; mayWait = false {
		kept, rival, mine := a.find(url, c, jar, mayWait)
		if kept != nil {
			r = kept.result
			r.Age = max(time.Since(kept.made), 1)
			return r, true
		}
		if rival == nil {
			defer a.release(mine)
			r = run()
			if method == http.MethodGet && r.Reason != object.NotNow {
				a.note(url, c, r, newKeptAnswer(c, service, r), mine != nil)
			}
			return r, false
		}
		select {
		case <-rival:
		case <-time.After(mergeWait):
		case <-ctx.Done():
		}
	}
}

// find gives an answer that will do, or else a rival to wait for. With neither, the caller may have become the one that others wait for.
func (a *answers) find(url object.Hash, c *call, jar *session.Jar, mayWait bool) (_ *keptAnswer, rival <-chan struct{}, mine *making) {
	a.mu.Lock()
	defer a.mu.Unlock()
	kept, known := a.kept.Get(url)
	for _, k := range kept.variants {
		if time.Now().Before(k.expires) && k.variant == c.variantHash(k.varies) && k.result.Basis.covers(c.Name, jar) {
			return k, nil, nil
		}
	}
	// To wait in vain doubles a call's time, so it takes a reason. A service with powers has one from the start: its upstream, or the ledger, pays for each run.
	isLikelyShared := kept.wasLastShared || !known && (c.KnowsPowers || a.sharers.Contains(c.Name))
	if !mayWait || !isLikelyShared {
		return nil, nil, nil
	}
	wanted := making{url: url}
	if len(kept.variants) > 0 {
		wanted.variant = c.variantHash(kept.variants[0].varies)
	}
	if ended, isBeingMade := a.making[wanted]; isBeingMade {
		return nil, ended, nil
	}
	a.making[wanted] = make(chan struct{})
	return nil, nil, &wanted
}

// release wakes those who wait for an answer. It takes nil for none.
func (a *answers) release(made *making) {
	if made == nil {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	close(a.making[*made])
	delete(a.making, *made)
}

// note follows a GET that was run. made is nil unless its answer can be shared, and wasAwaitable is set if that was expected.
func (a *answers) note(url object.Hash, c *call, r result, made *keptAnswer, wasAwaitable bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	kept := keptURL{wasLastShared: made != nil}
	if made != nil {
		kept.variants = append(kept.variants, made)
		a.sharers.Add(c.Name, struct{}{})
	} else if a.sharers.Contains(c.Name) && r.isOK() {
		a.sharers.Remove(c.Name)
	}
	older, known := a.kept.Peek(url)
	if made == nil && !known && !wasAwaitable {
		return
	}
	for _, k := range older.variants {
		if len(kept.variants) < maxVariants && time.Now().Before(k.expires) && (made == nil || k.variant != made.variant) {
			kept.variants = append(kept.variants, k)
		}
	}
	a.kept.Remove(url)
	a.kept.Add(url, kept)
	for _, k := range kept.variants {
		a.bytes += k.bytes
	}
	for a.bytes > maxKeptBytes {
		a.kept.RemoveOldest()
	}
}

// isOK reports whether the service answered with 200.
func (r result) isOK() bool {
	response, err := parseResponse(r.Stdout)
	return err == nil && response.status == http.StatusOK
}

// newKeptAnswer gives nil for a result that may not be given to anybody else.
func newKeptAnswer(c *call, service *object.Record, r result) *keptAnswer {
	if r.Reason != 0 || r.Stale || r.Version != service.Version || r.Basis == nil {
		return nil
	}
	response, err := parseResponse(r.Stdout)
	if err != nil {
		return nil
	}
	r.Others = nil
	k := &keptAnswer{result: r, made: time.Now().Add(-r.Age), bytes: keptOverheadBytes + len(r.Stdout) + len(r.Shown)}
	k.expires = k.made.Add(response.sharedLifetime())
	for header := range strings.SplitSeq(strings.Join(response.header["Vary"], ","), ",") {
		k.varies = append(k.varies, variableOf(strings.TrimSpace(header)))
	}
	if r.Basis.BySite {
		k.varies = append(k.varies, siteVariable)
	}
	k.variant = c.variantHash(k.varies)
	for _, name := range r.Basis.Names {
		k.bytes += len(name)
	}
	return k
}

// sharedLifetime is how long anybody may be given a response, or zero.
func (r response) sharedLifetime() time.Duration {
	if r.status != http.StatusOK || r.header["Set-Cookie"] != nil || strings.Contains(strings.Join(r.header["Vary"], ","), "*") {
		return 0
	}
	return origin.PublicLifetime(r.header)
}

// urlHash covers all of a call but its method, its client's address and site, and the headers that it may vary by.
// Another box made the variables, so none is assumed to agree with another.
func (c *call) urlHash(service *object.Record) object.Hash {
	version := binary.BigEndian.AppendUint64(slices.Concat(service.Root[:], []byte(service.Name), []byte{0}), uint64(service.Version))
	return c.hashOf(strconv.AppendBool(version, c.MayReadAll), func(name []byte) bool {
		switch string(name) {
		case "REQUEST_METHOD", "SERVER_PROTOCOL", "REMOTE_ADDR", "REMOTE_PORT", "CONTENT_TYPE", siteVariable:
			return false
		}
		return string(name) == "HTTP_HOST" || !bytes.HasPrefix(name, []byte("HTTP_"))
	})
}

func (c *call) variantHash(varies []string) object.Hash {
	return c.hashOf(nil, func(name []byte) bool { return slices.Contains(varies, string(name)) })
}

// hashOf is of some text, and the variables that are picked by their names.
func (c *call) hashOf(text []byte, picks func(name []byte) bool) object.Hash {
	text = slices.Grow(text, len(c.Env)+1)
	for variable := range bytes.SplitSeq(c.Env, []byte{0}) {
		if name, _, _ := bytes.Cut(variable, []byte("=")); picks(name) {
			text = append(append(text, variable...), 0)
		}
	}
	return object.Sum(text)
}
