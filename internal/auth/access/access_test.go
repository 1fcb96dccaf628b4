package access_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const secret = "the trusted boxes' secret"

func create(t *testing.T, k *access.Keyring, g access.Grant) access.Keys {
	t.Helper()
	keys, err := k.Create(t.Context(), g)
	if err != nil {
		t.Fatal(err)
	}
	return keys
}

func works(k *access.Keyring, keys access.Keys) (bearer, s3 bool) {
	_, bearerErr := k.Bearer("bearer " + keys.Token)
	secretKey, _, _ := k.SecretKey(keys.AccessKey)
	return bearerErr == nil, secretKey == keys.SecretKey
}

func TestRevokingEndsBothFormsOfAToken(t *testing.T) {
	k := access.New(apitest.New(), []byte(secret))
	root := access.Root([]byte(secret))
	if err := k.Revoke(t.Context(), root.AccessKey); err == nil {
		t.Fatal("the last admin token was revoked")
	}
	successor := create(t, k, access.Grant{Role: access.Admin})
	if err := k.Revoke(t.Context(), root.AccessKey); err != nil {
		t.Fatal(err)
	}
	if bearer, s3 := works(k, root); bearer || s3 {
		t.Errorf("revoked: bearer works %v, S3 works %v", bearer, s3)
	}
	if bearer, s3 := works(k, successor); !bearer || !s3 {
		t.Errorf("not revoked: bearer works %v, S3 works %v", bearer, s3)
	}
}

func TestAnOrdinaryBoxLearnsNothingThatPublishes(t *testing.T) {
	ledger := apitest.New()
	trusted := access.New(ledger, []byte(secret))
	ordinary := access.New(ledger, nil)
	publisher := create(t, trusted, access.Grant{Role: access.Publisher})
	observer := create(t, trusted, access.Grant{Role: access.Observer})
	for _, keys := range []access.Keys{publisher, access.Root([]byte(secret)), access.Root(nil)} {
		if bearer, s3 := works(ordinary, keys); bearer || s3 {
			t.Errorf("%s works at an ordinary box", keys.AccessKey)
		}
		for key, value := range ledger.Settings("") {
			if bytes.Contains(value, []byte(keys.Token)) || bytes.Contains(value, []byte(keys.SecretKey)) {
				t.Errorf("the setting %s holds a secret", key)
			}
		}
	}
	if _, err := ordinary.Bearer("Bearer " + observer.Token); err != nil {
		t.Error(err)
	}
	if _, err := ordinary.Create(t.Context(), access.Grant{Role: access.Admin}); err == nil {
		t.Error("an ordinary box made a token")
	}
}

func TestAnEmptyListOfBucketsIsNotEveryBucket(t *testing.T) {
	k := access.New(apitest.New(), []byte(secret))
	if _, err := k.Create(t.Context(), access.Grant{Role: access.Publisher, Buckets: []string{}}); err == nil {
		t.Error("the token was made")
	}
}

func TestWhatEachRoleMayDo(t *testing.T) {
	for _, c := range []struct {
		grant access.Grant
		want  [4]bool // publish to menus, observe, maintain s0-0, administer
	}{
		{access.Grant{}, [4]bool{}},
		{access.Grant{Role: access.Publisher}, [4]bool{true}},
		{access.Grant{Role: access.Publisher, Buckets: []string{"menu", "maps"}}, [4]bool{}},
		{access.Grant{Role: access.Observer, Box: "s0-1"}, [4]bool{false, true}},
		{access.Grant{Role: access.Observer, Box: "s0-0"}, [4]bool{false, true, true}},
		{access.Grant{Role: access.Admin}, [4]bool{true, true, true, true}},
	} {
		g := c.grant
		if got := [4]bool{g.MayPublish("menus") == nil, g.MayObserve() == nil, g.MayMaintain("s0-0") == nil, g.MayAdminister() == nil}; got != c.want {
			t.Errorf("%+v may %v, want %v", g, got, c.want)
		}
	}
}

