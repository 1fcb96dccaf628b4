package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

var errBehind = errors.New("the box has yet to hear of a version that this client has seen")

// List yields the newest version of each name that begins with prefix, in order of name.
// Deleted names, and buckets that the token does not cover, are left out. What is yielded counts as seen.
// If only boxes that are out of touch answer, what they have is yielded as Stale, and then ErrStale.
// No version is yielded that is older than one seen before its page came: a stale listing leaves that name out.
// Nor does any other lack a name only because its box has yet to hear of what the Client has seen.
func (c *Client) List(ctx context.Context, prefix string) iter.Seq2[Info, error] {
	return c.list(ctx, prefix, url.Values{})
}

// ListWithQueries is List for whoever would delete the names. In a bucket that has an origin,
// it also yields each key of which only answers to queries are kept, as one of those.
func (c *Client) ListWithQueries(ctx context.Context, prefix string) iter.Seq2[Info, error] {
	return c.list(ctx, prefix, url.Values{"queries": {"1"}})
}

// safeStart is as much of a prefix as no proxy would change in a path, by merging slashes or removing dots.
func safeStart(prefix string) string {
	length := 0
	for segment := range strings.SplitAfterSeq(prefix, "/") {
		if name := strings.TrimSuffix(segment, "/"); name == "" || name == "." || name == ".." {
			break
		}
		length += len(segment)
	}
	return prefix[:length]
}

func (c *Client) list(ctx context.Context, prefix string, query url.Values) iter.Seq2[Info, error] {
	return c.pages(ctx, "-/list/"+safeStart(prefix), query, func(p *page) error {
		p.Objects = slices.DeleteFunc(p.Objects, func(info Info) bool { return !strings.HasPrefix(info.Name, prefix) })
		if c.mayLack(p, func(name string) bool { return strings.HasPrefix(name, prefix) && p.spans(name) }) {
			return errBehind
		}
		return c.keepFromGoingBack(p)
	})
}

// Versions yields a name's unreleased versions and deletions, newest first. It too may end with ErrStale.
func (c *Client) Versions(ctx context.Context, name string) iter.Seq2[Info, error] {
	return c.pages(ctx, "-/versions/"+name, url.Values{}, func(p *page) error {
		if len(p.Objects) > 0 && cmp.Or(p.Objects[0].Name, name) != name {
			return fmt.Errorf("the versions of %s were asked for, and those of %s came: a proxy is changing paths", name, p.Objects[0].Name)
		}
		if c.mayLack(p, func(listed string) bool { return listed == name && p.after == "" }) {
			return errBehind
		}
		return nil
	})
}

type page struct {
	Objects []Info `json:"objects"`
	Next    string `json:"next"`
	stale   bool
	// isBehind is set if it is stale because its box is out of touch.
	isBehind bool
	// site is the bucket that the box's URL stands for, if that is a site's host name.
	site string
	// after is where it began, and position is its box's in the ledger. A box of an earlier build doesn't say.
	after    string
	position uint64
}

func (p page) spans(name string) bool { return name > p.after && (p.Next == "" || name <= p.Next) }

// mayLack reports whether a page that is not marked stale may lack a version that the Client has seen, of a name that belongs on it.
// That a name is not listed shows nothing by itself, since it may have been deleted.
func (c *Client) mayLack(p *page, belongs func(name string) bool) bool {
	if p.stale || p.position == 0 {
		return false
	}
	return slices.ContainsFunc(c.seenBeyond(p.position), func(name string) bool {
		if p.site != "" {
			name = p.site + "/" + name
		}
		return belongs(name)
	})
}

// readAs is the name by which a listed object is read, if it can be, at the URL that gave the page.
func (p page) readAs(listed string) (name string, ok bool) {
	if p.site == "" {
		return listed, true
	}
	name, ok = strings.CutPrefix(listed, p.site+"/")
	return name, ok && !strings.HasSuffix(name, "/") // such a path leads to its folder's index
}

// keepFromGoingBack refuses a page with a version that the Client has seen replaced, since a box that is in touch will soon
// have caught up. A stale page only loses such versions: its listing ends by saying that it may lack some.
func (c *Client) keepFromGoingBack(p *page) error {
	isReplaced := func(info Info) bool {
		name, ok := p.readAs(info.Name)
		// A box that has heard of what was seen has nothing older. At a site, a path may have led to another key.
		return ok && max(info.Version, p.position) < c.Seen(name)
	}
	if p.stale {
		p.Objects = slices.DeleteFunc(p.Objects, isReplaced)
	} else if slices.ContainsFunc(p.Objects, isReplaced) {
		return errBehind
	}
	return nil
}

// pages yields a listing. vet may change each page, or have it asked for again.
func (c *Client) pages(ctx context.Context, path string, query url.Values, vet func(*page) error) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		var doubt error
		for after := ""; ; {
			asked := maps.Clone(query)
			asked.Set("after", after)
			p, err := c.bestPage(ctx, path, asked, vet)
			if err != nil {
				yield(Info{}, err)
				return
			}
			for _, info := range p.Objects {
				info.Stale = p.stale
				if name, ok := p.readAs(info.Name); ok {
					c.Remember(name, info.Version)
				}
				if !yield(info, nil) {
					return
				}
			}
			if p.isBehind {
				doubt = ErrStale
			} else if p.stale && doubt == nil {
				doubt = ErrUnconfirmed
			}
			after = p.Next
			if after == "" {
				break
			}
		}
		if doubt != nil {
			yield(Info{}, doubt) // what a listing lacks has no Info to bear the mark
		}
	}
}

// bestPage gives the page of a box that is out of touch only after every box has had a try.
func (c *Client) bestPage(ctx context.Context, path string, query url.Values, vet func(*page) error) (page, error) {
	var best page
	fetch := func(ctx context.Context, box *url.URL, _ func()) error {
		req, err := newRequest(ctx, http.MethodGet, box, path, query, nil)
		if err != nil {
			return err
		}
		var p page
		resp, err := c.authorised(c.cfg.HTTP, req, http.StatusOK, &p)
		if err != nil {
			return err
		}
		p.stale = isStale(resp)
		p.isBehind = p.stale && resp.Header.Get(headerCurrent) == ""
		p.site = resp.Header.Get(headerBucket)
		p.after = query.Get("after")
		p.position, _ = strconv.ParseUint(resp.Header.Get(headerPosition), 10, 64)
		if err := vet(&p); err != nil {
			return err
		}
		best = p
		return nil
	}
	err := c.failOver(ctx, c.boxes.forToken, fetch)
	if err != nil || !best.isBehind {
		return best, err
	}
	for _, box := range c.boxes.forToken()[1:] { // the one that answered now comes first
		if tryWithin(ctx, box, c.cfg.Patience, fetch) == nil && !best.isBehind {
			c.boxes.prefer(box)
			break
		}
	}
	return best, nil
}
