package service_test

import (
	"testing"

	"harborline.example/tidewater/internal/auth/session"
)

func TestABoxThatIsAMomentBehindItsClientCatchesUpForAListingOrAMissingFile(t *testing.T) {
	for call, want := range map[string]string{"cat?/objects/notice": "No such file", "ls?/objects": "fares"} {
		t.Run(call, func(t *testing.T) {
			n := probing(t)
			n.publish("app/notice", []byte("withdrawn"))
			n.publish("app/notice", nil)
			n.lag("north-0")
			var seen session.Versions
			seen.Note("app/fares", n.publish("app/fares", []byte("new")))
			cookie := session.CookiePrefix + n.boxes["north-0"].Network.Mark() + "=" + seen.Text()
			n.expect(n.get("north-0", "app/probe.wasm/"+call, "Cookie", cookie), 200, want)
		})
	}
}
