package web

import (
	"net/http"
	"net/url"
	"strings"
	"time"

	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

const (
	signPrefix   = "-/sign/"
	signedPrefix = "-/signed/"
	// headerPrefix is what a link was made for, by which a client notices a proxy that has changed its path.
	headerPrefix = "Tidewater-Prefix"
)

// serveSign answers POST /-/sign/{bucket}/{prefix}?for=DURATION.
func (fe *Frontend) serveSign(w http.ResponseWriter, r *http.Request, path string) error {
	if r.Method != http.MethodPost {
		reply.WrongMethod(w, http.MethodPost)
		return nil
	}
	grant, err := fe.authenticate(r)
	if err != nil {
		return err
	}
	lifetime, err := time.ParseDuration(r.URL.Query().Get("for"))
	if err != nil {
		return object.Refuse(object.Malformed, "say how long the link is to last, as in ?for=90s or ?for=2h")
	}
	prefix := strings.TrimPrefix(path, signPrefix)
	query, expires, err := fe.cfg.Gate.Sign(grant, prefix, lifetime)
	if err != nil {
		return err
	}
	// Afterwards, since this tells whether some names exist.
	if _, err := object.ParsePrefix(prefix, object.NamesIn(fe.cfg.Catalog.List)); err != nil {
		return err
	}
	w.Header().Set(headerPrefix, url.PathEscape(prefix))
	reply.JSON(w, http.StatusOK, map[string]any{"query": query, "expires": expires.UTC()})
	return nil
}

// serveSigned answers /-/signed/{query}/{bucket}/{key} as /{bucket}/{key}?{query}. Relative URLs keep a signature that is there.
func (fe *Frontend) serveSigned(w http.ResponseWriter, r *http.Request, path string) error {
	if !isGetOrHead(r.Method) {
		reply.WrongMethod(w, "GET, HEAD")
		return nil
	}
	query, name, _ := strings.Cut(strings.TrimPrefix(path, signedPrefix), "/")
	return fe.serveRead(w, r, &ask{path: name, rawQuery: query + "&" + r.URL.RawQuery, namesBucket: true})
}

// passLinkOn has a player show its playlist's signature for the segments too, and a browser that of a site's page for its assets.
func (fe *Frontend) passLinkOn(w http.ResponseWriter, a *ask, rec *object.Record) {
	atHost := a.site.Bucket != ""
	isSitePage := atHost && strings.HasPrefix(rec.Type(), "text/html")
	if !rec.Name.IsPlaylist() && !isSitePage {
		return
	}
	if cookie := fe.cfg.Gate.Cookie(a.rawQuery, atHost); cookie != "" {
		w.Header().Add("Set-Cookie", cookie)
	}
}
