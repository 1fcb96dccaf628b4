package service_test

import (
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/service/servicetest"
)

// A shop is a private bucket whose service runs on north-0, and a seller who may read it.
type shop struct {
	*network
	seller access.Keys
}

func newShop(t *testing.T) shop {
	n := newNetwork(t, time.Hour, "north-0", "south-0")
	n.publish(hello, servicetest.Probe(t))
	n.start("north-0", hello)
	n.publish("app/private", []byte{})
	n.publish("app/menu", []byte("soup"))
	seller, err := n.boxes["north-0"].Keyring.Create(t.Context(), access.Grant{Role: access.Publisher, Buckets: []string{"app"}})
	if err != nil {
		t.Fatal(err)
	}
	return shop{network: n, seller: seller}
}

func (s shop) dismissSeller() {
	err := s.boxes["north-0"].Keyring.Revoke(s.t.Context(), s.seller.AccessKey)
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s shop) askSouth(path string) answer {
	return s.do("south-0", "GET", path, "", "Authorization", "Bearer "+s.seller.Token)
}

func TestABoxHearsOfARevocationBeforeItPassesOnWhatCameAfter(t *testing.T) {
	for what, call := range map[string]string{"a file": "/cat?/objects/plans", "a listing": "/ls?/objects"} {
		t.Run(what, func(t *testing.T) {
			s := newShop(t)
			s.lag("south-0")
			s.dismissSeller()
			s.publish("app/plans", []byte("secret"))
			s.expect(s.askSouth("/-/run/"+hello+call), 401, "revoked")
		})
	}
}

func TestABoxThatLagsCatchesUpForAGoodToken(t *testing.T) {
	s := newShop(t)
	s.lag("south-0")
	s.publish("app/plans", []byte("secret"))
	s.expect(s.askSouth("/-/run/"+hello+"/cat?/objects/plans"), 200, "secret")
}

func TestABoxThatCannotCatchUpPassesOnOnlyWhatItHasHeardOf(t *testing.T) {
	s := newShop(t)
	s.freeze("south-0")
	s.dismissSeller()
	s.publish("app/plans", []byte("secret"))
	s.expect(s.askSouth("/-/run/"+hello+"/cat?/objects/plans"), 503, "behind")
	s.expect(s.askSouth("/-/run/"+hello+"/cat?/objects/menu"), 200, "soup")
}

func TestAServicesLogIsShownOnlyAsFarAsTheBoxHasHeard(t *testing.T) {
	s := newShop(t)
	// It is first called after the freeze, so that a slow start can log nothing that south-0 may show.
	const alarm = "app/alarm.wasm"
	s.publish(alarm, servicetest.Probe(t))
	s.freeze("south-0")
	s.dismissSeller()
	admin := "Bearer " + access.Root([]byte(secret)).Token
	s.eventually("a failure is logged", func() bool {
		s.get("north-0", alarm+"/panic", "Authorization", admin)
		return strings.Contains(s.do("north-0", "GET", "/-/stderr/"+alarm, "", "Authorization", admin).body, "on fire")
	})
	s.expect(s.askSouth("/-/stderr/"+alarm), 200, "[]")
	s.lag("south-0")
	s.expect(s.askSouth("/-/stderr/"+alarm), 401, "revoked")
}

func TestARefusalFromAHostThatIsAheadIsASecretToo(t *testing.T) {
	s := newShop(t)
	s.lag("south-0")
	s.dismissSeller()
	s.expect(s.askSouth("/-/run/"+hello+"/panic"), 401, "revoked")
}

func TestABoxThatMayHaveMissedAFreeingDoesNotDenyAnotherBucketsService(t *testing.T) {
	const url = "http://shop.site/-/run/app/probe.wasm"
	n := newNetwork(t, time.Hour, "north-0")
	n.expect(n.do("north-0", "GET", url, ""), 404, "only its own bucket")
	n.cutOff("north-0")
	n.expect(n.do("north-0", "GET", url, ""), 503, "can't tell whether it still is")
}