func TestATokenIsRefusedOnceItHasOrMayHaveExpired(t *testing.T) {
	box := apitest.New()
	k := access.New(box, []byte(secret))
	keys, err := k.CreateFor(t.Context(), access.Grant{Role: access.Admin}, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	if k.Revoke(t.Context(), access.Root([]byte(secret)).AccessKey) == nil {
		t.Error("the last admin token that never expires was revoked")
	}
	judged := func(want object.Reason) {
		t.Helper()
		_, byBearer := k.Bearer("Bearer " + keys.Token)
		_, _, byS3 := k.SecretKey(keys.AccessKey)
		for _, err := range []error{byBearer, byS3, k.Recheck(access.Grant{ID: keys.AccessKey})} {
			if (err == nil) != (want == 0) || err != nil && object.AsRefusal(err).Reason != want {
				t.Errorf("got %v, and not reason %d", err, want)
			}
		}
	}
	judged(0)
	box.Lag = 2 * time.Hour
	judged(object.NotNow)
	box.Pass(time.Hour)
	judged(object.Unauthenticated)
}

// madeBy makes a token with another, as the admin port does.
func madeBy(t *testing.T, k *access.Keyring, maker access.Keys, role access.Role) access.Keys {
	t.Helper()
	grant, err := k.Bearer("Bearer " + maker.Token)
	if err != nil {
		t.Fatal(err)
	}
	return create(t, k, access.Grant{Role: role, Maker: "one that the client chose"}.Within(grant))
}

func revokeBy(t *testing.T, k *access.Keyring, by, token access.Keys) error {
	if err := k.Spare(t.Context(), by.AccessKey, token.AccessKey); err != nil {
		return err
	}
	return k.Revoke(t.Context(), token.AccessKey)
}

func expectLive(t *testing.T, k *access.Keyring, want bool, tokens ...access.Keys) {
	t.Helper()
	for i, keys := range tokens {
		bearer, s3 := works(k, keys)
		signsLinks := !k.Revoked(keys.AccessKey)
		if bearer != want || s3 != want || signsLinks != want || k.HasEnded(keys.AccessKey) == want {
			t.Errorf("token %d: bearer works %v, S3 works %v, links work %v, want %v", i, bearer, s3, signsLinks, want)
		}
	}
}

func TestARevocationEndsEveryTokenThatCameFromItsToken(t *testing.T) {
	k := access.New(apitest.New(), []byte(secret))
	root := access.Root([]byte(secret))
	leaked := madeBy(t, k, root, access.Admin)
	child := madeBy(t, k, leaked, access.Admin)
	grandchild := madeBy(t, k, child, access.Publisher)
	sibling := madeBy(t, k, root, access.Publisher)
	if err := revokeBy(t, k, root, leaked); err != nil {
		t.Fatal(err)
	}
	expectLive(t, k, false, leaked, child, grandchild)
	expectLive(t, k, true, root, sibling)
}

func TestOnlyTheTokenThatOrdersItsMakersRevocationOutlastsIt(t *testing.T) {
	k := access.New(apitest.New(), []byte(secret))
	root := access.Root([]byte(secret))
	successor := madeBy(t, k, root, access.Admin)
	successorsOwn := madeBy(t, k, successor, access.Publisher)
	thiefs := madeBy(t, k, root, access.Admin)
	if revokeBy(t, k, root, root) == nil {
		t.Fatal("the first token ended itself, and every other admin's with it")
	}
	if err := revokeBy(t, k, successor, root); err != nil {
		t.Fatal(err)
	}
	expectLive(t, k, false, root, thiefs)
	expectLive(t, k, true, successor, successorsOwn)
	if revokeBy(t, k, successor, successor) == nil {
		t.Error("the last admin token was revoked")
	}
}

func TestALineOfTokensIsNeverTooLongToBeEnded(t *testing.T) {
	k := access.New(apitest.New(), []byte(secret))
	root := access.Root([]byte(secret))
	first := madeBy(t, k, root, access.Admin)
	last := first
	for range 100 {
		next, err := k.Create(t.Context(), access.Grant{Role: access.Admin, Maker: last.AccessKey})
		if err != nil {
			break
		}
		last = next
	}
	if err := revokeBy(t, k, root, first); err != nil {
		t.Fatal(err)
	}
	expectLive(t, k, false, last)
}

func TestTheLastReleasesRevocationEndsNoOtherTokenAndNorDoesItsRepeat(t *testing.T) {
	box := apitest.New()
	k := access.New(box, []byte(secret))
	root := access.Root([]byte(secret))
	successor := madeBy(t, k, root, access.Admin)
	successorsOwn := madeBy(t, k, successor, access.Admin)
	asItWrites := map[int]any{1: access.Grant{ID: root.AccessKey, Role: access.Admin, Revoked: true}, 2: [32]byte{1}}
	if err := box.Set(t.Context(), object.TokenPrefix+root.AccessKey, wire.Encode(asItWrites)); err != nil {
		t.Fatal(err)
	}
	if err := revokeBy(t, k, successorsOwn, root); err != nil {
		t.Fatal(err)
	}
	expectLive(t, k, true, successor, successorsOwn)
	if err := revokeBy(t, k, successor, successorsOwn); err != nil {
		t.Fatal(err)
	}
	if revokeBy(t, k, successor, successor) == nil {
		t.Error("the last admin token was revoked")
	}
}

func TestARevocationCanBeSpeltOutForTheLastRelease(t *testing.T) {
	box := apitest.New()
	k := access.New(box, []byte(secret))
	root := access.Root([]byte(secret))
	leaked := madeBy(t, k, root, access.Admin)
	child := madeBy(t, k, leaked, access.Admin)
	grandchild := madeBy(t, k, child, access.Publisher)
	if err := errors.Join(revokeBy(t, k, root, leaked), k.SpellOutRevocations(t.Context())); err != nil {
		t.Fatal(err)
	}
	for _, keys := range []access.Keys{child, grandchild} {
		if setting, _ := box.Setting(object.TokenPrefix + keys.AccessKey); !access.IsRevocation(setting) {
			t.Error("the last release would take a token that has ended")
		}
	}
}

func TestARevocationNamesAThiefsTokenThatHasTakenTheLeakedOnesPlace(t *testing.T) {
	k := access.New(apitest.New(), []byte(secret))
	root := access.Root([]byte(secret))
	leaked := madeBy(t, k, root, access.Admin)
	last := leaked
	for range 2 {
		next := madeBy(t, k, last, access.Admin)
		if err := errors.Join(revokeBy(t, k, next, last), k.CheckSuccessors(next.AccessKey, leaked.AccessKey)); err != nil {
			t.Fatal(err)
		}
		last = next
	}
	if err := k.CheckSuccessors(root.AccessKey, leaked.AccessKey); err == nil || !strings.Contains(err.Error(), last.AccessKey) {
		t.Errorf("the operator is told %v", err)
	}
	if err := errors.Join(revokeBy(t, k, root, last), k.CheckSuccessors(root.AccessKey, leaked.AccessKey)); err != nil {
		t.Error(err)
	}
}
