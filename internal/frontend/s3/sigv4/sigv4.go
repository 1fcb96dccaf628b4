// Package sigv4 checks AWS Signature Version 4, in a request's header or in a presigned URL.
package sigv4

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/frontend/s3/fault"
)

const (
	algorithm  = "AWS4-HMAC-SHA256"
	timeLayout = "20060102T150405Z"
	// maxSkew and maxLifetime are S3's.
	maxSkew     = 15 * time.Minute
	maxLifetime = 7 * 24 * time.Hour
	// maxSignedHeaders is more than an object's own headers can be, at their shortest, and the protocol's beside them.
	maxSignedHeaders = 256

	// UnsignedPayload is the payload hash of a request whose signature does not cover its body.
	UnsignedPayload = "UNSIGNED-PAYLOAD"
	emptyHash       = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// An Authorization is what a request says about its signature, before that is checked.
type Authorization struct {
	AccessKey string
	// PayloadHash is the body's SHA-256 in hex, or a word that says how else the body is protected.
	PayloadHash string

	scope, stamp, signature string
	signedHeaders           []string
	signedAt                time.Time
	lifetime                time.Duration // zero unless presigned
}

// Parse finds a request's Claim. It gives nil for a request that is not signed.
func Parse(r *http.Request, query url.Values) (*Authorization, error) {
	c := &Authorization{PayloadHash: r.Header.Get("X-Amz-Content-Sha256")}
	var credential, signedHeaders string
	switch scheme, fields, _ := strings.Cut(r.Header.Get("Authorization"), " "); {
	case scheme == algorithm:
		for field := range strings.SplitSeq(fields, ",") {
			switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
			case "Credential":
				credential = value
			case "SignedHeaders":
				signedHeaders = value
			case "Signature":
				c.signature = value
			}
		}
		c.stamp = r.Header.Get("X-Amz-Date")
		if c.PayloadHash == "" && r.ContentLength != 0 {
			return nil, fault.Bad("InvalidRequest", "a request with a body needs the header x-amz-content-sha256")
		}
		c.PayloadHash = cmp.Or(c.PayloadHash, emptyHash)
	case scheme == "" && query.Get("X-Amz-Algorithm") == algorithm:
		credential = query.Get("X-Amz-Credential")
		signedHeaders = query.Get("X-Amz-SignedHeaders")
		c.stamp = query.Get("X-Amz-Date")
		c.signature = query.Get("X-Amz-Signature")
		c.PayloadHash = cmp.Or(query.Get("X-Amz-Content-Sha256"), c.PayloadHash, UnsignedPayload)
		seconds, _ := strconv.ParseUint(query.Get("X-Amz-Expires"), 10, 32)
		c.lifetime = time.Duration(seconds) * time.Second
		if c.lifetime <= 0 || c.lifetime > maxLifetime {
			return nil, fault.Bad("AuthorizationQueryParametersError", "X-Amz-Expires must be from one second to one week")
		}
	case scheme != "" || query.Has("X-Amz-Algorithm") || query.Has("AWSAccessKeyId"):
		return nil, fault.Bad("InvalidRequest", "only Signature Version 4 is accepted; setting the region to tidewater makes most tools use it")
	default:
		return nil, nil
	}

	c.AccessKey, c.scope, _ = strings.Cut(credential, "/")
	var err error
	c.signedHeaders, err = parseSignedHeaders(signedHeaders)
	if err != nil {
		return nil, err
	}
	c.signedAt, err = time.Parse(timeLayout, c.stamp)
	if err != nil {
		return nil, fault.Denied("AccessDenied", "X-Amz-Date is missing or malformed")
	}
	if !c.hasValidScope() {
		return nil, fault.Bad("AuthorizationHeaderMalformed", "the credential must be KEY/DATE/REGION/s3/aws4_request, with the date of X-Amz-Date")
	}
	return c, nil
}

// parseSignedHeaders refuses a name that comes twice, in any case. Each makes a line of the canonical request, which
// is built before anything is known of the sender, and so must be no larger than the request itself.
func parseSignedHeaders(list string) ([]string, error) {
	if strings.Count(list, ";") >= maxSignedHeaders {
		return nil, fault.Bad("AuthorizationHeaderMalformed", "SignedHeaders may name %d headers at most", maxSignedHeaders)
	}
	names := strings.Split(list, ";")
	seen := map[string]bool{}
	for _, name := range names {
		key := http.CanonicalHeaderKey(name)
		if seen[key] {
			return nil, fault.Bad("AuthorizationHeaderMalformed", "SignedHeaders names a header twice")
		}
		seen[key] = true
	}
	return names, nil
}

// hasValidScope reports whether the scope is DATE/REGION/s3/aws4_request, with the request's own date. Any region will do.
func (c *Authorization) hasValidScope() bool {
	signedOn, _, _ := strings.Cut(c.stamp, "T")
	date, rest, _ := strings.Cut(c.scope, "/")
	_, service, _ := strings.Cut(rest, "/")
	return date == signedOn && service == "s3/aws4_request"
}

