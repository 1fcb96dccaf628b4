package admin

import (
	"context"
	"net/http"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/custody/drain"
	"harborline.example/tidewater/internal/roster"
)

// A Drainer is the part of drain.Drainer that operators reach.
type Drainer interface {
	Drain(context.Context, roster.Box) error
	Cancel(context.Context, roster.Box) error
	Progress(context.Context, roster.Box) (drain.Progress, error)
}

// routeDrains has POST answer when the box has left. If the operator hangs up first, asking again carries on.
func (fe *Frontend) routeDrains() {
	fe.routeDrain(http.MethodPost, func(ctx context.Context, box roster.Box) (any, error) { return nil, fe.cfg.Drainer.Drain(ctx, box) })
	fe.routeDrain(http.MethodDelete, func(ctx context.Context, box roster.Box) (any, error) { return nil, fe.cfg.Drainer.Cancel(ctx, box) })
	fe.routeDrain(http.MethodGet, func(ctx context.Context, box roster.Box) (any, error) { return fe.cfg.Drainer.Progress(ctx, box) })
}

// routeDrain admits a token that may maintain the box in the path, which need not be this one.
func (fe *Frontend) routeDrain(method string, work func(context.Context, roster.Box) (any, error)) {
	fe.mux.HandleFunc(method+" /v1/drain/{box}", func(w http.ResponseWriter, r *http.Request) {
		box := roster.Box(r.PathValue("box"))
		maintain := func(g access.Grant) error { return g.MayMaintain(box) }
		answer := fe.answer(maintain, func(r *http.Request) (any, error) {
			who, _ := caller.Of(r.Context())
			if err := who.VerifyAwaited(); err != nil {
				return nil, err
			}
			return work(r.Context(), box)
		})
		fe.whenCurrent(answer).ServeHTTP(w, r)
	})
}
