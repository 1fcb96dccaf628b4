package steer

import (
	"encoding/json"
	"net/http"
	"net/netip"

	"harborline.example/tidewater/internal/httpd/reply"
)

// ServeHTTP answers /-/boxes. It needs no token: riders are who it is for.
func (d *Directory) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		reply.WrongMethod(w, "GET, HEAD")
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	asker := d.riderAt(only(from.Addr()))
	usable := []Box{}
	for _, b := range d.boxesFor(asker) {
		if asker.canUse(b) {
			usable = append(usable, b)
		}
	}
	json.NewEncoder(w).Encode(map[string][]Box{"boxes": usable})
}
