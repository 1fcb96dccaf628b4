package web_test

import (
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
)

func TestAnOrderAtThePortForObjectsIsRefusedAndPublishesNothing(t *testing.T) {
	box := apitest.New()
	r := newRig(t, box)
	r.asAdmin("PUT", "/v1/certificate", `{"key": "secret"}`).want(400)
	r.asAdmin("PUT", "/v1/retention/menus", `{"keep_days": 1}`).want(400)
	r.asAdmin("PUT", "/v1/boxes/quay-1/disk", `{"bytes": 1}`).want(400)
	r.asAdmin("PUT", "/v1/buckets/shop/secrets/key", `{"value": "aGk="}`).want(400)
	for _, path := range []string{"/v1/certificate", "/v1/boxes/quay-1", "/v1/tokens/TW1", "/v1/drain/quay-1", "/v1/invitations/AB12", "/v1/fork"} {
		r.asAdmin("DELETE", path, "").want(400)
	}
	if box.Position() != 0 {
		t.Errorf("%d records were made", box.Position())
	}
}

func TestABucketCalledV1HasEveryName(t *testing.T) {
	box := apitest.New()
	r := newRig(t, box)
	r.publish("/v1/boxes/lunch", "a sandwich")
	r.asAdmin("DELETE", "/v1/boxes/lunch", "").want(204)
	keys, err := access.New(box, []byte(secret)).Create(t.Context(), access.Grant{Role: access.Publisher})
	if err != nil {
		t.Fatal(err)
	}
	r.do("PUT", "/v1/certificate", "of merit", "Authorization: Bearer "+keys.Token).want(201)
}
