// Code generated from client/client.go. DO NOT EDIT.

// Package client reads from and publishes to a Tidewater network.
//
// A Client remembers the versions that it has seen, so its reads never go backwards,
// whichever box answers and however many are in flight. When a box fails, a read carries on
// at the next from the byte that it had reached. It never hands out a partial body.
//
// Names look like "bucket/any/key".
package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	headerVersion    = "Tidewater-Version"
	headerMinVersion = "Tidewater-Min-Version"
	headerStale      = "Tidewater-Stale"
	// headerDeletion is on a site's fallback if it stands in for a deletion that is newer than itself.
	headerDeletion = "Tidewater-Deletion"
	// headerSeen has the ETag that came with the least version.
	headerSeen = "Tidewater-Seen"
	// headerRerouted is on the refusal of a site's stand-in that is older than a least version with no tag. It is to be asked for without that.
	headerRerouted = "Tidewater-Rerouted"
	// headerPosition is on a listing, which has every version up to that.
	headerPosition = "Tidewater-Position"
	// headerCurrent is on a listing that has all that was acknowledged before its request.
	headerCurrent = "Tidewater-Current"
	// headerBucket is on a listing, and on the list of boxes, at a site's host name. Names there are that bucket's keys.
	headerBucket = "Tidewater-Bucket"
	// headerTry numbers a request's tries, from the second on. An overloaded box refuses those first.
	headerTry = "Tidewater-Try"
	// headerRetry is "later" on a 503 that the box's site-mates would give too.
	headerRetry = "Tidewater-Retry"
)

// Config says which network a Client talks to.
type Config struct {
	// Boxes are base URLs, such as "http://10.0.0.7:8080". The first is asked first. Each Client puts the others
	// in an order of its own, so that the readers of a box that dies are shared among them.
	Boxes []string
	// Token is needed to publish, delete and list. It is sent only to Boxes, and with no read but of lost+found.
	Token string
	// HTTP, if set, replaces http.DefaultClient, and is used as it is. Otherwise writes go by HTTP/1.1, at most 512 short
	// and 128 long ones at once, and the rest wait their turn. Do likewise for a wide import, or the box will refuse some.
	// Those writes go by a copy of http.DefaultTransport, as it is when New is called.
	HTTP *http.Client
	// Patience is how long a box may be silent before a read tries the next. The default is 1 s.
	// It doubles with each round of the boxes, so a network that is only slow still gets to answer.
	Patience time.Duration
	// NoDiscovery keeps to Boxes, where reads would otherwise also fail over to the boxes near them. That saves asking
	// for them, which was not measured. It is off since a reader then outlives its boxes. Set it where no other box may
	// be reached, as behind a firewall: journal/steering.md.
	NoDiscovery bool
	// DoubtsDir, if set, is a folder in which writes are noted until they are settled. One that a process gives up, or is killed in, then undoes
	// no later write by another that has the same folder, even behind a proxy. Otherwise that holds only within one Client.
	DoubtsDir string
}

// A Client is safe for concurrent use. It keeps a number and an ETag for each name that it has seen.
type Client struct {
	cfg Config
	// writer is what writes are sent by.
	writer *http.Client
	// writing sets no limit if Config.HTTP was given.
	writing writePlaces
	boxes   boxes
	bursts  map[*url.URL]*burst // one for each box that was given
	// isScouting is set while a request in the background looks for a box that answers.
	isScouting  atomic.Bool
	precedences precedences

	mu   sync.Mutex
	seen map[string]sighting
	// highest is at or above their versions.
	highest uint64
}

// New makes a Client. It contacts nobody.
func New(cfg Config) (*Client, error) {
	if len(cfg.Boxes) == 0 {
		return nil, errors.New("a client needs the URL of at least one box")
	}
	writer := cfg.HTTP
	var writing writePlaces
	if cfg.HTTP == nil {
		cfg.HTTP = http.DefaultClient
		writer = forWrites(*cfg.HTTP)
		writing = newWritePlaces()
	}
	if cfg.Patience <= 0 {
		cfg.Patience = time.Second
	}
	c := &Client{cfg: cfg, writer: writer, writing: writing, bursts: map[*url.URL]*burst{}, seen: map[string]sighting{}}
	for _, box := range cfg.Boxes {
		u, err := parseBox(box)
		if err != nil {
			return nil, err
		}
		c.boxes.given = append(c.boxes.given, u)
		c.bursts[u] = newBurst()
	}
	others := c.boxes.given[1:]
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return c, nil
}

// Info describes one version.
type Info struct {
	// Name is the version's own. For a read that was redirected, it is not the one that was asked for.
	Name        string `json:"name"`
	Version     uint64 `json:"version"`
	Bytes       int64  `json:"bytes"`
	ETag        string `json:"etag,omitempty"`
	ContentType string `json:"content_type,omitempty"`
	// Deleted is set in listings and by Watch, and Published in listings.
	Deleted   bool      `json:"deleted,omitempty"`
	Published time.Time `json:"published,omitzero"`
	// Source is set for a read: "box", "site" or "remote", where its first bytes were.
	Source string `json:"source,omitempty"`
	// Stale is set for a read, a watch or a listing if there may be a newer version that the box can't reach.
	Stale bool `json:"stale,omitempty"`
}

func newRequest(ctx context.Context, method string, box *url.URL, path string, query url.Values, body io.Reader) (*http.Request, error) {
	u := *box
	u.Path = u.Path + "/" + path
	u.RawPath = escapePath(u.Path)
	u.RawQuery = query.Encode()
	req, err := http.NewRequestWithContext(ctx, method, u.String(), body)
	if err != nil {
		return nil, err
	}
	req.Close = ctx.Value(lastOnConnection{}) == true
	if try, _ := ctx.Value(tryNumber{}).(int); try > 1 {
		req.Header.Set(headerTry, strconv.Itoa(try))
	}
	return req, nil
}

func versionQuery(version uint64) url.Values {
	if version == 0 {
		return nil
	}
	return url.Values{"version": {strconv.FormatUint(version, 10)}}
}

func versionOf(resp *http.Response) uint64 {
	version, _ := strconv.ParseUint(resp.Header.Get(headerVersion), 10, 64)
	return version
}

func isStale(resp *http.Response) bool { return resp.Header.Get(headerStale) != "" }
