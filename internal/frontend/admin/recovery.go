package admin

import (
	"context"
	"net/http"
)

// Recovery is what a box offers to backups, restores and recoveries.
type Recovery struct {
	// Confirm ends the hold on releases that follows a recovery.
	Confirm func(context.Context) error
}

func (fe *Frontend) routeRecovery() {
	fe.mux.Handle("POST /v1/recovery/confirm", fe.order(func(r *http.Request) (any, error) { return nil, fe.cfg.Recovery.Confirm(r.Context()) }))
}
