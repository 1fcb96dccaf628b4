package client

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// askFirstBytes is the size above which a publish waits a round trip to hear that its token is good.
	askFirstBytes = 1 << 20
	// mostWritesAtOnce is more than a box reads at once for a token, and a fraction of what it lets wait.
	mostWritesAtOnce = 512
	// From longBytes on, a box reads 32 uploads of a token at once, and lets shorter writes pass them. So they have a line of their own here too.
	longBytes            = 512 << 10
	mostLongWritesAtOnce = 128
	// mostIdleConnections to a box carry the writes that end together over to those that wait. It is few, since a write on one can't move on if the box has died.
	mostIdleConnections = 32
)

var errNotSent = errors.New("the write was not sent")

// PutOptions may be left empty.
type PutOptions struct {
	ContentType string
	// IfMatch, if set, publishes only if the name's newest version has this ETag.
	IfMatch string
	// IfAbsent publishes only if the name has no version, or is deleted.
	IfAbsent bool
	// Progress, if set, is called as bytes leave.
	Progress func(doneBytes, totalBytes int64)
}

// Put publishes size bytes of body as a new version. When it returns without an error,
// the version is on three boxes in two sites. An error that does not wrap ErrUnsure published nothing.
func (c *Client) Put(ctx context.Context, name string, body io.ReaderAt, size int64, opts PutOptions) (Info, error) {
	if size < 0 {
		return Info{}, fmt.Errorf("a put of %s needs its size, and %d is not one", name, size)
	}
	var info Info
	_, err := c.write(ctx, name, size, http.StatusCreated, &info, func(box *url.URL) (*http.Request, error) {
		req, err := newRequest(ctx, http.MethodPut, box, name, nil, nil)
		if err != nil {
			return nil, err
		}
		if size > 0 {
			req.GetBody = func() (io.ReadCloser, error) {
				return io.NopCloser(&metered{SectionReader: io.NewSectionReader(body, 0, size), progress: opts.Progress}), nil
			}
			req.Body, _ = req.GetBody()
			req.ContentLength = size
		}
		if size > askFirstBytes {
			req.Header.Set("Expect", "100-continue")
		}
		if opts.ContentType != "" {
			req.Header.Set("Content-Type", opts.ContentType)
		}
		if opts.IfMatch != "" {
			req.Header.Set("If-Match", opts.IfMatch)
		}
		if opts.IfAbsent {
			req.Header.Set("If-None-Match", "*")
		}
		return req, nil
	})
	return info, err
}

// Delete makes a name read as not found, and returns the deletion's version. Earlier versions stay.
func (c *Client) Delete(ctx context.Context, name string) (uint64, error) {
	return c.write(ctx, name, 0, http.StatusNoContent, nil, func(box *url.URL) (*http.Request, error) {
		return newRequest(ctx, http.MethodDelete, box, name, nil, nil)
	})
}

// DeleteExisting is Delete, but fails with ErrConditionFailed if the ledger finds nothing to delete.
func (c *Client) DeleteExisting(ctx context.Context, name string) (uint64, error) {
	return c.write(ctx, name, 0, http.StatusNoContent, nil, func(box *url.URL) (*http.Request, error) {
		req, err := newRequest(ctx, http.MethodDelete, box, name, nil, nil)
		if err == nil {
			req.Header.Set("If-Match", "*")
		}
		return req, err
	})
}

// Release gives up one version for good, which frees its disk. Releasing the newest deletes the name.
func (c *Client) Release(ctx context.Context, name string, version uint64) error {
	if version == 0 {
		return errors.New("a release needs a version")
	}
	_, err := c.write(ctx, name, 0, http.StatusNoContent, nil, func(box *url.URL) (*http.Request, error) {
		return newRequest(ctx, http.MethodDelete, box, name, versionQuery(version), nil)
	})
	return err
}

