package session

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/object"
)

// earlierJars are the cookies that builds 1134512f and d7303520 left with three clients each. All had read a hundred names, most with many in flight.
func earlierJars(t *testing.T) map[string]*client {
	text, err := os.ReadFile("testdata/earlier-cookies.txt")
	if err != nil {
		t.Fatal(err)
	}
	jars := map[string]*client{}
	for line := range strings.Lines(string(text)) {
		kind, header, _ := strings.Cut(strings.TrimSpace(line), " ")
		for _, agent := range []string{browserAgent, ""} {
			c := &client{agent: agent, history: recovered(0), saw: map[object.Name]object.Version{}, position: newEpoch + 100}
			for cookie := range strings.SplitSeq(header, "; ") {
				c.take(cookie)
			}
			for i := range 100 {
				c.saw[object.Name(fmt.Sprint("b/", i%7, "/", i))] = newEpoch + object.Version(1+i)
			}
			jars[fmt.Sprintf("%s as %q", kind, agent)] = c
		}
	}
	return jars
}

func TestTheCookiesOfAnEarlierBuildAreHonouredAndThenSealedAway(t *testing.T) {
	for kind, c := range earlierJars(t) {
		for i := range 100 {
			c.mustRemember(t)
			c.ask("b/live", newEpoch+200+object.Version(i))()
		}
		if jar := c.jar(); strings.Contains(c.header(), network.wholeName+"-") || jar.Lost("b/") != (Lost{}) {
			t.Errorf("%s has the cookies %s", kind, c.header())
		}
	}
}

func TestTheCookiesOfAnEarlierBuildAreStillToldFromAnotherLedgers(t *testing.T) {
	for kind, c := range earlierJars(t) {
		c.history = rival{}
		for name, saw := range c.saw {
			if got := c.minVersion(name); got < saw {
				t.Fatalf("%s would be given version %d of %s", kind, got, name)
			}
		}
	}
}
