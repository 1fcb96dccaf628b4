package web

import (
	"context"
	"net/http"
	"time"

	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// unavailablePageWait is time for a site-mate to send the page. A read that has been refused waits for no more than that.
const unavailablePageWait = 300 * time.Millisecond

// sendUnavailable answers a 503 with the release's page for that, if it has one and that is near. Otherwise it returns err.
func (fe *Frontend) sendUnavailable(ctx context.Context, w http.ResponseWriter, add adder, a *ask, l *lookup, err error) error {
	isShedding := fe.cfg.Admission != nil && fe.cfg.Admission.Shedding()
	if isShedding || l.query.Name == "" {
		return err
	}
	bucket := l.query.Name.Bucket()
	name := object.Name(bucket + "/" + object.UnavailablePage)
	rec, _ := fe.cfg.Catalog.Newest(name)
	if rec.Stored == 0 {
		return err
	}
	if !fe.cfg.Catalog.IsInRelease(name, rec.Stored) {
		return err
	}
	a.target.ErrorPage = name
	a.target.Status = http.StatusServiceUnavailable
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	late := time.AfterFunc(unavailablePageWait, cancel)
	page, found := fe.openErrorPage(ctx, a, l)
	late.Stop()
	if !found {
		return err
	}
	refusal := object.AsRefusal(err)
	reply.AskToRetry(w, refusal)
	l.noteAnswer(&page)
	sendErrorPage(w, add, a, l, &page, refusal)
	return nil
}