// SignedAt is the date that the request bears.
func (c *Authorization) SignedAt() time.Time { return c.signedAt }

// IsPresigned reports whether the signature is in the URL, and not in a header.
func (c *Authorization) IsPresigned() bool { return c.lifetime > 0 }

// HasExpired reports whether the request is presigned, and its time is up at some date.
func (c *Authorization) HasExpired(now time.Time) bool {
	return c.IsPresigned() && now.Sub(c.signedAt) > c.lifetime
}

// Verify checks the signature over everything but the body. The Chain checks a body that is signed in chunks.
func (c *Authorization) Verify(r *http.Request, query url.Values, secretKey string, now time.Time) (*Chain, error) {
	age := now.Sub(c.signedAt)
	switch {
	case c.HasExpired(now):
		return nil, fault.Denied("AccessDenied", "Request has expired")
	case age < -maxSkew || !c.IsPresigned() && age > maxSkew:
		return nil, fault.Denied("RequestTimeTooSkewed", "the request was signed at %s, and the box's clock says %s", c.stamp, now.UTC().Format(timeLayout))
	case !slices.Contains(c.signedHeaders, "host"):
		return nil, fault.Denied("AccessDenied", "the Host header must be signed")
	}
	// Otherwise whoever holds a presigned PUT could turn it into a copy, say, by adding a header.
	for name := range r.Header {
		name = strings.ToLower(name)
		if strings.HasPrefix(name, "x-amz-") && name != "x-amz-content-sha256" && !slices.Contains(c.signedHeaders, name) {
			return nil, fault.Denied("AccessDenied", "the header %s must be signed", name)
		}
	}
	chain := &Chain{key: []byte("AWS4" + secretKey), stamp: c.stamp, scope: c.scope}
	for step := range strings.SplitSeq(c.scope, "/") {
		chain.key = mac(chain.key, step)
	}
	// Some tools sign the path as they sent it, and not in its canonical spelling.
	for _, path := range []string{Escape(r.URL.Path, "/"), r.URL.EscapedPath()} {
		request := sha256.Sum256([]byte(c.canonical(r, path, query)))
		if chain.next(algorithm, c.signature, hex.EncodeToString(request[:])) == nil {
			return chain, nil
		}
	}
	return nil, errMismatch()
}

func (c *Authorization) canonical(r *http.Request, path string, query url.Values) string {
	var parameters [][2]string
	for name, values := range query {
		for _, value := range values {
			if name != "X-Amz-Signature" {
				parameters = append(parameters, [2]string{Escape(name, ""), Escape(value, "")})
			}
		}
	}
	slices.SortFunc(parameters, func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	var pairs []string
	for _, p := range parameters {
		pairs = append(pairs, p[0]+"="+p[1])
	}
	lines := []string{r.Method, path, strings.Join(pairs, "&")}
	for _, name := range c.signedHeaders {
		value := strings.Join(r.Header.Values(name), ",")
		switch name { // net/http moves these out of the header
		case "host":
			value = r.Host
		case "transfer-encoding":
			value = strings.Join(r.TransferEncoding, ",")
		}
		words := strings.FieldsFunc(value, func(r rune) bool { return r == ' ' || r == '\t' })
		lines = append(lines, name+":"+strings.Join(words, " "))
	}
	return strings.Join(append(lines, "", strings.Join(c.signedHeaders, ";"), c.PayloadHash), "\n")
}

// Escape percent-encodes all but RFC 3986's unreserved characters and those in keep.
func Escape(text, keep string) string {
	escaped := strings.ReplaceAll(url.QueryEscape(text), "+", "%20")
	for _, r := range keep {
		escaped = strings.ReplaceAll(escaped, url.QueryEscape(string(r)), string(r))
	}
	return escaped
}

// A Chain checks a series of signatures, each of which covers the one before.
type Chain struct {
	key                    []byte
	stamp, scope, previous string
}

// Chunk checks the signature of the body's next chunk, given its SHA-256.
func (c *Chain) Chunk(signature string, sum []byte) error {
	return c.next(algorithm+"-PAYLOAD", signature, c.previous, emptyHash, hex.EncodeToString(sum))
}

// Trailer checks the signature of the trailer, whose lines each end in a newline.
func (c *Chain) Trailer(signature, lines string) error {
	sum := sha256.Sum256([]byte(lines))
	return c.next(algorithm+"-TRAILER", signature, c.previous, hex.EncodeToString(sum[:]))
}

func (c *Chain) next(kind, signature string, covered ...string) error {
	want := mac(c.key, strings.Join(append([]string{kind, c.stamp, c.scope}, covered...), "\n"))
	if !hmac.Equal([]byte(signature), hex.AppendEncode(nil, want)) {
		return errMismatch()
	}
	c.previous = signature
	return nil
}

func mac(key []byte, text string) []byte {
	h := hmac.New(sha256.New, key)
	h.Write([]byte(text))
	return h.Sum(nil)
}

func errMismatch() error {
	return fault.Denied("SignatureDoesNotMatch", "the signature is wrong; check the secret key")
}
