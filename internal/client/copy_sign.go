// Code generated from client/sign.go. DO NOT EDIT.

package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// A Link lets anyone read part of a private bucket for a while.
type Link struct {
	// Query goes after the "?" of a URL, or in ReadOptions.Signature.
	Query   string    `json:"query"`
	Expires time.Time `json:"expires"`
}

// Sign has a trusted box make a Link to the names that begin with prefix.
func (c *Client) Sign(ctx context.Context, prefix string, lifetime time.Duration) (link Link, err error) {
	err = c.failOver(ctx, c.boxes.forToken, func(ctx context.Context, box *url.URL, _ func()) error {
		req, err := newRequest(ctx, http.MethodPost, box, "-/sign/"+prefix, url.Values{"for": {lifetime.String()}}, nil)
		if err == nil {
			_, err = c.authorised(c.cfg.HTTP, req, http.StatusOK, &link)
		}
		return err
	})
	return link, err
}
