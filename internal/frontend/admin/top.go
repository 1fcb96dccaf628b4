package admin

import (
	"cmp"
	"net/http"
	"strconv"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/usage"
	"harborline.example/tidewater/internal/roster"
)

// confirmWait is several round trips to the ledger's leader.
const confirmWait = 2 * time.Second

func (fe *Frontend) top(r *http.Request) (any, error) {
	query := r.URL.Query()
	hours, badHours := strconv.Atoi(cmp.Or(query.Get("hours"), "24"))
	names, badNames := strconv.Atoi(cmp.Or(query.Get("names"), "20"))
	if badHours != nil || badNames != nil || names < 0 || names > usage.MaxNamesShown {
		return nil, object.Refuse(object.Malformed, "hours is a number up to %d, and names one up to %d", usage.MaxHours, usage.MaxNamesShown)
	}
	totals, err := fe.cfg.Usage.Gather(r.Context(), usage.Query{Hours: hours, Site: roster.Site(query.Get("site")), Bucket: query.Get("bucket")})
	if err != nil {
		return nil, err
	}
	// A name that this box has yet to hear of may have been published after its bucket turned private.
	isCurrent := fe.isCurrent(r.Context())
	grant, err := fe.cfg.Keyring.Bearer(r.Header.Get("Authorization"))
	return totals.Report(names, func(name object.Name) bool {
		_, isKnown := fe.cfg.Ledger.Newest(name)
		return (isCurrent || isKnown) && fe.cfg.Gate.MaySee(grant, name) == nil
	}), err
}
