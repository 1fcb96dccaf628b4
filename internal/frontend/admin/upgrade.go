package admin

import (
	"net/http"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/upgrade"
)

// Formats are the ledger's data format, and the one in which this box would finish an upgrade.
type Formats struct {
	Ledger catalog.Format `json:"ledger"`
	Newest catalog.Format `json:"newest"`
}

func (fe *Frontend) routeUpgrades() {
	fe.mux.Handle("GET /v1/upgrade", fe.recall(access.Grant.MayObserve, func(*http.Request) (any, error) {
		return upgrade.Current(fe.cfg.Ledger), nil
	}))
	fe.mux.Handle("GET /v1/upgrade/finish", fe.recall(access.Grant.MayObserve, func(*http.Request) (any, error) {
		return Formats{Ledger: fe.cfg.Ledger.Format(), Newest: catalog.NewestFormat}, nil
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
