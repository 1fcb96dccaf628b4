package admin

import (
	"net/http"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/upgrade"
)

func (fe *Frontend) routeUpgrades() {
	fe.mux.Handle("GET /v1/upgrade", fe.recall(access.Grant.MayObserve, func(*http.Request) (any, error) {
		return upgrade.Current(fe.cfg.Ledger), nil
	}))
	fe.mux.Handle("PUT /v1/upgrade", fe.order(fe.startUpgrade))
	fe.mux.Handle("DELETE /v1/upgrade", fe.order(func(r *http.Request) (any, error) {
		return nil, upgrade.Withdraw(r.Context(), fe.cfg.Ledger)
	}))
}

func (fe *Frontend) startUpgrade(r *http.Request) (any, error) {
	var request upgrade.Request
	if err := decode(r, &request); err != nil {
		return nil, err
	}
	return upgrade.Start(r.Context(), fe.cfg.Ledger, request)
}
