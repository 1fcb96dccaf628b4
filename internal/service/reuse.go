package service

import (
	"bytes"
	"context"
	"encoding/binary"
	"net/http"
	"slices"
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

// answers are those that a box may give again, by a hash of a version of a service and a URL.
type answers struct {
	mu sync.Mutex
	// kept has an empty list for a URL whose last answer could not be shared, so that its callers don't wait for each other.
	kept  *simplelru.LRU[object.Hash, []*keptAnswer]
	bytes int
	// making has the URLs for which a call is running. Each has a channel, which is closed when that ends, if anybody is waiting.
	making map[object.Hash]chan struct{}
}

func newAnswers() *answers {
	a := &answers{making: map[object.Hash]chan struct{}{}}
	a.kept, _ = simplelru.NewLRU(maxKeptURLs, func(_ object.Hash, variants []*keptAnswer) { // fails only for a size below one
		for _, k := range variants {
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
		kept, rival, isMaker := a.find(url, c, jar, mayWait)
		if kept != nil {
			r = kept.result
			r.Age = max(time.Since(kept.made), 1)
			return r, true
		}
		if rival == nil {
			if method == http.MethodGet {
				defer func() { a.finish(url, newKeptAnswer(c, service, r), isMaker, r.Reason != object.NotNow) }()
			}
			return run(), false
		}
		select {
		case <-rival:
		case <-time.After(mergeWait):
		case <-ctx.Done():
		}
	}
}

// find gives an answer that will do, or else a rival to wait for. With neither, the caller may have become the one that others wait for.
func (a *answers) find(url object.Hash, c *call, jar *session.Jar, mayWait bool) (_ *keptAnswer, rival <-chan struct{}, isMaker bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	variants, known := a.kept.Get(url)
	for _, k := range variants {
		if time.Now().Before(k.expires) && k.variant == c.variantHash(k.varies) && k.result.Basis.covers(c.Name, jar) {
			return k, nil, false
		}
	}
	if !mayWait || known && len(variants) == 0 {
		return nil, nil, false
	}
	ended, isBeingMade := a.making[url]
	if isBeingMade && ended == nil {
		ended = make(chan struct{})
	}
	a.making[url] = ended
	return nil, ended, !isBeingMade
}

// finish follows a GET that was run. made is nil unless its answer can be shared, and isTypical unset if that says nothing of the next.
func (a *answers) finish(url object.Hash, made *keptAnswer, isMaker, isTypical bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	var waiters chan struct{}
	if isMaker {
		waiters = a.making[url]
		delete(a.making, url)
	}
	if waiters != nil {
		close(waiters)
	}
	if made == nil && (waiters == nil || !isTypical) {
		return
	}
	older, _ := a.kept.Peek(url)
	var variants []*keptAnswer
	if made != nil {
		variants = append(variants, made)
	}
	for _, k := range older {
		if len(variants) < maxVariants && time.Now().Before(k.expires) && (made == nil || k.variant != made.variant) {
			variants = append(variants, k)
		}
	}
	a.kept.Remove(url)
	a.kept.Add(url, variants)
	for _, k := range variants {
		a.bytes += k.bytes
	}
	for a.bytes > maxKeptBytes {
		a.kept.RemoveOldest()
	}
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
	return c.hashOf(version, func(name []byte) bool {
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
