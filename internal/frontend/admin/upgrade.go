package admin

import (
	"net/http"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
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
	if fe.cfg.Ledger.Format() < catalog.Format6 { // a box of 0.3.0 would seem dead, and every wave would wait for its copies
		return nil, object.Refuse(object.ConditionFailed, "boxes of 0.3.0 can't follow this order, so the upgrade from that must be over first; see: tidewater status")
	}
	return upgrade.Start(r.Context(), fe.cfg.Ledger, request)
}
