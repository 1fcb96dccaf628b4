package admin

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/metrics"
	"harborline.example/tidewater/internal/roster"
)

// A Target is one box, as Prometheus's HTTP discovery lists it.
type Target struct {
	Addresses []string          `json:"targets"`
	Labels    map[string]string `json:"labels"`
}

func (fe *Frontend) routeFleet() {
	observe := access.Grant.MayObserve
	fe.mux.Handle("GET /v1/targets", fe.answer(observe, fe.targets))
	fe.mux.Handle("GET /v1/boxes/{box}/metrics", fe.guard(observe, http.HandlerFunc(fe.metricsOf)))
	fe.mux.Handle("GET /v1/boxes/{box}/log", fe.answer(observe, fe.logOf))
}

// targets has every box scraped at the address by which this one was asked.
// A box's site is not labelled "site", since Prometheus would then rename that label of the findings.
func (fe *Frontend) targets(r *http.Request) (any, error) {
	members := fe.cfg.Ledger.Roster().Members()
	switch {
	case !fe.cfg.Self.Trusted:
		return nil, object.Refuse(object.Forbidden, "%s is an ordinary box; ask a trusted one about the others", fe.cfg.Self.Box)
	case !fe.cfg.Ready() && !fe.cfg.Ledger.Status().Fresh: // Prometheus then keeps the list that it has
		return nil, object.Refuse(object.NotNow, "this box has not caught up with the ledger, and may not know of every box")
	}
	targets := []Target{}
	for _, m := range members {
		labels := map[string]string{
			"instance":                 string(m.Box),
			"box_site":                 string(m.Site),
			"__metrics_path__":         "/v1/boxes/" + string(m.Box) + "/metrics",
			"__meta_tidewater_trusted": strconv.FormatBool(m.Trusted),
		}
		if r.TLS != nil {
			labels["__scheme__"] = "https"
		}
		targets = append(targets, Target{Addresses: []string{r.Host}, Labels: labels})
	}
	return targets, nil
}

func (fe *Frontend) metricsOf(w http.ResponseWriter, r *http.Request) {
	packed, err := fe.cfg.Watcher.Scrape(r.Context(), roster.Box(r.PathValue("box")))
	if err != nil {
		reply.Problem(w, err)
		return
	}
	w.Header().Set("Content-Type", metrics.ContentType)
	if r.Header.Get("Accept-Encoding") == "gzip" { // as Prometheus sends it
		w.Header().Set("Content-Encoding", "gzip")
		w.Write(packed)
		return
	}
	page, err := metrics.Unpack(packed)
	if err != nil {
		reply.Problem(w, err)
		return
	}
	io.Copy(w, page)
}

func (fe *Frontend) logOf(r *http.Request) (any, error) {
	span, err := sinceIn(r)
	if err != nil {
		return nil, err
	}
	log, err := fe.cfg.Logs.Read(r.Context(), roster.Box(r.PathValue("box")), span)
	if err != nil {
		return nil, err
	}
	grant, err := fe.cfg.Keyring.Bearer(r.Header.Get("Authorization"))
	for _, prefix := range fe.prefixesHiddenFrom(r.Context(), grant) {
		for i, line := range log.Lines {
			before, _, isNamed := strings.Cut(line, prefix)
			if isNamed { // a name may have spaces, and an error may repeat it, so the rest of the line goes
				log.Lines[i] = before + prefix + "[private]"
			}
		}
	}
	return log, err
}

// prefixesHiddenFrom lists what begins each name that a grant may not see, in lines that have been read already. Those may be of a box
// that is further on. So one that can't make sure of having every bucket's settings hides all that follows a slash.
func (fe *Frontend) prefixesHiddenFrom(ctx context.Context, grant access.Grant) (prefixes []string) {
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	if grant.Role != access.Admin && fe.cfg.Ledger.CatchUp(ctx) != nil {
		return []string{"/"}
	}
	for bucket, settings := range fe.cfg.Ledger.Buckets() {
		if settings.HasPrivate() && grant.MayPublish(bucket) != nil {
			prefixes = append(prefixes, bucket+"/")
		}
	}
	if grant.MayPublish(object.LostFound) != nil {
		prefixes = append(prefixes, object.LostFound+"/")
	}
	return prefixes
}

// sinceIn reads how far back a question goes. Zero is as far as there is anything.
func sinceIn(r *http.Request) (time.Duration, error) {
	text := r.URL.Query().Get("since")
	if text == "" {
		return 0, nil
	}
	span, err := time.ParseDuration(text)
	if err != nil || span <= 0 {
		return 0, object.Refuse(object.Malformed, "since is a length of time, such as 90m or 48h, and %q is not", text)
	}
	return span, nil
}
