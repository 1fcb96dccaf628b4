package admin

import (
	"net/http"

	"harborline.example/tidewater/internal/auth/certificate"
	"harborline.example/tidewater/internal/auth/renewal"
	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/roster"
)

// A Pair is a certificate's chain and its key, in PEM.
type Pair struct {
	Chain string `json:"chain"`
	Key   string `json:"key"`
}

// A CertificateOrder has the boxes get the riders' certificate by ACME, and keep it renewed.
type CertificateOrder struct {
	renewal.Order
	// Renew asks for a new key and certificate even though none is due.
	Renew bool `json:"renew,omitempty"`
}

// Certificates is the riders' certificate, and how far it has spread.
type Certificates struct {
	// Network is nil if the boxes have only their own files.
	Network *certificate.Summary `json:"network"`
	// ACME is nil unless an order stands.
	ACME    *renewal.Report                    `json:"acme,omitempty"`
	Serving map[roster.Box]certificate.Serving `json:"serving"`
	overview.Coverage
}

func (fe *Frontend) certificates(r *http.Request) (any, error) {
	serving, coverage, err := fe.cfg.Overview.Certificates(r.Context(), roster.Site(r.URL.Query().Get("site")))
	order := fe.cfg.Renewal.Report() // before the certificate, which is then no older
	return Certificates{Network: fe.cfg.Certificate.Current(), ACME: order, Serving: serving, Coverage: coverage}, err
}

func (fe *Frontend) replaceCertificate(r *http.Request) (any, error) {
	var pair Pair
	if err := decode(r, &pair); err != nil {
		return nil, err
	}
	// A bad pair must change nothing, and a good one must not be renewed away.
	if _, err := fe.cfg.Certificate.Seal([]byte(pair.Chain), []byte(pair.Key), certificate.Source{}); err != nil {
		return nil, err
	}
	if err := fe.cfg.Renewal.Withdraw(r.Context()); err != nil {
		return nil, err
	}
	return fe.cfg.Certificate.Replace(r.Context(), []byte(pair.Chain), []byte(pair.Key))
}

// certificateOrder catches up first, since whoever asks may just have placed the order at another box.
func (fe *Frontend) certificateOrder(r *http.Request) (any, error) {
	if err := fe.cfg.Ledger.CatchUp(r.Context()); err != nil {
		return nil, err
	}
	return fe.cfg.Renewal.Report(), nil
}

func (fe *Frontend) orderCertificate(r *http.Request) (any, error) {
	var order CertificateOrder
	if err := decode(r, &order); err != nil {
		return nil, err
	}
	return nil, fe.cfg.Renewal.Place(r.Context(), order.Order, order.Renew)
}

func (fe *Frontend) removeCertificate(r *http.Request) (any, error) {
	if err := fe.cfg.Renewal.Withdraw(r.Context()); err != nil {
		return nil, err
	}
	return nil, fe.cfg.Certificate.Remove(r.Context())
}
