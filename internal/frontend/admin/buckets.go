package admin

import (
	"net/http"

	"harborline.example/tidewater/internal/auth/sealing"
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
	report := object.BucketReport{Bucket: settings, PinnedRanges: !settings.UnpinnedRanges, UsedBytes: used, LimitBytes: limit}
	if powers := settings.Powers; powers != nil {
		report.Writable = powers.Writable
		report.AllowFetch = powers.AllowFetch
		for _, secret := range powers.Secrets {
			report.Secrets = append(report.Secrets, secret.Name)
		}
	}
	return report
}

// configure changes the settings that the request names, and answers with all of the bucket's.
func (fe *Frontend) configure(r *http.Request) (any, error) {
	bucket := r.PathValue("bucket")
	var change object.BucketChange
	if err := decode(r, &change); err != nil {
		return nil, err
	}
	if err := fe.checkNewWritable(bucket, change); err != nil {
		return nil, err
	}
	if err := fe.cfg.Ledger.Configure(r.Context(), bucket, change); err != nil {
		return nil, err
	}
	return fe.report(bucket, fe.cfg.Ledger.Buckets()[bucket]), nil
}

// checkNewWritable refuses a misspelt prefix, which would leave public the keys that were meant.
func (fe *Frontend) checkNewWritable(bucket string, change object.BucketChange) error {
	if change.Writable == nil {
		return nil
	}
	present := fe.cfg.Ledger.Buckets()[bucket].Powers
	for _, prefix := range *change.Writable {
		_, err := object.ParsePrefix(bucket+"/"+prefix, object.NamesIn(fe.cfg.Ledger.List))
		if err != nil && !present.IsWritable(prefix) {
			return err
		}
	}
	return nil
}

// A SecretOrder sets one of a bucket's secrets. With no Value it removes it.
type SecretOrder struct {
	Value []byte `json:"value"`
}

// setSecret seals the value here, so that no other box, and no disk, is sent it in clear.
func (fe *Frontend) setSecret(r *http.Request) (_ any, err error) {
	bucket := r.PathValue("bucket")
	secret := object.Secret{Name: r.PathValue("secret")}
	var order SecretOrder
	if decode(r, &order) != nil || len(order.Value) > object.MaxSecretBytes { // the decoder's error may quote the body
		return nil, object.Refuse(object.Malformed, `the body must be {"value": BASE64}, of at most %d bytes`, object.MaxSecretBytes)
	}
	if len(order.Value) > 0 {
		secret.Sealed, err = fe.cfg.Key.Seal(sealing.ForSecret(bucket, secret.Name), order.Value)
		if err != nil {
			return nil, err
		}
	}
	return nil, fe.cfg.Ledger.Configure(r.Context(), bucket, object.BucketChange{Secret: &secret})
}
