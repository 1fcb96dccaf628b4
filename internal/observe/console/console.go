// Package console is the operator's live view: a page of plain HTML, CSS and JavaScript in
// page/, and the three questions that it asks. The network doesn't depend on any of it.
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"slices"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/roster"
)

// maxNames is how many names are suggested for what the viewer has typed.
const maxNames = 30

//go:embed page
var embedded embed.FS

// Config is what the console shows.
type Config struct {
	Keyring  *access.Keyring
	Gate     *private.Gate
	Overview *overview.Overview
	// List is the ledger's.
	List func(prefix, after string, limit int) []object.Record
}

// An entry is as much of a record as the page shows.
type entry struct {
	Name    object.Name    `json:"name"`
	Version object.Version `json:"version"`
	Bytes   int64          `json:"bytes"`
}

// New makes the console. The page is public, and holds nothing about the network; its questions need a token.
func New(cfg Config) http.Handler {
	page, _ := fs.Sub(embedded, "page") // fails only for a malformed path
	files := http.FileServerFS(page)
	mux := http.NewServeMux()
	mux.HandleFunc("GET /console/picture", cfg.guarded(cfg.picture))
	mux.HandleFunc("GET /console/boxes", cfg.guarded(func(r *http.Request, _ access.Grant) any {
		return cfg.Overview.Boxes(roster.Site(r.FormValue("site")))
	}))
	mux.HandleFunc("GET /console/names", cfg.guarded(func(r *http.Request, viewer access.Grant) any {
		return cfg.entries(viewer, r.FormValue("prefix"), maxNames)
	}))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if _, err := fs.Stat(embedded, "page"+r.URL.Path); err != nil && r.URL.Path != "/" {
			reply.Problem(w, object.Refuse(object.NotFound, "the admin port has no %s", r.URL.Path))
			return
		}
		// Names and reasons come from other boxes, and the page holds a token: let it run nothing else.
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		w.Header().Set("Cache-Control", "no-cache")
		files.ServeHTTP(w, r)
	})
	return mux
}

// picture is the overview's, less the names that the viewer may not see, and with the watched name's newest version.
func (cfg Config) picture(r *http.Request, viewer access.Grant) any {
	hidden := func(name object.Name) bool { return cfg.Gate.MaySee(viewer, name) != nil }
	name, _ := object.ParseName(r.FormValue("name")) // half-typed, it is as good as none
	if hidden(name) {
		name = ""
	}
	picture := cfg.Overview.Look(name, roster.Site(r.FormValue("site")))
	for i := range picture.Sites {
		site := &picture.Sites[i]
		site.Copies = slices.DeleteFunc(site.Copies, func(c overview.WatchedCopy) bool { return hidden(c.Name) })
	}
	picture.Decisions = slices.DeleteFunc(picture.Decisions, func(d overview.Decision) bool { return hidden(d.Name) })
	picture.Objects = slices.DeleteFunc(picture.Objects, func(b overview.Busy) bool { return hidden(object.Name(b.Name)) })
	var watched *entry
	if found := cfg.entries(viewer, string(name), 1); len(found) == 1 && found[0].Name == name {
		watched = &found[0]
	}
	return struct {
		overview.Picture
		Object *entry `json:"object"`
	}{Picture: picture, Object: watched}
}

func (cfg Config) entries(viewer access.Grant, prefix string, limit int) []entry {
	entries := []entry{}
	visible := func(bucket string) bool { return cfg.Gate.MaySee(viewer, object.Name(bucket+"/")) == nil }
	for _, record := range api.ListVisible(cfg.List, prefix, "", limit, visible) {
		if !record.Deleted {
			entries = append(entries, entry{Name: record.Name, Version: record.Version, Bytes: record.Size})
		}
	}
	return entries
}

func (cfg Config) guarded(answer func(*http.Request, access.Grant) any) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := cfg.Gate.AwaitToken(r.Context(), r.Header.Get("Authorization")); err != nil {
			reply.Problem(w, err)
			return
		}
		grant, err := cfg.Keyring.Authenticate(r.Context(), r.Header.Get("Authorization"))
		if err == nil {
			err = grant.MayObserve()
		}
		if err != nil {
			reply.Problem(w, err)
			return
		}
		result := answer(r, grant)
		err = cfg.Keyring.Recheck(grant) // the box hears of a revocation no later than of the names that follow it
		if err != nil {
			reply.Problem(w, err)
			return
		}
		reply.JSON(w, http.StatusOK, result)
	}
}
