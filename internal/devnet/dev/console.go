package dev

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"

	"harborline.example/tidewater/internal/devnet"
	"harborline.example/tidewater/internal/devnet/demo"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// A console passes on a box's console with the token added, and adds the controls that only dev has.
type console struct {
	ctx     context.Context
	network *devnet.Net
	demo    *demo.Demo

	mu    sync.Mutex
	state consoleState
	// endCrowd is set while there is a crowd.
	endCrowd context.CancelFunc
	// failures counts the boxes that didn't answer, and so picks the next.
	failures int
}

// consoleState is what the page is told.
type consoleState struct {
	Featured string   `json:"featured"`
	Cut      []string `json:"cut"`
	Crowd    bool     `json:"crowd"`
}

func (c *console) handler() http.Handler {
	proxy := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(c.box())
			if slices.Contains([]string{"/console/picture", "/console/boxes", "/console/names", "/v1/top"}, r.In.URL.Path) {
				r.Out.Header.Set("Authorization", "Bearer "+c.network.Token())
			}
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) {
			c.change(func() { c.failures++ })
			reply.Problem(w, object.Refuse(object.NotNow, "the box behind this console is silent; trying another"))
		},
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", proxy)
	for pattern, act := range map[string]func(url.Values) error{
		"GET /dev/state": func(url.Values) error { return nil },
		"PUT /dev/cut":   func(q url.Values) error { return c.cut(q["site"]) },
		"PUT /dev/crowd": func(q url.Values) error { return c.startCrowd(q.Get("site"), q.Get("name")) },
		"DELETE /dev/crowd": func(url.Values) error {
			c.change(c.endCrowdLocked)
			return nil
		},
	} {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if err := act(r.URL.Query()); err != nil {
				reply.Problem(w, object.Refuse(object.Malformed, "%v", err))
				return
			}
			var state consoleState
			c.change(func() { state = c.state })
			reply.JSON(w, http.StatusOK, state)
		})
	}
	// There is no token to ask for here, so other sites' pages must be kept out, whatever their names resolve to.
	sameOrigin := http.NewCrossOriginProtection().Handler(mux)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if host, _, _ := net.SplitHostPort(r.Host); host != "127.0.0.1" && host != "localhost" {
			reply.Problem(w, object.Refuse(object.Forbidden, "open this console as 127.0.0.1 or localhost"))
			return
		}
		sameOrigin.ServeHTTP(w, r)
	})
}

func (c *console) change(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

// box picks the box to look from: a trusted one that is not cut off, so that it is the cut sites that go dark.
func (c *console) box() *url.URL {
	c.mu.Lock()
	defer c.mu.Unlock()
	boxes := slices.DeleteFunc(c.network.Boxes(), func(b devnet.Box) bool { return b.Ordinary || slices.Contains(c.state.Cut, b.Site) })
	if len(boxes) == 0 {
		boxes = slices.DeleteFunc(c.network.Boxes(), func(b devnet.Box) bool { return b.Ordinary })
	}
	admin, _ := url.Parse(boxes[c.failures%len(boxes)].AdminURL) // devnet made it
	return admin
}

// cut parts some sites from the rest, or with none heals.
func (c *console) cut(sites []string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.network.Links().Cut(sites)
	if err == nil {
		c.state.Cut = sites
	}
	return err
}

func (c *console) startCrowd(site, name string) error {
	if _, err := object.ParseName(name); err != nil {
		return object.Refuse(object.Malformed, "a crowd needs something to want: watch an object first")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.endCrowdLocked()
	ctx, cancel := context.WithCancel(c.ctx)
	c.endCrowd = cancel
	c.state.Crowd = true
	go func() {
		c.demo.Crowd(ctx, site, (&url.URL{Path: name}).EscapedPath())
		c.change(func() {
			if ctx.Err() == nil { // it left by itself, and no other has taken its place
				c.endCrowdLocked()
			}
		})
	}()
	return nil
}

func (c *console) endCrowdLocked() {
	if c.endCrowd != nil {
		c.endCrowd()
	}
	c.endCrowd = nil
	c.state.Crowd = false
}
