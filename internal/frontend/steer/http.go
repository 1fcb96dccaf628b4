package steer

import (
	"encoding/json"
	"net/http"
	"net/netip"

	"harborline.example/tidewater/internal/httpd/reply"
)

// headerNearer names the caller's own site, if that heads the list and is not this box's. A client then moves there.
const headerNearer = "Tidewater-Nearer"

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
		b.URL = asker.urlOf(b, from.Addr())
		if b.URL != "" {
			usable = append(usable, b)
		}
	}
	if len(usable) > 0 && usable[0].Site == asker.site && asker.site != d.cfg.Net.Self().Site {
		w.Header().Set(headerNearer, string(asker.site))
	}
	json.NewEncoder(w).Encode(map[string][]Box{"boxes": usable})
}
