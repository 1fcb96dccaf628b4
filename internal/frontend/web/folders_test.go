package web_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
)

// A service is told that a folder is missing only by a box that has reached all that its client has seen.
func TestAReadBelowAFolderLeavesOneEntryThatIsAsHighAsItsVersion(t *testing.T) {
	for _, isPrivate := range []bool{false, true} {
		r := newRig(t, apitest.New())
		r.configure(object.BucketChange{Private: &isPrivate})
		var cookie string
		for i := range 60 {
			path := fmt.Sprintf("/app/cam%d/2027/01/06/14/clip.ts", i)
			r.publish(path, "clip")
			cookie, _, _ = strings.Cut(r.asAdmin("GET", path, "", "Cookie: "+cookie).want(200).Header.Get("Set-Cookie"), ";")
		}
		jar := session.NetworkOf("test").ParseCookies(cookie)
		if highest := jar.Seen.Highest(); highest != r.box.Position() {
			t.Errorf("the cookie goes up to %d, and its client has read %d", highest, r.box.Position())
		}
		if held := jar.Seen.Position("app/cam1/index.json"); held != 0 {
			t.Errorf("a name that was never read is held to %d", held)
		}
	}
}
