package origin

import (
	"net/http"
	"time"
)

// PublicLifetime is how much longer a shared cache may keep an answer that says outright that it may: "public", with an age. It is zero for any other.
func PublicLifetime(h http.Header) time.Duration {
	d := directivesOf(h)
	if !d.has("public") || d.has("no-cache") || whyNotShared(http.StatusOK, h) != "" {
		return 0
	}
	allowed, _ := d.maxAge()
	return max(allowed-seconds(h.Get("Age")), 0)
}
