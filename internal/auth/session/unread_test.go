package session

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestABrowserIsNotHeldBackOnNamesThatItHasNeverRead(t *testing.T) {
	const newest = 989 // just before what the recovery gives up
	burst := func(c *client, names object.Version) {
		var flying []func()
		for i := range names {
			flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), newest-i))
		}
		for _, arrive := range flying {
			arrive()
		}
	}
	for way, read := range map[string]func(*client){
		"a first burst nearly fills its jar": func(c *client) { burst(c, 130) },
		"the site has cookies of its own": func(c *client) {
			for i := range 60 {
				c.take(fmt.Sprint("own", i, "=1"))
			}
			burst(c, 70)
		},
		"it sends back only the last answer's cookies": func(c *client) {
			for i := range object.Version(3) {
				arrive := c.ask(object.Name(fmt.Sprint("b/", i)), newest-i)
				c.cookies = nil
				arrive()
			}
		},
	} {
		t.Run(way, func(t *testing.T) {
			c := &client{isChromium: true, history: ledger{position: 1200}}
			read(c)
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
