package exchange

import (
	"net/http"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/private"
)

// Whoever has recorded HTTP/3's early data can send it again, to any box. So only a read that shows no
// token or link is answered before the handshake ends. Whatever the settings have become, that can get only what is public.

// holdBackEarlyProof has a request that might read something private wait for its handshake.
func (x *Exchange) holdBackEarlyProof() {
	if x.conn.Handshaking() == nil {
		return
	}
	r := x.Request
	if private.MayAdmit(api.Proof{RawQuery: r.RawQuery, Authorization: r.First("Authorization"), Cookies: r.Joined("Cookie", ";")}) {
		x.mustOutlastHandshake()
	}
}

// mustOutlastHandshake breaks the exchange off if its connection ends before the handshake does, or its client has left by then.
func (x *Exchange) mustOutlastHandshake() {
	if x.conn.Handshaking() != nil && (api.AwaitHandshake(x) != nil || x.HasLeft()) {
		panic(http.ErrAbortHandler)
	}
}
