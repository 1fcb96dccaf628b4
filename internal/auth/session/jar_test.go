package session

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestSimpleJarsThatSendOneRequestAtATimeForgetNothingAndStaySmall(t *testing.T) {
	first := func(headers []string) []string { return headers[:1] }
	last := func(headers []string) []string { return headers[len(headers)-1:] }
	withValues := func(headers []string) []string {
		return slices.DeleteFunc(headers, func(header string) bool { return strings.Contains(header, "=;") })
	}
	for name, c := range map[string]client{
		"skips empty values too":   {keepsEnded: true, heeds: withValues},
		"heeds the first":          {heeds: first},
		"heeds the last":           {heeds: last},
		"keeps the latest":         {keepsOne: true},
		"keeps cookies that ended": {keepsEnded: true},
		"is a browser":             {isChromium: true},
	} {
		for seed := range uint64(6) {
			if r := try(kind{client: c, atOnce: 1, sentBytes: 2250, keptBytes: 2250}, seed); r.fault != nil {
				t.Errorf("one that %s, with seed %d: %v", name, seed, r.fault)
			}
		}
	}
}

func TestKnownIssueAJarThatSendsOneRequestAtATimeStaysWithin2000Bytes(t *testing.T) {
	fault := try(kind{client: client{keepsEnded: true}, atOnce: 1, sentBytes: 2000, keptBytes: 2000}, 1).fault
	if fault != nil && !strings.Contains(fault.Error(), "its cookies are too long") {
		t.Fatal(fault)
	}
	knownbug.Expect(t, "settled-jar-passes-2000-bytes", fault)
}

func TestABrowserIsNeverTakenForCurl(t *testing.T) {
	for seed := range uint64(12) {
		if jar := try(kinds()["Chromium"], seed).jar(); jar.canary == bringsBack {
			t.Errorf("it is, with seed %d", seed)
		}
	}
}

func TestAfterABurstAJarSettlesAndIsSentNothingMore(t *testing.T) {
	for name, k := range kinds() {
		k.burst(800, 1e6)
		if sent := len(k.header()); sent > boxRequestBytes || k.isChromium && sent > nginxRequestBytes {
			t.Errorf("%s sends %d bytes after a burst", name, sent)
		}
		for range 60 {
			k.ask("b/old", 1)()
			k.wait(requestsInASecond)
		}
		k.mustRemember(t)
		sets := k.sets
		k.ask("b/old", 1)()
		if len(k.cookies) > keptNotes+groupNotes || k.sets != sets {
			t.Errorf("%s has %d cookies, and is sent %d more", name, len(k.cookies), k.sets-sets)
		}
	}
}

func TestAFullJarIsNotShrunkUnlessItIsConfirmed(t *testing.T) {
	c := &client{isChromium: true}
	c.burst(400, 1e6)
	jar := c.jar()
	jar.Shown.Note("b/new", 2e6)
	for _, header := range jar.SetCookies() {
		c.take(header)
	}
	if jar := c.jar(); !jar.IsFull() {
		t.Error("nothing shows that it has dropped notes")
	}
}

func TestSealingCostsACutOffBoxNothing(t *testing.T) {
	for _, atOnce := range []int{1, 6, 60} {
		c := &client{isChromium: true}
		for i := range 500 {
			c.ask(object.Name(fmt.Sprint("menus/", i%50, "/", i)), object.Version(1e9-i))()
		}
		var flying []func()
		for i := range 60 {
			flying = append(flying, c.ask(object.Name(fmt.Sprint("news/", i, "/story")), object.Version(1e9+1+i)))
			if len(flying) == atOnce {
				slices.Reverse(flying)
				for _, arrive := range flying {
					arrive()
				}
				flying = nil
			}
		}
		for i := range 500 {
			name := object.Name(fmt.Sprint("menus/", i%50, "/", i))
			if c.bound(name) > 1e9 {
				t.Fatalf("with %d at once, a box that lacks only the news would refuse %s", atOnce, name)
			}
			c.ask(name, 1)()
		}
	}
}

