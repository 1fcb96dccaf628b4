package s3_test

import (
	"net/http/httptest"
	"sync"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/object"
)

// An interrupted box hears some news just before it lists a page.
type interrupted struct {
	*apitest.Box
	news func()
}

func (b interrupted) List(prefix, after string, limit int) []object.Record {
	if limit > 1 { // one record only shows whether the bucket exists
		b.news()
	}
	return b.Box.List(prefix, after, limit)
}

func TestAKeyThatIsRevokedDuringAListingIsShownNothingLater(t *testing.T) {
	owner := newRig(t)
	keyring := access.New(owner.box, []byte(secret))
	keys := must(keyring.Create(t.Context(), access.Grant{Role: access.Publisher, Buckets: []string{*owner.bucket}}))
	box := interrupted{Box: owner.box, news: sync.OnceFunc(func() {
		err := keyring.Revoke(t.Context(), keys.AccessKey)
		if err != nil {
			t.Error(err)
		}
		owner.put("merger", "plans")
	})}
	seller := owner
	seller.server = httptest.NewTLSServer(s3.New(s3.Config{Catalog: box, Settings: box, Buckets: box, Keyring: keyring}))
	t.Cleanup(seller.server.Close)

	seller.refused("InvalidAccessKeyId")(seller.as(keys).ListObjectsV2(t.Context(), &sdk.ListObjectsV2Input{Bucket: owner.bucket}))
}
