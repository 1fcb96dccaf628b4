package object

import "harborline.example/tidewater/internal/roster"

// OriginServer is the Origin.Server of what was fetched from below a URL.
func OriginServer(url string) uint64 { return roster.Score(url, 0) }

// IsFrom reports whether a fetch may be from a bucket's origin. A folder's page is from its URL with a slash, and a compressed variant names none.
func (o *Origin) IsFrom(url string) bool {
	return url != "" && (o.Server == 0 || o.Server == OriginServer(url) || o.Server == OriginServer(url+"/"))
}
