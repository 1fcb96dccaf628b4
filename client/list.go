package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
)

// List yields the newest version of each name that begins with prefix, in order of name.
// Deleted names, and buckets that the token does not cover, are left out.
func (c *Client) List(ctx context.Context, prefix string) iter.Seq2[Info, error] {
	return c.pages(ctx, "-/list/"+prefix)
}

// Versions yields a name's unreleased versions and deletions, newest first.
func (c *Client) Versions(ctx context.Context, name string) iter.Seq2[Info, error] {
	return c.pages(ctx, "-/versions/"+name)
}

func (c *Client) pages(ctx context.Context, path string) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		after := ""
		for {
			var page struct {
				Objects []Info `json:"objects"`
				Next    string `json:"next"`
			}
			err := c.failOver(ctx, c.boxes.forToken, func(ctx context.Context, box *url.URL, _ func()) error {
				req, err := newRequest(ctx, http.MethodGet, box, path, url.Values{"after": {after}}, nil)
				if err == nil {
					_, err = c.authorised(req, &page)
				}
				return err
			})
			if err != nil {
				yield(Info{}, err)
				return
			}
			for _, info := range page.Objects {
				if !yield(info, nil) {
					return
				}
			}
			if page.Next == "" {
				return
			}
			after = page.Next
		}
	}
}
