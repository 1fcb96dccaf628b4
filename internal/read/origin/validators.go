package origin

import (
	"net/http"
	"strings"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A 304 confirms old bytes for another lifetime, so a validator is sent only where it can't stand for other bytes too.

const (
	// maxValidatorBytes bounds an origin's ETag or date, which every box stores.
	maxValidatorBytes = 200
	// dateStep is how finely HTTP gives a date. A file may change again within it, and keep its date.
	dateStep = time.Second
)

// validatorsOf gives those of an answer that can be relied on. A file that had only just changed has none, since
// common servers make the ETag from the date too.
func validatorsOf(h http.Header) (etag, lastModified string) {
	etag = keepable(h.Get("Etag"))
	lastModified = keepable(h.Get("Last-Modified"))
	changed, err := http.ParseTime(lastModified)
	if err != nil {
		return etag, ""
	}
	sent, err := http.ParseTime(h.Get("Date"))
	if err != nil {
		return etag, ""
	}
	if sent.Sub(changed) < dateStep {
		return "", ""
	}
	return etag, lastModified
}

// selects reports whether a 304's validators are the stored ones. A server says 304 to any date
// that is later than its file's, as after a restore, so one that gives no date confirms none.
func selects(h http.Header, last object.Origin) bool {
	etag := keepable(h.Get("Etag"))
	if etag != "" && strings.TrimPrefix(etag, "W/") != strings.TrimPrefix(last.ETag, "W/") {
		return false
	}
	changed, err := http.ParseTime(h.Get("Last-Modified"))
	if err != nil {
		return last.ETag != ""
	}
	was, err := http.ParseTime(last.LastModified)
	isStrong := last.ETag != "" && !strings.HasPrefix(last.ETag, "W/")
	return isStrong || err != nil || changed.Equal(was)
}

// keepable is a header's value if it can be kept and sent back, or "".
func keepable(value string) string {
	for i := range len(value) {
		if value[i] > '~' || i >= maxValidatorBytes {
			return ""
		}
	}
	return value
}

// conditions are the headers that ask a server whether what was last fetched has changed. There are none for another
// server than the one that gave it, nor after a purge: a file that was put back from a backup has an older date.
func conditions(last object.Origin, server uint64, purged object.Version) http.Header {
	header := http.Header{}
	switch {
	case last.Server != server || last.Purged < purged:
	case last.ETag != "":
		header.Set("If-None-Match", last.ETag)
	case last.LastModified != "":
		header.Set("If-Modified-Since", last.LastModified)
	}
	return header
}
