package web

import (
	"slices"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// chooseHeaders finds what the site's _headers add to a read's answer, and returns the read's error, which may be a new one.
func (fe *Frontend) chooseHeaders(a *ask, l *lookup, err error) error {
	isPrivate := l.resolved.Settings.IsPrivate(l.query.Name) || l.answer.Private
	if l.resolved.Settings.Rules != nil {
		a.headers = a.headersBy(l.resolved.Host.Rules(), isPrivate)
	}
	if err == nil {
		err = fe.useOwnHeaders(a, l, &l.answer, isPrivate)
	}
	if err == nil && a.target.Kind == site.Fallback && !isPrivate {
		a.headers = fallbackHeaders(a, &l.answer.Record)
	}
	return err
}

// headersBy gives what some rules, which may be nil, add to a read's answer.
func (a *ask) headersBy(from *rules.Rules, isPrivate bool) []rules.Header {
	if from == nil {
		return nil
	}
	path := a.path
	if a.namesBucket {
		path = object.Name(path).Key()
	}
	host := api.HostIn(a.host)
	var headers []rules.Header
	switch t := &a.target; {
	case a.sendsErrorPage:
		headers = from.HeadersVia(host, "/"+path, "/"+t.ErrorPage.Key(), describesBytes)
	case t.IsFile() && t.Name.Key() != path:
		// An encoding that is given to a fallback's path speaks of the file that it lacks.
		headers = from.HeadersVia(host, "/"+path, "/"+t.Name.Key(), func(name string) bool { return t.Kind == site.Fallback && isEncoding(name) })
	default:
		headers = from.HeadersAt(host, "/"+path)
	}
	if a.sendsErrorPage || a.target.Kind == site.Fallback {
		headers = withGuardsOf(from.HeadersAt(host, "/"+path), headers)
	}
	if isPrivate {
		return without(headers, private.SpeaksToCaches)
	}
	return headers
}

// withGuardsOf gives a stand-in those of its path's headers that its own rules take off. The path is a page in its own right.
func withGuardsOf(ofPath, headers []rules.Header) []rules.Header {
	headers = slices.Clone(headers)
	for _, guard := range without(ofPath, describesBytes) {
		if i := slices.Index(headers, rules.Header{Name: guard.Name}); i >= 0 {
			headers[i] = guard
		}
	}
	return headers
}

// useOwnHeaders is for a release's file that stands in for a later version. A policy that lists the later one's scripts would
// break it, so it goes with the _headers of its own release. If those are forgotten, it is closed and refused.
func (fe *Frontend) useOwnHeaders(a *ask, l *lookup, answer *api.Answer, isPrivate bool) error {
	rec := &answer.Record
	if !answer.Stale || rec.Stored == 0 {
		return nil
	}
	bucket := l.resolved.Host.Bucket
	newest, _ := fe.cfg.Catalog.Newest(rec.Name)
	if bucket == "" || newest.Version <= rec.Version {
		return nil
	}
	text, known := fe.cfg.Catalog.HeadersOf(bucket, rec.Version)
	if !known {
		discard(answer)
		return object.Refuse(object.NotNow, "only version %d of %s can be reached from this box, and the headers that went with it are no longer known; try again, or try another box", rec.Version, rec.Name)
	}
	own := fe.formerReleases.Of(fe.cfg.Catalog, bucket, 0, &object.SiteRules{RuleFiles: object.RuleFiles{Headers: text}})
	a.headers = a.headersBy(own.Rules, isPrivate)
	a.headersMark = own.HeadersMark
	return nil
}

// fallbackHeaders has caches check a fallback at each use. A life that was meant for the file at the path would hide that
// file when it came, and the fallback's own would outlast the rule that leads to it.
// What the path's owner or the file's forbids them stays forbidden.
func fallbackHeaders(a *ask, standIn *object.Record) []rules.Header {
	said := standIn.Meta[object.MetaCacheControl]
	all := slices.Clip(a.headers)
	if a.site.Rules() != nil {
		all = append(all, a.site.Rules().HeadersAt(a.site.Host, "/"+standIn.Name.Key())...)
		all = append(all, a.site.Rules().HeadersAt(a.site.Host, "/"+a.path)...)
	}
	for _, h := range all {
		if private.SpeaksToCaches(h.Name) {
			said += "," + h.Value
		}
	}
	said = strings.ToLower(said)
	control := "no-cache"
	if strings.Contains(said, "no-store") {
		control = "no-store"
	}
	if strings.Contains(said, "private") {
		control = "private, " + control
	}
	if strings.Contains(said, "no-transform") {
		control += ", no-transform"
	}
	return append(without(a.headers, speaksOfLifetime), rules.Header{Name: "Cache-Control", Value: control})
}

// withoutFileHeaders is for an answer that is not the path's file. A 404 that was kept for a year would hide the file when it came.
func withoutFileHeaders(headers []rules.Header) []rules.Header {
	return without(headers, func(name string) bool { return speaksOfLifetime(name) || describesBytes(name) })
}

func describesBytes(name string) bool {
	return isEncoding(name) || name == "Content-Type" || name == "Content-Disposition"
}

func isEncoding(name string) bool { return name == "Content-Encoding" }

func speaksOfLifetime(name string) bool { return private.SpeaksToCaches(name) || name == "Expires" }

func without(headers []rules.Header, unwanted func(name string) bool) []rules.Header {
	return slices.DeleteFunc(slices.Clone(headers), func(h rules.Header) bool { return unwanted(h.Name) })
}

func addHeaders(add adder, headers []rules.Header) {
	for _, h := range headers {
		if h.Value == "" { // a rule has taken it off
			continue
		}
		if h.Name == "Access-Control-Expose-Headers" {
			h.Value += "," + reply.OwnHeaders
		}
		add(h.Name, h.Value)
	}
}

// sets reports whether the site's rules give a header, in which case the box's own, or the publisher's, is left out.
func (a *ask) sets(name string) bool { return hasHeader(a.headers, name) }

func hasHeader(headers []rules.Header, name string) bool {
	return slices.ContainsFunc(headers, func(h rules.Header) bool { return strings.EqualFold(h.Name, name) })
}
