// Code generated from client/watch.go. DO NOT EDIT.

package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

const (
	// watchWait is how long a box holds a watch's request. It is also how long a box that hangs may go unnoticed.
	watchWait = 4 * time.Second
	// minPollInterval is the time between a watch's polls that bring nothing new, as while a name has yet to be published.
	minPollInterval = time.Second
)

// WatchOptions may be left empty.
type WatchOptions struct {
	// Signature is the Query of a Link, for a private bucket.
	Signature string
}

// Watch yields a name's newest version, and then each newer one as it comes. Get reads it.
// An Info that is Deleted means that the name doesn't exist. Of versions that come in a rush, only the newest may be yielded.
//
// Watch outlasts any box. If none can answer, it yields the error, and goes on unless the caller stops.
// It ends after a refusal that every box would repeat, and without an error when ctx does.
func (c *Client) Watch(ctx context.Context, name string, opts WatchOptions) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		var shown Info
		for turn := 0; ctx.Err() == nil; turn++ {
			began := time.Now()
			now, err := c.poll(ctx, name, opts)
			// Something else may show the Client a newer version while the caller has this one.
			polled := c.Seen(name)
			if now.Name == name && now.Version != 0 {
				polled = min(polled, now.Version)
			}
			isNews := err == nil && succeeds(now, shown)
			switch {
			case ctx.Err() != nil:
				return
			case err != nil:
				if !yield(Info{}, err) || final(err) {
					return
				}
			case isNews:
				shown = now
				if !yield(now, nil) {
					return
				}
			}
			// A box that is out of touch will hear of nothing new, so the others are asked in turn.
			boxes := c.forReads()
			box := boxes[0]
			if err != nil || now.Stale {
				box = boxes[turn%len(boxes)]
			}
			if !c.awaitNewer(ctx, box, name, polled, opts) {
				sleepUntil(ctx, began.Add(minPollInterval))
			} else if !isNews {
				sleepUntil(ctx, began.Add(firstPause))
			}
		}
	}
}

// succeeds reports whether now is worth showing after shown, which is the zero value at first.
func succeeds(now, shown Info) bool {
	if now.Deleted {
		return !shown.Deleted
	}
	// A redirect or a rewrite may go back to an older target, or to another with the same number.
	return shown.Deleted || now.Version != shown.Version || now.Name != shown.Name || fileOf(now.ETag) != fileOf(shown.ETag)
}

// poll is Head, but takes it for an answer that the name doesn't exist.
func (c *Client) poll(ctx context.Context, name string, opts WatchOptions) (Info, error) {
	found, err := c.Head(ctx, name, ReadOptions{Signature: opts.Signature})
	refusal, refused := errors.AsType[*Refusal](err)
	if refused && refusal.Status == http.StatusNotFound {
		return Info{Name: name, Version: refusal.Version, Deleted: true, Stale: refusal.Stale}, nil
	}
	return found, err
}

// awaitNewer has a box hold a request until it has a newer version or deletion than was polled, and reports whether it does.
// A failure needs no handling, since the next poll finds a box that works.
func (c *Client) awaitNewer(ctx context.Context, box *url.URL, name string, polled uint64, opts WatchOptions) bool {
	ctx, cancel := context.WithTimeout(ctx, watchWait+c.cfg.Patience)
	defer cancel()
	req, err := newRequest(ctx, http.MethodHead, box, name, nil, nil)
	if err != nil {
		return false
	}
	wanted := polled + 1
	req.URL.RawQuery = opts.Signature
	req.Header.Set(headerMinVersion, strconv.FormatUint(wanted, 10))
	req.Header.Set("Prefer", fmt.Sprintf("wait=%d", watchWait/time.Second))
	resp, answered, err := c.follow(req, box, name)
	if err != nil {
		return false
	}
	resp.Body.Close()
	if answered != name || versionOf(resp) < wanted {
		return false
	}
	c.boxes.prefer(box)
	return true
}

func sleepUntil(ctx context.Context, when time.Time) {
	select {
	case <-time.After(time.Until(when)):
	case <-ctx.Done():
	}
}
