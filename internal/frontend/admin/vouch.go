package admin

import (
	"net/http"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// vouch is for when there is no leader, so it goes by the tokens that the box last heard of.
func (fe *Frontend) vouch(r *http.Request) (any, error) {
	if meant := roster.Box(r.PathValue("box")); meant != fe.cfg.Self.Box {
		return nil, object.Refuse(object.Malformed, "this is the admin port of %s; to vouch for %s, use its own", fe.cfg.Self.Box, meant)
	}
	return nil, fe.cfg.Ledger.Vouch(r.Context())
}
