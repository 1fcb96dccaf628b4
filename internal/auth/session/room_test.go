package session

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestCookiesLeaveRoomForAnAnswersOtherHeadersAndStillSettle(t *testing.T) {
	for otherBytes := 500; otherBytes <= 2500; otherBytes += 250 {
		c := &client{isChromium: true, history: ledger{position: 2e6}, otherBytes: otherBytes}
		c.burst(120, 1e6)
		for range 20 {
			c.ask("b/about", 1)()
			c.mustRemember(t)
		}
		if otherBytes+c.longestAnswer > 4096-100 || len(c.cookies) > keptNotes+groupNotes {
			t.Errorf("beside %d bytes it was sent %d, and has %d cookies left", otherBytes, c.longestAnswer, len(c.cookies))
		}
	}
}

func TestAnAnswerThatIsGivenCookiesTwiceHasEachOnceAndForgetsNothing(t *testing.T) {
	const sitesOwn = "basket=7; Path=/"
	for kind, c := range everyKindOfJar() {
		c.burst(40, 100)
		first := c.jar()
		first.Shown.Note("b/first", 200)
		second := c.jar()
		second.Shown.Note("b/second", 300)
		headers := second.Amend(append(first.SetCookies(), sitesOwn), usualOtherBytes)
		names := map[string]int{}
		for _, header := range headers {
			name, _, _ := strings.Cut(header, "=")
			names[name]++
			if names[name] > 1 && name != network.wholeName {
				t.Errorf("%s is sent %s twice", kind, name)
			}
		}
		if names["basket"] != 1 || usualOtherBytes+lengthOf(headers) > proxyHeadBytes {
			t.Errorf("%s is sent %q", kind, headers)
		}
		for _, header := range slices.DeleteFunc(headers, func(h string) bool { return h == sitesOwn }) {
			c.take(header)
		}
		if jar := c.jar(); new(Parse(jar.whole)).Position("b/first") != 200 || c.bound("b/second") != 300 {
			t.Errorf("%s is left with %s", kind, c.header())
		}
	}
}

func TestAJarWithNoLimitStaysWithinAProxysEightKilobytesWithAHundredInFlight(t *testing.T) {
	c := new(client)
	var flying []func()
	for i := range 2000 {
		flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), object.Version(1e6+i)))
		if i == 0 || len(flying) == 100 {
			flying[0]()
			flying = flying[1:]
		}
		if sent := len(c.header()); sent > nginxRequestBytes {
			t.Fatalf("request %d has %d bytes of cookies", i, sent)
		}
	}
}