// write tries the next box only if it could not connect. A write that a box may have
// begun is never repeated, because both might happen, and in either order.
func (c *Client) write(ctx context.Context, name string, size int64, success int, answer any, build func(box *url.URL) (*http.Request, error)) (version uint64, err error) {
	// Writes wait here however many there are, since one that a box refuses is never repeated.
	// They choose a box only afterwards, and so learn from those before them.
	if places := c.writing.placesFor(size); places != nil {
		select {
		case places <- struct{}{}:
			defer func() { <-places }()
		case <-ctx.Done():
			return 0, fmt.Errorf("%w: %w", errNotSent, ctx.Err())
		}
	}
	order, earlier := c.boxes.beginWrite(name)
	defer c.boxes.endWrite(name)
	mark := c.newMark(name, order[0], earlier)
	defer func() { mark.end(version != 0, errors.Is(err, ErrUnsure)) }()
	for i, box := range order {
		if i > 0 {
			c.boxes.noteTry(name, box)
		}
		var req *http.Request
		req, err = build(box)
		if err != nil {
			return 0, err
		}
		mark.set(req.Header)
		var resp *http.Response
		began := time.Now()
		resp, err = c.sendWrite(name, box, req, success, answer)
		if failed, isUnconnected := errors.AsType[unconnected](err); isUnconnected {
			if ctx.Err() == nil || time.Since(began) >= c.cfg.Patience {
				c.boxes.noteUnreachable(box, failed.inHandshake)
			}
			if ctx.Err() != nil {
				return 0, fmt.Errorf("%w: %w", errNotSent, err)
			}
			if failed.inHandshake && c.boxes.mayHaveWriteOf(name, box) {
				return 0, fmt.Errorf("%w, since an earlier one of %s is in doubt at that box: %w", errNotSent, name, err)
			}
			continue
		}
		if err == nil {
			version = versionOf(resp)
			// Only the release of an older version makes no new one, and a box then gives its position.
			if version == 0 && (!req.URL.Query().Has("version") || resp.Header.Get(headerPosition) == "") {
				err = fmt.Errorf("%s does not answer like a Tidewater box", box)
			}
		}
		if err != nil && !final(err) && !noRoom(err) {
			c.boxes.noteDoubt(name, mark.id, box)
			return 0, fmt.Errorf("%w (%w)", err, ErrUnsure)
		}
		if version != 0 {
			c.boxes.settle(name, earlier)
		}
		c.Remember(name, version)
		return version, err
	}
	return 0, fmt.Errorf("no box took a connection (tried %d); the last: %w", len(c.boxes.given), err)
}

// An unconnected write never had a connection, so no box has seen it.
type unconnected struct {
	error
	// inHandshake is as in a failure.
	inHandshake bool
}

func (e unconnected) Unwrap() error { return e.error }

// asUnconnected marks the errors that show, with no trace, that a write had no connection.
func asUnconnected(err error) error {
	if op, isOfNetwork := errors.AsType[*net.OpError](err); isOfNetwork && op.Op == "dial" {
		return unconnected{error: err}
	}
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return unconnected{error: err, inHandshake: true}
	}
	return err
}

// writing is held for reading by each write on the connections that Clients share. To close the idle ones under
// such a write could discard its answer, since net/http counts a connection as idle just before it hands that over.
var writing sync.RWMutex

// sendWrite is authorised, and learns from a write that gets no answer. Later ones leave the box only
// once it takes no connection, since no other box can keep a write that is in doubt from undoing them.
func (c *Client) sendWrite(name string, box *url.URL, req *http.Request, success int, answer any) (*http.Response, error) {
	if c.writer == c.cfg.HTTP { // the caller's, whose connections may be scarce, or out of a trace's sight
		resp, err := c.authorised(c.writer, req, success, answer)
		return resp, asUnconnected(err)
	}
	burst := c.bursts[box]
	defer burst.leave()
	if err := burst.join(req.Context(), c.cfg.Patience, func() error { return checkDial(c.writer.Transport, req) }); err != nil {
		return nil, unconnected{error: err}
	}
	var sought, beganHandshake, connected atomic.Bool
	ctx := httptrace.WithClientTrace(req.Context(), &httptrace.ClientTrace{
		GetConn:           func(string) { sought.Store(true) },
		TLSHandshakeStart: func() { beganHandshake.Store(true) },
		GotConn: func(httptrace.GotConnInfo) {
			connected.Store(true)
			c.boxes.noteSent(name, box)
		},
	})
	writing.RLock()
	resp, err := c.authorised(c.writer, req.WithContext(ctx), success, answer)
	writing.RUnlock()
	if _, isUnanswered := errors.AsType[*url.Error](err); !isUnanswered {
		burst.note(nil)
		return resp, err
	}
	if sought.Load() && !connected.Load() {
		return nil, unconnected{error: err, inHandshake: beganHandshake.Load()}
	}
	if connected.Load() && writing.TryLock() {
		c.writer.CloseIdleConnections() // if the box has died, each would cost another write
		writing.Unlock()
	}
	return nil, asUnconnected(err)
}

// writePlaces has one for each write that may be under way. The zero value sets no limit.
type writePlaces struct{ short, long chan struct{} }

func newWritePlaces() writePlaces {
	return writePlaces{short: make(chan struct{}, mostWritesAtOnce), long: make(chan struct{}, mostLongWritesAtOnce)}
}

func (p writePlaces) placesFor(size int64) chan struct{} {
	if size >= longBytes {
		return p.long
	}
	return p.short
}

func noRoom(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Status == http.StatusInsufficientStorage
}

// authorised sends a request with the token, and decodes its JSON into answer unless that is nil. The response's body is closed.
func (c *Client) authorised(via *http.Client, req *http.Request, success int, answer any) (*http.Response, error) {
	req.Header.Set("Authorization", "Bearer "+c.cfg.Token)
	resp, err := Do(via, req, success)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if answer != nil {
		err = json.NewDecoder(resp.Body).Decode(answer)
	}
	return resp, err
}

type metered struct {
	*io.SectionReader
	progress  func(doneBytes, totalBytes int64)
	doneBytes int64
}

func (m *metered) Read(p []byte) (int, error) {
	n, err := m.SectionReader.Read(p)
	m.doneBytes += int64(n)
	if m.progress != nil {
		m.progress(m.doneBytes, m.Size())
	}
	return n, err
}
