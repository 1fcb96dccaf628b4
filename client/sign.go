package client

import (
	"context"
	"fmt"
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
	var heard string // a box of an earlier build doesn't say
	err = c.failOver(ctx, c.boxes.forToken, func(ctx context.Context, box *url.URL, _ func()) error {
		req, err := newRequest(ctx, http.MethodPost, box, "-/sign/"+prefix, url.Values{"for": {lifetime.String()}}, nil)
		if err != nil {
			return err
		}
		resp, err := c.authorised(c.cfg.HTTP, req, http.StatusOK, &link)
		if err == nil {
			heard = resp.Header.Get("Tidewater-Prefix")
		}
		return err
	})
	if heard != "" && heard != url.PathEscape(prefix) {
		return Link{}, fmt.Errorf("a link to %s was asked for, and one to %s came: a proxy is changing paths", prefix, heard)
	}
	return link, err
}
