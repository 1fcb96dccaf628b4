package web

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

const purgePrefix = "-/purge/"

// servePurge answers /-/purge/{bucket}/{prefix}.
func (fe *Frontend) servePurge(w http.ResponseWriter, r *http.Request, path string) error {
	if r.Method != http.MethodPost {
		reply.WrongMethod(w, http.MethodPost)
		return nil
	}
	ctx := context.WithoutCancel(r.Context())
	grant, err := fe.authenticate(ctx, r)
	if err != nil {
		return err
	}
	bucket, prefix, _ := strings.Cut(strings.TrimPrefix(path, purgePrefix), "/")
	err = errors.Join(object.CheckPurge(bucket, prefix), grant.MayPublish(bucket))
	if err != nil {
		return err
	}
	api.ClientOf(ctx).Vouch()
	err = fe.cfg.Purger.Purge(ctx, bucket, prefix)
	if err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// passRedirectOn answers a read as the bucket's origin did. A place in the bucket is given as this reader would ask for it.
func passRedirectOn(w http.ResponseWriter, add adder, a *ask, name object.Name, refusal *object.Refusal) {
	to := refusal.Redirect
	location := to.Location
	switch {
	case !to.InBucket: // it goes as it is
	case a.site.bucket == "":
		location = "/" + name.Bucket() + "/" + location
	case strings.HasPrefix(location, "/"):
		location = "/./" + location // two slashes would begin another host's name
	default:
		location = "/" + location
	}
	if refusal.Version != 0 {
		add(reply.HeaderVersion, reply.Decimal(refusal.Version))
	}
	if refusal.Stale {
		add(reply.HeaderStale, "1")
	}
	add("Location", location)
	add("Cache-Control", "private, no-cache")
	add("Content-Length", "0")
	w.WriteHeader(a.redirectStatus(to.Status))
}
