package reply

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// HeaderDecodedLength goes with a compressed variant. Firefox lets such a body end short with no error.
const HeaderDecodedLength = "Tidewater-Decoded-Length"

// OwnHeaders are exposed by every rule, since the JavaScript client needs them.
const OwnHeaders = HeaderVersion + "," + HeaderSource + "," + HeaderStale + "," + HeaderDeletion + "," + HeaderRerouted + "," + HeaderDecodedLength +
	"," + HeaderRetry + ",Retry-After,Content-Encoding,ETag,Location"

// defaultMaxAgeSeconds is how long a browser may keep a preflight's answer, for a bucket without rules: a day.
const defaultMaxAgeSeconds = "86400"

// AllowAnyOrigin lets any page's scripts read the answer. A browser never adds a token by itself,
// and honours "*" only for a request without cookies, so there is nothing for a page to borrow.
func AllowAnyOrigin(set func(name, value string)) {
	set("Access-Control-Allow-Origin", "*")
	set("Access-Control-Expose-Headers", "*")
}

// CORS lets a page read the answer if its bucket's rules say so, or if there are none. It gives the rule that did.
// origin is empty for a request that is from no page.
func CORS(set func(name, value string), rules []object.CORSRule, origin, method string, headers ...string) *object.CORSRule {
	if len(rules) == 0 {
		if origin != "" {
			AllowAnyOrigin(set)
		}
		return nil
	}
	set("Vary", "Origin")
	i := slices.IndexFunc(rules, func(r object.CORSRule) bool { return origin != "" && r.Allows(origin, method, headers...) })
	if i < 0 {
		return nil
	}
	rule := &rules[i]
	if slices.Contains(rule.AllowedOrigin, "*") {
		set("Access-Control-Allow-Origin", "*")
	} else {
		set("Access-Control-Allow-Origin", origin)
		set("Access-Control-Allow-Credentials", "true")
	}
	set("Access-Control-Allow-Methods", strings.Join(rule.AllowedMethod, ", "))
	set("Access-Control-Expose-Headers", strings.Join(append(slices.Clip(rule.ExposeHeader), OwnHeaders), ","))
	return rule
}

// noOrigin is no page's origin, as "null" would be.
const noOrigin = "none"

// WithdrawCORS is for an answer that none of its bucket's rules allows. A cache lays the headers of a 304 or a 206 over those
// that it has, and keeps the rest. So a grant that it was given under earlier rules must be overwritten, and not just left out.
func WithdrawCORS(set func(name, value string), status int) {
	if status == http.StatusNotModified || status == http.StatusPartialContent {
		set("Access-Control-Allow-Origin", noOrigin)
	}
}

// Preflight answers OPTIONS, or refuses what a bucket's rules don't allow.
func Preflight(w http.ResponseWriter, r *http.Request, methods string, rules []object.CORSRule) error {
	h := w.Header()
	origin := r.Header.Get("Origin")
	asked := r.Header.Get("Access-Control-Request-Headers")
	headers := strings.FieldsFunc(asked, func(c rune) bool { return c == ',' || c == ' ' })
	// The JavaScript client needs these, which can only narrow what a read gets, or delay it.
	headers = slices.DeleteFunc(headers, func(name string) bool {
		return slices.Contains([]string{HeaderMinVersion, HeaderSeen, HeaderTry, "Prefer"}, http.CanonicalHeaderKey(name))
	})
	rule := CORS(h.Set, rules, origin, r.Header.Get("Access-Control-Request-Method"), headers...)
	switch {
	case len(rules) == 0:
		h.Set("Access-Control-Allow-Methods", methods)
		h.Set("Access-Control-Max-Age", defaultMaxAgeSeconds)
	case rule == nil && origin != "":
		return object.Refuse(object.Forbidden, "none of the bucket's CORS rules allows this origin, method and headers")
	case rule != nil && rule.MaxAgeSeconds != nil:
		h.Set("Access-Control-Max-Age", strconv.FormatUint(uint64(*rule.MaxAgeSeconds), 10))
	}
	h.Set("Allow", methods)
	if asked != "" {
		h.Set("Access-Control-Allow-Headers", asked)
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