func TestACurlInALoopIsHeldOnlyToWhatItHasSeen(t *testing.T) {
	c := &client{isCurl: true}
	for i := range 3000 {
		c.ask(object.Name(fmt.Sprint("live/", i%40)), object.Version(1+i))()
	}
	c.mustRemember(t)
	if bound := c.bound("menus/today"); bound != 0 || c.confirmed != 0 {
		t.Errorf("it is held to %d for a name that it has never read, and was confirmed %d times", bound, c.confirmed)
	}
}

func TestAnAnswerThatShowsManyNamesHoldsBackNoOthers(t *testing.T) {
	c := new(client)
	shown := map[object.Name]object.Version{}
	for i := range object.Version(30) {
		shown[object.Name(fmt.Sprint("b/", i))] = 100 + i
	}
	c.call(shown)()
	c.ask("b/next", 200)()
	c.mustRemember(t)
	if len(c.cookies) > 3 || c.bound("b/other") != 0 {
		t.Errorf("its cookies are %s", c.header())
	}
}

func TestNotesWhoseNamesWouldDifferOnlyInCaseAreBothKeptByCurl(t *testing.T) {
	c := &client{isCurl: true}
	lower := object.Version(digit('A'))
	higher := object.Version(digit('a'))
	late := c.askAmidOthers("b/live", lower)
	c.askAmidOthers("b/live", higher)()
	late()
	c.mustRemember(t)
}

func TestAHostNamesPositionIsNeitherRaisedNorLostByABusyFolder(t *testing.T) {
	const since = 7
	for kind, c := range everyKindOfJar() {
		c.call(map[object.Name]object.Version{"": since})()
		for i := range 600 {
			c.ask(object.Name(fmt.Sprint("site/live/", i)), object.Version(100+i))()
		}
		if jar := c.jar(); jar.Host() != since {
			t.Errorf("%s has the host name since %d, want %d", kind, jar.Host(), since)
		}
	}
}

func TestOurCookiesAreToldFromASitesOwn(t *testing.T) {
	c := new(client)
	c.burst(40, 1)
	c.ask("b/next", 50)()
	for _, k := range c.cookies {
		if !IsOurs(" " + k.name + "=" + k.value) {
			t.Errorf("%s is not taken for ours", k.name)
		}
	}
	for _, theirs := range []string{"twitter_session_id=1", "tw=1", "tw2025_session=1", "tw2025_session=0123456789abcd", "session=tidewater-", ""} {
		if IsOurs(theirs) {
			t.Errorf("%s is taken for ours", theirs)
		}
	}
}

func FuzzAnyCookies(f *testing.F) {
	f.Add("0-****5~abc7!abc2", "0-+bcd5.0-abcd4", "000abcd5=00000000000000")
	f.Add("A-"+strings.Repeat("****zzzzzzzzzzz", 59), "0-"+strings.Repeat("~abcz", 179), "000+abcdefzzzzzzzzzzz=zzzzzzzzzzzzzz")
	f.Add("emptied", "0-abcd5..abcdef.!", "\r\n=emptied")
	f.Fuzz(func(t *testing.T, part, whole, note string) {
		for _, n := range []Network{network, {History: ledger{position: 50}}, {History: rival{}}} {
			n.wholeName = network.wholeName
			n.notePrefix = network.notePrefix
			jar := n.ParseCookies(n.wholeName+"-1="+part, n.wholeName+"="+whole, strings.Repeat(n.notePrefix+note+";", 2*groupNotes))
			jar.Bound(&api.Query{Name: "b/k"})
			jar.Shown.Note("b/k", 40)
			jar.Recheck()
			for _, header := range jar.SetCookies() {
				if name, _, _ := strings.Cut(header, "="); strings.ContainsAny(name, " \r\n;") {
					t.Errorf("it sets %q", header)
				}
			}
		}
	})
}
