package client

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
)

// follow sends a read of a name to a box, and gives the answer with the name that it is of. That is another one after
// a redirect, as from a bucket's origin. The versions of two names are in no order, so each is asked for what has been
// seen of itself.
func (c *Client) follow(req *http.Request, box *url.URL, name string) (*http.Response, string, error) {
	stale := false
	via := *c.cfg.HTTP
	via.CheckRedirect = func(next *http.Request, earlier []*http.Request) error {
		next.Header.Del("Referer") // net/http puts the last URL there, with any signed link
		if own := c.cfg.HTTP.CheckRedirect; own != nil {
			if err := own(next, earlier); err != nil {
				return err
			}
		} else if len(earlier) >= maxRedirects {
			return fmt.Errorf("stopped after %d redirects", maxRedirects)
		}
		c.Remember(name, versionOf(next.Response)) // its deletion, if it has one
		stale = stale || isStale(next.Response)
		name = nameAfterRedirect(box, name, next.URL)
		if next.URL.Path != earlier[0].URL.Path {
			c.requireSeen(next, name)
		}
		return nil
	}
	resp, err := via.Do(req)
	if err == nil && isOutranked(resp) {
		resp.Body.Close()
		again := resp.Request.Clone(req.Context())
		again.Header.Del(headerMinVersion)
		resp, err = via.Do(again)
	}
	// A 5xx is no answer at all, so it is tried again like any other.
	if err == nil && stale && resp.StatusCode < http.StatusInternalServerError {
		resp.Header.Set(headerStale, "1") // the name may lead elsewhere by now
	}
	if err == nil && resp.Header.Get(headerDeletion) != "" {
		takeForDeletion(resp)
	}
	return resp, name, err
}

// isOutranked reports whether a read was refused only because its least version is above that of a site's present stand-in.
func isOutranked(resp *http.Response) bool {
	return resp.StatusCode == http.StatusServiceUnavailable && resp.Header.Get(headerRerouted) != ""
}

// takeForDeletion makes a 404 of a site's fallback. Its own number can't be told from that of the file that it stands in for.
func takeForDeletion(resp *http.Response) {
	resp.Body.Close()
	resp.Body = http.NoBody
	resp.StatusCode = http.StatusNotFound
	resp.Status = "404 Not Found"
	resp.Header.Set(headerVersion, resp.Header.Get(headerDeletion))
}

// nameAfterRedirect is the name that a read of from is of, once a box has sent it on. Beyond the network, that is a URL.
func nameAfterRedirect(box *url.URL, from string, to *url.URL) string {
	name, isUnderBox := strings.CutPrefix(to.Path, box.Path+"/")
	switch {
	case isUnderBox && to.Host == box.Host:
		return name
	case strings.HasSuffix(to.Path, "/"+from): // a proxy's, as to HTTPS
		return from
	}
	return to.Scheme + "://" + to.Host + to.Path
}
