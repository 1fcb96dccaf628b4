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

// receiptsOf gives the IDs that a call's Idempotency-Key has: one at its service, and one at the site's
// path that led there, if any, because a deploy may lead that path to another service.
func receiptsOf(service object.Name, siteURI, key string) []object.ReceiptID {
	if key == "" {
		return nil
	}
	ids := []object.ReceiptID{transact.ReceiptOf(service, key)}
	if siteURI != "" {
		path, _, _ := strings.Cut(siteURI, "?")
		ids = append(ids, transact.ReceiptAtPath(service.Bucket(), path, key))
	}
	return ids
}

func (c *call) receipts() []object.ReceiptID {
	return receiptsOf(c.Name, string(c.SiteURI), c.variable(keyVariable))
}

// idempotencyKey is nil if the request has none.
func (c *call) idempotencyKey() (key transact.Key) {
	ids := c.receipts()
	if ids == nil {
		return nil
	}
	body := object.Sum(c.Stdin)
	uris := []string{c.variable("REQUEST_URI"), string(c.SiteURI)}
	for i, id := range ids {
		key = append(key, transact.Scope{ID: id, Request: c.hashRequest(uris[i], body)})
	}
	return key
}

// hashRequest leaves out the URI's signed link, since a retry may need a new one.
func (c *call) hashRequest(uri string, body object.Hash) object.Hash {
	uri, query, _ := strings.Cut(uri, "?")
	if rest := private.WithoutLink(query); rest != "" {
		uri += "?" + rest
	}
	request := body[:]
	for _, part := range []string{c.variable("REQUEST_METHOD"), uri, c.variable("HTTP_AUTHORIZATION"), c.variable("HTTP_COOKIE")} {
		request = append(append(request, part...), 0)
	}
	return object.Sum(request)
}

// isRetry reports whether this box knows that a call with the same key has taken effect, whatever
// has become of the service and its bucket since.
func (s *Services) isRetry(c *call) bool { return transact.HasAny(s.Catalog, c.receipts()) }

// unlessRetry passes on the refusal of a call that has no service to run, unless an earlier try has taken effect, or has sent a request and still may.
func (s *Services) unlessRetry(receipts []object.ReceiptID, refusal error) error {
	isSending := transact.IsSending(s.Catalog, receipts) // first, since the entry that ends it may be the effect
	switch {
	case transact.HasAny(s.Catalog, receipts):
		return nil
	case isSending:
		return transact.ErrStillRunning
	}
	return refusal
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
