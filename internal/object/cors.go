package object

import (
	"slices"
	"strings"
)

// A CORSRule lets some origins' pages use a bucket. An origin or a header may have one *, which stands for anything.
// The fields are named as S3 names them.
type CORSRule struct {
	ID            string   `cbor:"1,keyasint,omitempty" json:"id,omitempty" xml:",omitempty"`
	AllowedOrigin []string `cbor:"2,keyasint" json:"origins"`
	AllowedMethod []string `cbor:"3,keyasint" json:"methods"`
	AllowedHeader []string `cbor:"4,keyasint,omitempty" json:"headers,omitempty"`
	ExposeHeader  []string `cbor:"5,keyasint,omitempty" json:"expose_headers,omitempty"`
	MaxAgeSeconds *uint32  `cbor:"6,keyasint,omitzero" json:"max_age_s,omitempty"`
}

// Allows reports whether a page at an origin may send a request with a method and some headers.
// A HEAD shows less than a GET, so a rule for that allows both.
func (r *CORSRule) Allows(origin, method string, headers ...string) bool {
	allowsMethod := slices.Contains(r.AllowedMethod, method) || method == "HEAD" && slices.Contains(r.AllowedMethod, "GET")
	return allowsMethod && matchesAny(r.AllowedOrigin, origin) &&
		!slices.ContainsFunc(headers, func(h string) bool { return !matchesAny(r.AllowedHeader, h) })
}

func matchesAny(patterns []string, s string) bool {
	s = strings.ToLower(s)
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		before, after, wild := strings.Cut(strings.ToLower(pattern), "*")
		rest, begins := strings.CutPrefix(s, before)
		if !wild {
			return begins && rest == ""
		}
		return begins && strings.HasSuffix(rest, after)
	})
}

// isPattern reports whether s is visible ASCII, with one * at most.
func isPattern(s string) bool {
	invisible := func(c rune) bool { return c <= ' ' || c > '~' }
	return s != "" && strings.Count(s, "*") <= 1 && !strings.ContainsFunc(s, invisible)
}

// maxCORSBytes bounds a bucket's rules, which every box keeps in memory and tries for each read from a page.
const maxCORSBytes = 8 << 10

func checkCORS(rules []CORSRule) error {
	size := 0
	for _, r := range rules {
		size += len(r.ID)
		if len(r.AllowedOrigin) == 0 || len(r.AllowedMethod) == 0 {
			return Refuse(Malformed, "a CORS rule needs an origin and a method")
		}
		for _, method := range r.AllowedMethod {
			if !slices.Contains([]string{"GET", "HEAD", "PUT", "POST", "DELETE"}, method) {
				return Refuse(Malformed, "a CORS rule can allow GET, HEAD, PUT, POST and DELETE, but not %q", method)
			}
		}
		for _, s := range slices.Concat(r.AllowedOrigin, r.AllowedMethod, r.AllowedHeader, r.ExposeHeader) {
			size += len(s)
			if !isPattern(s) {
				return Refuse(Malformed, "%q is not an origin or a header's name, with one * at most", s)
			}
		}
	}
	if size > maxCORSBytes {
		return Refuse(Malformed, "a bucket's CORS rules may have %d bytes at most", maxCORSBytes)
	}
	return nil
}
