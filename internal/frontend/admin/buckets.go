package admin

import (
	"net/http"

	"harborline.example/tidewater/internal/object"
)

func (fe *Frontend) buckets(*http.Request) (any, error) {
	reports := map[string]object.BucketReport{}
	for name, settings := range fe.cfg.Ledger.Buckets() {
		reports[name] = fe.report(name, settings)
	}
	return reports, nil
}

func (fe *Frontend) report(bucket string, settings object.Bucket) object.BucketReport {
	used, limit := fe.cfg.Ledger.Usage(bucket)
	return object.BucketReport{Bucket: settings, UsedBytes: used, LimitBytes: limit}
}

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
	return fe.report(bucket, fe.cfg.Ledger.Buckets()[bucket]), nil
}
