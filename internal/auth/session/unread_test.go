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

func burstBesideTheSitesOwnCookies(c *client, cookies int) {
	own := cookies * 6 / 13
	for i := range own {
		c.take(fmt.Sprint("own", i, "=1"))
	}
	firstBurst(c, cookies-own)
}

func keepOnlyTheLastAnswersCookies(c *client, _ int) {
	for i := range object.Version(3) {
		arrive := c.ask(object.Name(fmt.Sprint("b/", i)), lastKept-i)
		c.cookies = nil
		arrive()
	}
}

// heldBack says how a client is hindered on a name that it has never read.
func heldBack(c *client) error {
	bound := c.bound("other/name")
	if bound != 0 {
		return fmt.Errorf("it is held to %d for a name that it has never read", bound)
	}
	c.history = recovered(0)
	jar := c.jar()
	if jar.IsFull() || c.minVersion("other/name") != 0 {
		return errors.New("a box that is cut off, or has been recovered, would refuse it")
	}
	return nil
}

func TestAClientIsNotHeldBackOnNamesThatItHasNeverRead(t *testing.T) {
	for way, read := range map[string]func(c *client, cookies int){
		"a first burst nearly fills its jar":           firstBurst,
		"the site has cookies of its own":              burstBesideTheSitesOwnCookies,
		"it sends back only the last answer's cookies": keepOnlyTheLastAnswersCookies,
	} {
		for isBrowser, cookies := range map[bool]int{true: 130, false: 40} {
			t.Run(fmt.Sprint(way, ", of ", cookies), func(t *testing.T) {
				c := &client{isChromium: isBrowser, history: ledger{position: 1200}}
				read(c, cookies)
				err := heldBack(c)
				if err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// Such a jar may keep only 50. Its cookies are just those of a jar of 130 which has dropped one.
func TestKnownIssueAJarWithNoBrowsersNameIsNotRefusedAfterALargeFirstBurst(t *testing.T) {
	for way, read := range map[string]func(c *client, cookies int){
		"alone":                         firstBurst,
		"beside the site's own cookies": burstBesideTheSitesOwnCookies,
	} {
		t.Run(way, func(t *testing.T) {
			c := &client{history: ledger{position: 1200}}
			read(c, 130)
			jar := c.jar()
			symptom := heldBack(c)
			if symptom != nil && !jar.IsFull() {
				t.Fatalf("its jar is not taken for full, and yet %v", symptom)
			}
			knownbug.Expect(t, "cookie-hides-old-version", symptom)
		})
	}
}
