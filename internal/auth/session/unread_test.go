package session

import (
	"errors"
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// lastKept is just before what the recovery gives up.
const lastKept = 989

// firstBurst reads so many names at once.
func firstBurst(c *client, names int) {
	var flying []func()
	for i := range object.Version(names) {
		flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), lastKept-i))
	}
	for _, arrive := range flying {
		arrive()
	}
}

// Its cookies are just those of a jar of that size which has dropped one.
func TestKnownIssueAJarWithNoBrowsersNameIsNotRefusedAfterALargeFirstBurst(t *testing.T) {
	c := &client{history: ledger{position: 1200}}
	firstBurst(c, 130)
	var symptom error
	if jar := c.jar(); jar.IsFull() {
		symptom = errors.New("a box that is cut off would refuse it")
	}
	knownbug.Expect(t, "cookie-hides-old-version", symptom)
}

func TestAClientIsNotHeldBackOnNamesThatItHasNeverRead(t *testing.T) {
	for way, read := range map[string]func(c *client, room int){
		"a first burst nearly fills its jar": firstBurst,
		"the site has cookies of its own": func(c *client, room int) {
			own := room * 6 / 13
			for i := range own {
				c.take(fmt.Sprint("own", i, "=1"))
			}
			firstBurst(c, room-own)
		},
		"it sends back only the last answer's cookies": func(c *client, _ int) {
			for i := range object.Version(3) {
				arrive := c.ask(object.Name(fmt.Sprint("b/", i)), lastKept-i)
				c.cookies = nil
				arrive()
			}
		},
	} {
		// A jar with no browser's name may keep only 50, and a first burst leaves no sign of what it has dropped.
		for isBrowser, room := range map[bool]int{true: 130, false: 40} {
			t.Run(fmt.Sprint(way, ", of ", room), func(t *testing.T) {
				c := &client{isChromium: isBrowser, history: ledger{position: 1200}}
				read(c, room)
				if bound := c.bound("other/name"); bound != 0 {
					t.Errorf("it is held to %d for a name that it has never read", bound)
				}
				c.history = recovered(0)
				if jar := c.jar(); jar.IsFull() || c.minVersion("other/name") != 0 {
					t.Error("a box that is cut off, or has been recovered, would refuse it")
				}
			})
		}
	}
}
