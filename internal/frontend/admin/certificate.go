package admin

import (
	"net/http"

	"harborline.example/tidewater/internal/auth/certificate"
	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/roster"
)

// A Pair is a certificate's chain and its key, in PEM.
type Pair struct {
	Chain string `json:"chain"`
	Key   string `json:"key"`
}

// Certificates is the riders' certificate, and how far it has spread.
type Certificates struct {
	// Network is nil if the boxes have only their own files.
	Network *certificate.Summary               `json:"network"`
	Serving map[roster.Box]certificate.Serving `json:"serving"`
	overview.Coverage
}

func (fe *Frontend) certificates(r *http.Request) (any, error) {
	serving, coverage, err := fe.cfg.Overview.Certificates(r.Context(), roster.Site(r.URL.Query().Get("site")))
	return Certificates{Network: fe.cfg.Certificate.Current(), Serving: serving, Coverage: coverage}, err
}

func (fe *Frontend) replaceCertificate(r *http.Request) (any, error) {
	var pair Pair
	if err := decode(r, &pair); err != nil {
		return nil, err
	}
	return fe.cfg.Certificate.Replace(r.Context(), []byte(pair.Chain), []byte(pair.Key))
}

func (fe *Frontend) removeCertificate(r *http.Request) (any, error) {
	return nil, fe.cfg.Certificate.Remove(r.Context())
}
