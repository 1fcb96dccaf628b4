package reply

import (
	"cmp"
	"io"
	"net/http"
	"strings"
	"time"
	"unicode/utf8"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

const (
	// maxMetaBytes is S3's limit on a publisher's own headers. Every box stores them.
	maxMetaBytes = 2 << 10
	// maxSecurityBytes is a limit apart, since a Content-Security-Policy alone may be longer than that.
	maxSecurityBytes = 4 << 10
	// lingerTimeout lets a 50 MB upload finish at 100 Mbit/s.
	lingerTimeout = 5 * time.Second
	// Some HTTP/2 clients stop sending when they see a refusal, and wait for its stream to end. So that
	// lingers only while a frame's worth, lingerStepBytes, comes in each streamLingerTimeout.
	streamLingerTimeout = time.Second
	lingerStepBytes     = 16 << 10
)

// Upload is a request's body, for an api.Upload. It refuses one that is cut off, stalled or too large.
func Upload(w http.ResponseWriter, r *http.Request, limitBytes int64) io.Reader {
	return &upload{body: r.Body, control: http.NewResponseController(w), leftBytes: limitBytes}
}

type upload struct {
	body      io.Reader
	control   *http.ResponseController
	leftBytes int64
}

func (u *upload) Read(p []byte) (int, error) {
	u.control.SetReadDeadline(time.Now().Add(StallTimeout))
	n, err := u.body.Read(p)
	u.leftBytes -= int64(n)
	if u.leftBytes < 0 {
		return 0, TooLarge()
	}
	if err != nil && err != io.EOF {
		return n, object.Refuse(object.Malformed, "the upload was cut off (%v), so nothing was published; send it again", err)
	}
	u.control.SetReadDeadline(time.Time{}) // the box's own slowness is not the client's
	return n, err
}

// Linger follows a refusal. Closing a connection or a stream with a body unread resets it, and
// a client that sends everything before it reads would get the reset in place of the reason.
func Linger(w http.ResponseWriter, r *http.Request, refusal error) {
	api.ClientOf(r.Context()).Unvouch()
	reason := object.AsRefusal(refusal).Reason
	// Such a client did nothing wrong, and must know whether to try again, however slow its link.
	blameless := reason == object.NoRoom || reason == object.NotNow
	multiplexed := r.ProtoMajor > 1
	if r.ContentLength == 0 || multiplexed && !blameless {
		return
	}
	deadline := time.Now().Add(lingerTimeout)
	if blameless {
		deadline = time.Now().Add(StallTimeout)
	}
	control := http.NewResponseController(w)
	control.SetReadDeadline(deadline)
	control.Flush()
	for time.Now().Before(deadline) {
		if multiplexed {
			control.SetReadDeadline(time.Now().Add(streamLingerTimeout))
		}
		if _, err := io.CopyN(io.Discard, r.Body, lingerStepBytes); err != nil {
			return
		}
	}
}

// TooLarge is the refusal of an object over the size limit.
func TooLarge() error {
	return object.Refuse(object.TooLarge, "an object may have at most %d bytes; publish it in pieces", int64(object.MaxVersionBytes))
}

// Meta picks out the request headers that are kept with a version, and sent with its bytes.
func Meta(h http.Header) (contentType string, meta map[string]string, err error) {
	contentType = h.Get("Content-Type")
	valid := utf8.ValidString(contentType)
	metaBytes := len(contentType)
	securityBytes := 0
	for name, values := range h {
		name = strings.ToLower(name)
		value := strings.Join(values, ",")
		switch {
		case kept(name):
			metaBytes += len(name) + len(value)
		case isSecurityHeader(name):
			securityBytes += len(name) + len(value)
		default:
			continue
		}
		if meta == nil {
			meta = map[string]string{}
		}
		meta[name] = value
		valid = valid && utf8.ValidString(value)
	}
	if metaBytes > maxMetaBytes || securityBytes > maxSecurityBytes || !valid {
		return "", nil, object.Refuse(object.Malformed, "an object's own headers must be UTF-8, and %d bytes at most, with %d more for security headers", maxMetaBytes, maxSecurityBytes)
	}
	return contentType, meta, nil
}

// CacheControl is the publisher's. By default caches must revalidate, or they would hide a new version.
func CacheControl(rec *object.Record) string {
	return cmp.Or(rec.Meta[object.MetaCacheControl], "no-cache")
}

// WantsCheck reports whether a request's Cache-Control asks for a copy that was checked lately.
func WantsCheck(cacheControl string) bool {
	lower := strings.ToLower(cacheControl)
	return strings.Contains(lower, "no-cache") || strings.Contains(lower, "max-age")
}

func kept(name string) bool {
	switch name {
	case object.MetaCacheControl, "content-encoding", "content-disposition", "content-language":
		return true
	}
	return strings.HasPrefix(name, "x-amz-meta-")
}

func isSecurityHeader(name string) bool {
	switch name {
	case "content-security-policy", "content-security-policy-report-only", object.MetaHSTS,
		"x-content-type-options", "x-frame-options", "referrer-policy", "permissions-policy",
		"cross-origin-opener-policy", "cross-origin-embedder-policy", "cross-origin-resource-policy":
		return true
	}
	return false
}
