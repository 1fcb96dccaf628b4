package private

import (
	"context"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

// A lagging box has none of its leader's settings until it has asked for its word.
type lagging struct {
	*apitest.Box
	leader   *apitest.Box
	isCutOff bool
}

func (l *lagging) Confirm(ctx context.Context, _ func() bool) error {
	if l.isCutOff {
		return context.DeadlineExceeded
	}
	l.Box = l.leader
	return nil
}

func TestAPrivateReadCallsNoTokenForeignUntilTheLeaderHasSaidSo(t *testing.T) {
	leader := apitest.New()
	keys, err := access.New(leader, []byte("secret")).Create(t.Context(), access.Grant{Role: access.Publisher})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		token    string
		isCutOff bool
		want     object.Reason
	}{
		{token: keys.Token},
		{token: keys.Token, isCutOff: true, want: object.NotNow},
		{token: "TWAAAAAAAAAAAAAAAAAA_0", want: object.Unauthenticated},
	} {
		gate, _ := newGate()
		box := &lagging{Box: apitest.New(), leader: leader, isCutOff: c.isCutOff}
		gate.cfg.Ledger = box
		gate.cfg.Keyring = access.New(box, []byte("secret"))
		reader := gate.Guard(readerFunc(func() (api.Answer, error) { return api.Answer{}, nil }), nil)
		_, err := reader.Open(t.Context(), api.Query{Name: "paid/report", Proof: api.Proof{Authorization: "Bearer " + c.token}})
		if (err == nil) != (c.want == 0) || err != nil && object.AsRefusal(err).Reason != c.want {
			t.Errorf("%+v got %v", c, err)
		}
	}
}
