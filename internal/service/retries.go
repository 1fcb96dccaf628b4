package service

import (
	"context"
	"errors"
	"strings"

	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/sandbox"
	"harborline.example/tidewater/internal/service/transact"
)

const (
	keyVariable = "HTTP_IDEMPOTENCY_KEY"
	// replayHeader is added to an answer that is given again.
	replayHeader = "Idempotent-Replayed: true\r\n"
)

// errRanBesideRetry takes the place of a replay, which would say that the call was not run.
var errRanBesideRetry = object.Refuse(object.NotNow,
	"another call with this Idempotency-Key took effect while this one ran, and both may have sent their requests; try again for its answer")

// idempotencyKey is nil if the request has none. Its link is left out, since a retry may need a new one.
func (c *call) idempotencyKey() *transact.Key {
	key := c.variable(keyVariable)
	if key == "" {
		return nil
	}
	asSent := c.variable("REQUEST_URI")
	uri, query, _ := strings.Cut(asSent, "?")
	if rest := private.WithoutLink(query); rest != "" {
		uri += "?" + rest
	}
	body := object.Sum(c.Stdin)
	hashWith := func(uri string) object.Hash {
		request := body[:]
		for _, part := range []string{c.variable("REQUEST_METHOD"), uri, c.variable("HTTP_AUTHORIZATION"), c.variable("HTTP_COOKIE")} {
			request = append(append(request, part...), 0)
		}
		return object.Sum(request)
	}
	return &transact.Key{ID: transact.ReceiptOf(c.Name, key), Request: hashWith(uri), WithLink: hashWith(asSent)}
}

// isRetry reports whether this box knows that a call with the same key has taken effect, whatever has become of the service and its bucket since.
func (s *Services) isRetry(c *call) bool {
	key := c.variable(keyVariable)
	if key == "" {
		return false
	}
	_, found := s.Catalog.Receipt(transact.ReceiptOf(c.Name, key))
	return found
}

// replay gives a retry the first answer, which only a trusted box can unseal.
func (s *Services) replay(ctx context.Context, c *call) result {
	if !s.Net.Self().Trusted {
		return result{}.refused(errNeedsTrusted)
	}
	answer, written, err := s.Transactions.Replay(ctx, c.Name.Bucket(), c.idempotencyKey())
	if err != nil {
		return result{}.refused(err)
	}
	f := &files{services: s, bucket: c.Name.Bucket(), service: c.Name}
	f.noteWritable(written)
	r := result{Stdout: append([]byte(replayHeader), answer...), Version: written, Shown: f.shown(), AsOf: f.asOf()}
	if module, isKnown := f.newestRecord(c.Name); isKnown {
		r.Version = module.Version
	}
	return r
}

// confirmUnwritten passes on the refusal of a call that has a key only once the box would know if an earlier try had taken effect.
func confirmUnwritten(ctx context.Context, t *transact.Call, c *call, refusal error) error {
	if refusal == nil || c.variable(keyVariable) == "" || errors.Is(refusal, sandbox.ErrBusy) || t.Confirm(ctx) == nil {
		return refusal
	}
	return errMayHaveWritten
}
