package admin

import (
	"net/http"

	"harborline.example/tidewater/internal/object"
)

func (fe *Frontend) buckets(*http.Request) (any, error) { return fe.cfg.Ledger.Buckets(), nil }

// configure changes the settings that the request names, and answers with all of the bucket's.
func (fe *Frontend) configure(r *http.Request) (any, error) {
	bucket := r.PathValue("bucket")
	var change object.BucketChange
	if err := decode(r, &change); err != nil {
		return nil, err
	}
	if err := fe.cfg.Ledger.Configure(r.Context(), bucket, change); err != nil {
		return nil, err
	}
	return fe.cfg.Ledger.Buckets()[bucket], nil
}
