package reply

import "net/http"

// AllowAnyOrigin lets any page's scripts read the answer. A browser never adds a token by itself,
// and honours "*" only for a request without cookies, so there is nothing for a page to borrow.
func AllowAnyOrigin(h http.Header) { AllowAnyOriginBy(h.Set) }

// AllowAnyOriginBy is AllowAnyOrigin for headers that are not kept in a map.
func AllowAnyOriginBy(set func(name, value string)) {
	set("Access-Control-Allow-Origin", "*")
	set("Access-Control-Expose-Headers", "*")
}

// Preflight answers OPTIONS.
func Preflight(w http.ResponseWriter, r *http.Request, methods string) {
	h := w.Header()
	h.Set("Allow", methods)
	h.Set("Access-Control-Allow-Methods", methods)
	if asked := r.Header.Get("Access-Control-Request-Headers"); asked != "" {
		h.Set("Access-Control-Allow-Headers", asked)
	}
	h.Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
}
