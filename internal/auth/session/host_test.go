package session_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
)

func TestAHostNamesPositionIsNeitherRaisedNorLostInAFullJar(t *testing.T) {
	const since = 7
	network := session.NetworkOf("test")
	for _, agent := range []string{"Mozilla/5.0", "curl/8"} {
		cookies := map[string]string{}
		send := func() session.Jar {
			var sent []string
			for _, cookie := range cookies {
				sent = append(sent, cookie)
			}
			return network.ParseCookies(sent...)
		}
		for i := range 600 {
			jar := send()
			jar.SentBy(agent)
			if i == 0 {
				jar.Shown.NoteHost(since)
			}
			jar.Shown.Note(object.Name(fmt.Sprintf("site/live%d/clip", i)), object.Version(100+i))
			for _, header := range jar.SetCookies() {
				cookie, _, _ := strings.Cut(header, ";")
				name, _, _ := strings.Cut(cookie, "=")
				cookies[name] = cookie
				if strings.Contains(header, "Max-Age=0") {
					delete(cookies, name)
				}
			}
		}
		if jar := send(); jar.Host() != since {
			t.Errorf("%s has the host name since %d, want %d", agent, jar.Host(), since)
		}
	}
}
