package origin

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"path"
	"strings"
)

// absentPage is a name that no site has. A server that gives a page for it gives one for any.
const absentPage = "tidewater-no-such-page.html"

// request asks the origin. A folder and its index document are one key, and many servers have the page under only one of the two.
// So it asks for the other if the first redirects there, or is a folder that has no page.
func (r *Reader) request(ctx context.Context, p attempt) (*response, error) {
	header := http.Header{}
	maps.Copy(header, p.conditions)
	answer, err := getTarget(ctx, p.bucket.Origin, p.target, header, r.cfg.Ledger.Now)
	key := p.name.WithoutQuery().Key()
	folder, document := path.Split(key)
	if err != nil || document != p.bucket.IndexKey() {
		return answer, err
	}
	asked, query := cutAtAny(p.target, "?")
	other := folder
	isFolder := decodesTo(asked, folder)
	if isFolder {
		other = key
	}
	if answer.redirectsTo(other) || isFolder && answer.isXML() && answer.mayBeListing() {
		return getTarget(ctx, p.bucket.Origin, escapeKey(other)+query, header, r.cfg.Ledger.Now)
	}
	if !isFolder || !answer.isNoPage() {
		return answer, nil
	}
	index, err := getTarget(ctx, p.bucket.Origin, escapeKey(key)+query, header, r.cfg.Ledger.Now)
	if err != nil || index.isFailure() {
		return index, err
	}
	if !hasObject(index.StatusCode) && index.StatusCode != http.StatusNotModified {
		return answer, nil
	}
	absent, err := getTarget(ctx, p.bucket.Origin, escapeKey(folder)+absentPage, http.Header{}, r.cfg.Ledger.Now)
	switch {
	case err != nil:
		return nil, err
	case absent.isFailure():
		return nil, failure(fmt.Sprintf("answered %d", absent.StatusCode), nil)
	case hasObject(absent.StatusCode) && !answer.isMarker(index, absent):
		return answer, nil
	}
	return index, nil
}

func decodesTo(escapedPath, want string) bool {
	decoded, err := url.PathUnescape(escapedPath)
	return err == nil && decoded == want
}

func (r *response) redirectsTo(key string) bool {
	return r.redirect != nil && r.redirect.InBucket && decodesTo(r.redirect.Location, key)
}

// isMarker reports whether a folder's empty answer is only the object by which a store's tools make one:
// it has such a type, or the folder's index may not be the page for any name.
func (r *response) isMarker(index, absent *response) bool {
	isRealIndex := index.StatusCode == http.StatusNotModified || index.ContentLength < 0 || index.ContentLength != absent.ContentLength
	kind := r.Header.Get("Content-Type")
	return r.StatusCode == http.StatusOK && (isRealIndex || strings.Contains(kind, "directory") || strings.Contains(kind, "octet-stream"))
}

func (r *response) isXML() bool {
	return r.StatusCode == http.StatusOK && strings.HasPrefix(r.Header.Get("Content-Type"), "application/xml")
}

// isNoPage reports whether the answer for a folder may be an object store's: a refusal or an empty marker.
func (r *response) isNoPage() bool {
	isEmpty := r.StatusCode == http.StatusOK && r.ContentLength == 0
	return isMissing(r.StatusCode) || isDenied(r.StatusCode) || r.StatusCode == http.StatusBadRequest || isEmpty
}

// isFailure reports whether the answer says nothing of whether its name exists.
func (r *response) isFailure() bool {
	return r.StatusCode >= http.StatusInternalServerError || r.StatusCode == http.StatusTooManyRequests
}
