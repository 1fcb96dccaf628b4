package session

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestAJarOfAnySizeFromFiftyForgetsNothingAfterABurst(t *testing.T) {
	for room := 50; room <= 180; room++ {
		c := &client{room: room}
		c.burst(room+30, 100)
		c.mustRemember(t)
	}
}

func TestASmallJarWithAFewRequestsInFlightNeverNeedsTheLeader(t *testing.T) {
	for _, atOnce := range []int{1, 6, 16} {
		c := &client{room: 50}
		c.stream(600, atOnce, nil)
		if c.confirmed != 0 || c.bound("menus/today") != 0 {
			t.Errorf("with %d at once it was confirmed %d times, and is held to %d for a name that it has never read", atOnce, c.confirmed, c.bound("menus/today"))
		}
	}
}

// stream reads new names of one folder, with so many always in flight.
func (c *client) stream(names, atOnce int, each func(i int)) {
	var flying []func()
	for i := range names {
		flying = append(flying, c.askAmidOthers(object.Name(fmt.Sprint("b/", i)), object.Version(1000+i)))
		if len(flying) == atOnce {
			flying[0]()
			flying = flying[1:]
		}
		if each != nil {
			each(i)
		}
	}
}

func TestKnownIssueACurlWithFiftyRequestsAlwaysInFlightForgetsNothingAndIsNotRefused(t *testing.T) {
	var symptom error
	for polls := 0; polls < 100; polls += 20 {
		c := &client{isCurl: true}
		for i := range polls {
			c.ask(object.Name(fmt.Sprint("live/", i%3)), object.Version(1+i))()
		}
		c.stream(600, 50, func(i int) {
			c.history = ledger{position: object.Version(10_000 + i)} // which other publishers keep moving
			if i%25 == 0 {
				c.mustRemember(t)
			}
		})
		if c.confirmed != 0 {
			symptom = fmt.Errorf("after %d polls, a box that is cut off would have refused it %d times", polls, c.confirmed)
		}
	}
	knownbug.Expect(t, "cookie-hides-old-version", symptom)
}

func TestACurlWithAFewRequestsAlwaysInFlightIsHeldOnlyToWhatItHasSeen(t *testing.T) {
	for _, atOnce := range []int{6, 24} {
		c := &client{isCurl: true}
		c.stream(400, atOnce, nil)
		c.mustRemember(t)
		if bound := c.bound("menus/today"); bound != 0 {
			t.Errorf("with %d at once it is held to %d for a name that it has never read", atOnce, bound)
		}
	}
}

func TestKnownIssueAFullCookieDoesNotRuleOutTheVersionThatItsClientLastSaw(t *testing.T) {
	const (
		saw        = 1000
		replacedAt = 1001
	)
	var v Versions
	v.Note("b/menu", saw)
	for i := range 1000 {
		v.Note(object.Name(fmt.Sprint("b/", i)), object.Version(replacedAt+1+i))
	}
	var symptom error
	if position := v.Position("b/menu"); position >= replacedAt {
		symptom = fmt.Errorf("the cookie asks for position %d, which a cut may hide", position)
	}
	knownbug.Expect(t, "cookie-hides-old-version", symptom)
}

// The recovery gives up everything from 1000.
func TestAJarThatHasDroppedTheNoteOfAGivenUpVersionIsNotGivenAnOlderOne(t *testing.T) {
	for way, others := range map[string]object.Version{"among others that were given up": 1001, "among others that were kept": 1} {
		for _, c := range []*client{{isChromium: true}, {room: 50}} {
			c.history = ledger{position: 1500}
			first := c.ask("app/lost", 1400)
			c.burstAfter(first, 240, others)
			c.history = recovered(0)
			c.position = newEpoch
			for range 20 {
				if got := c.minVersion("app/lost"); got < 1400 {
					t.Fatalf("%s, it would be given version %d", way, got)
				}
				c.ask("app/new", newEpoch+1)()
			}
		}
	}
}

func TestAFullJarIsRefusedNothingForARecoveryThatItCannotHaveLostBy(t *testing.T) {
	for when, history := range map[string]History{"before all that was given up": ledger{position: 900}, "after the recovery": recovered(0)} {
		c := &client{isChromium: true, history: history}
		c.burst(240, 1)
		c.history = recovered(0)
		if got := c.minVersion("b/0"); got != 0 {
			t.Errorf("filled %s, it is held to version %d", when, got)
		}
	}
}

func TestABurstDoesNotPushOutTheCookieOfWhatWasLost(t *testing.T) {
	c := &client{room: 50}
	c.ask("app/lost", 1500)()
	c.history = recovered(0)
	c.roam()
	c.burst(80, 1)
	if lost, kept := c.minVersion("app/lost"), c.minVersion("app/kept"); lost != 1500 || kept != 0 {
		t.Errorf("it is held to version %d of what was lost, and to %d of what was kept", lost, kept)
	}
}

func TestLateAnswersDoNotMakeAJarWithRoomLookFull(t *testing.T) {
	for name, room := range map[string]int{"no limit": 37, "Chromium": 100} {
		for seed := range uint64(6) {
			k := kinds()[name]
			k.tamper = func(_ *client, j *Jar) {
				if j.cookies <= room && j.IsFull() {
					t.Fatalf("%s, with seed %d, is full at %d cookies", name, seed, j.cookies)
				}
			}
			newTrial(k, seed).load(room/3, 600)
		}
	}
}
