package service_test

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func probing(t *testing.T) *network {
	n := newNetwork(t, time.Hour, "north-0", "south-0")
	n.publish("app/probe.wasm", servicetest.Probe(t))
	n.start("north-0", "app/probe.wasm")
	return n
}

func TestAServiceSeesTheRequestAsIfItHadTheHostToItself(t *testing.T) {
	n := probing(t)
	n.expect(n.get("south-0", "app/pr%6Fbe.wasm/%65nv?a=%20b"), 200, "REQUEST_URI=/%65nv?a=%20b\n")
	n.expect(n.get("south-0", "app/probe.wasm/env", "Authorization", "Bearer riders-own"), 200, "HTTP_AUTHORIZATION=Bearer riders-own")
	for _, ours := range []string{
		"bearer  TWABCDEFGHIJKLMNOP23_" + strings.Repeat("0f", 20),
		"AWS4-HMAC-SHA256 Credential=TWROOT/20270105/tidewater/s3/aws4_request, Signature=00",
	} {
		env := n.get("south-0", "app/probe.wasm/env", "Authorization", ours)
		n.expect(env, 200, "PATH_INFO")
		if strings.Contains(env.body, "AUTHORIZATION") {
			t.Errorf("the service saw %s", ours)
		}
	}

	for given, want := range map[string]string{"/raw/?a": "/-/run/app/probe.wasm/raw/?a", "/thanks.html": "/thanks.html"} {
		got := n.do("south-0", "POST", "/-/run/app/probe.wasm/raw", "Location: "+given+"\n\n").header.Get("Location")
		if got != want {
			t.Errorf("a redirect to %s became one to %s", given, got)
		}
	}
}

func TestAServiceSpeaksCGI(t *testing.T) {
	n := probing(t)
	env := n.get("south-0", "app/probe.wasm/env?a=%20b", "X-Line", "red", "Authorization", "Bearer hush "+access.Root(nil).Token, "Cookie", "tidewater-x=hush; mine=1")
	for _, want := range []string{"PATH_INFO=/env", "QUERY_STRING=a=%20b", "SCRIPT_NAME=/-/run/app/probe.wasm", "HTTP_X_LINE=red", "HTTP_COOKIE=mine=1"} {
		n.expect(env, 200, want)
	}
	if strings.Contains(env.body, "hush") {
		t.Errorf("the service saw a token or our cookie:\n%s", env.body)
	}

	raw := func(output string) answer { return n.do("south-0", "POST", "/-/run/app/probe.wasm/raw", output) }
	teapot := raw("Status: 418 Tea\r\nTidewater-Version: 99\r\nContent-Length: 1\r\nSet-Cookie: tidewater-x=0\r\n\r\nshort and stout")
	n.expect(teapot, 418, "short and stout")
	cookies := strings.Join(teapot.header["Set-Cookie"], "\n")
	if h := teapot.header; h.Get("Tidewater-Version") != "1" || h.Get("Content-Length") != "15" || cookies == "" || strings.Contains(cookies, "tidewater-x") {
		t.Errorf("the service overrode the box's headers: %v", h)
	}
	n.expect(raw("Location: /elsewhere\n\n"), 302, "")
	n.expect(raw("no headers at all"), 502, "not CGI")
	n.expect(raw("Status: 101\n\n"), 502, "Status")
	n.expect(n.get("south-0", "app/absent.wasm"), 404, "")
	n.expect(n.get("south-0", "app/probe"), 404, ".wasm")
	n.expect(n.do("south-0", "POST", "/-/run/app/probe.wasm", strings.Repeat("x", 9<<20)), 413, "")
}

// It has a network of its own, since a service that is called for long enough moves to its caller.
func TestALongAnswerComesWholeFromAnotherBox(t *testing.T) {
	n := probing(t)
	var want strings.Builder
	for i := range 150_000 {
		fmt.Fprintf(&want, "%09d\n", i)
	}
	long := n.get("south-0", "app/probe.wasm/bytes?1500000")
	here := n.get("north-0", "app/probe.wasm/bytes?1500000")
	if long.source() != "remote" {
		t.Errorf("a long answer came from %q", long.source())
	}
	for _, a := range []answer{long, here} {
		if a.body != want.String() {
			t.Errorf("a long answer from %q had status %d and %d bytes: %.200q", a.source(), a.status, len(a.body), a.body)
		}
	}
	for range 3 {
		n.expect(n.get("north-0", "app/probe.wasm/state"), 200, "call 1")
	}
}

func TestAServiceSeesItsBucketAndNothingElse(t *testing.T) {
	n := probing(t)
	large := strings.Repeat("0123456789abcde", 50_000)
	n.publish("app/maps/large", []byte(large))
	n.publish("app/maps/old/gone", []byte("x"))
	n.publish("app/maps/old/gone", nil)
	n.publish("app/maps/zones/a", []byte("a"))
	n.publish("app/maps/zones/b", []byte{})
	n.publish("vault/key", []byte("hush"))

	n.expect(n.get("north-0", "app/probe.wasm/cat?/objects/maps/large"), 200, large)
	n.expect(n.get("north-0", "app/probe.wasm/ls?/objects"), 200, "[d maps/ - probe.wasm] <nil>")
	n.expect(n.get("north-0", "app/probe.wasm/ls?/objects/maps"), 200, "[- large d zones/] <nil>")
	for _, path := range []string{"/etc/passwd", "/proc/self/environ", "/objects/../vault/key", "/objects/maps/../../vault/key", "../vault/key", "/objects/maps/old/gone"} {
		n.expect(n.get("north-0", "app/probe.wasm/cat?"+path), 200, "error: ")
	}
	n.expect(n.get("north-0", "app/probe.wasm/write?/objects/maps/large"), 200, "true true true true")
}

func TestWhatAServiceReadsNeverGoesBackwards(t *testing.T) {
	n := probing(t)
	n.publish("app/timetable", []byte("winter"))
	n.world.IsolateSites("south")
	n.freeze("south-0")
	n.start("south-0", "app/probe.wasm")
	n.publish("app/timetable", []byte("summer"))

	const read = "app/probe.wasm/cat?/objects/timetable"
	first := n.get("north-0", read)
	n.expect(first, 200, "summer")
	cookie, _, _ := strings.Cut(first.header.Get("Set-Cookie"), ";")
	n.expect(n.get("south-0", read, "Cookie", cookie), 503, "timetable")
	n.expect(n.get("south-0", "app/probe.wasm/ls?/objects", "Cookie", cookie), 503, "lists")
	n.expect(n.get("south-0", "app/probe.wasm", "Cookie", cookie), 200, "")
	if stranger := n.get("south-0", read); stranger.body != "winter" || stranger.header.Get("Tidewater-Stale") != "1" {
		t.Errorf("a new client got %+v, want the old timetable marked stale", stranger)
	}
}

func TestNorDoesItWhenARecoveryHasGivenAVersionUp(t *testing.T) {
	n := probing(t)
	n.publish("app/times/rail", []byte("winter"))
	n.publish("app/maps/rail", []byte("lines"))
	summer := n.publish("app/times/rail", []byte("summer"))
	const read = "app/probe.wasm/cat?/objects/times/rail"
	const list = "app/probe.wasm/ls?/objects/times"
	cookie, _, _ := strings.Cut(n.get("north-0", read).header.Get("Set-Cookie"), ";")

	n.giveUp(summer)
	n.expect(n.get("north-0", read, "Cookie", cookie), 503, "times/rail")
	n.expect(n.get("north-0", list, "Cookie", cookie), 503, "given up")
	n.expect(n.get("north-0", "app/probe.wasm/cat?/objects/maps/rail", "Cookie", cookie), 200, "lines")

	n.publish("app/times/rail", []byte("summer"))
	again := n.get("north-0", read, "Cookie", cookie)
	n.expect(again, 200, "summer")
	n.expect(n.get("north-0", list, "Cookie", cookie), 200, "[- rail]")
	cookie, _, _ = strings.Cut(again.header.Get("Set-Cookie"), ";")
	n.expect(n.get("north-0", "app/probe.wasm/ls?/objects/maps", "Cookie", cookie), 200, "[- rail]")
}

func TestAListingDoesNotLoseASubfolderToARecovery(t *testing.T) {
	n := probing(t)
	n.publish("app/times/rail", []byte("winter"))
	night := n.publish("app/times/bus/night/7", []byte("hourly"))
	const list = "app/probe.wasm/ls?/objects/times"
	cookie, _, _ := strings.Cut(n.get("north-0", list).header.Get("Set-Cookie"), ";")

	n.giveUp(night)
	n.expect(n.get("north-0", list, "Cookie", cookie), 503, "given up")

	n.publish("app/times/bus/day/7", []byte("often"))
	n.expect(n.get("north-0", list, "Cookie", cookie), 200, "bus")
}

func TestNorOneThatItsClientKnowsOnlyByANameBelowIt(t *testing.T) {
	n := probing(t)
	n.publish("app/times/rail", []byte("winter"))
	night := n.publish("app/times/bus/7", []byte("hourly"))
	cookie, _, _ := strings.Cut(n.get("north-0", "app/probe.wasm/cat?/objects/times/bus/7").header.Get("Set-Cookie"), ";")

	n.giveUp(night)
	n.expect(n.get("north-0", "app/probe.wasm/ls?/objects/times", "Cookie", cookie), 503, "given up")
}

func TestRunawaysAreStoppedAndTheirPublisherCanSeeWhy(t *testing.T) {
	n := probing(t)
	n.publish("app/recursion.wasm", []byte(servicetest.Recursion))
	n.publish("app/tables.wasm", []byte(servicetest.Tables))
	n.expect(n.get("south-0", "app/probe.wasm/flood"), 502, "limit of 8 MiB")
	n.expect(n.get("south-0", "app/probe.wasm/shout"), 502, "limit of 8 MiB")
	n.expect(n.get("south-0", "app/probe.wasm/hog"), 502, "")
	var tables answer
	n.eventually("it runs out of memory, and not of time as it may on a starved machine", func() bool {
		tables = n.get("south-0", "app/tables.wasm")
		return tables.status != 504
	})
	n.expect(tables, 502, "memory limit")
	var endless sync.WaitGroup
	for _, path := range []string{"probe.wasm/loop", "probe.wasm/sleep?60000", "recursion.wasm"} {
		endless.Go(func() { n.expect(n.get("south-0", "app/"+path), 504, "") })
	}
	endless.Wait()

	log := func(headers ...string) answer {
		return n.do("south-0", "GET", "/-/stderr/app/probe.wasm", "", headers...)
	}
	n.expect(log(), 401, "")
	n.eventually("the log has the panic", func() bool {
		if a := n.get("south-0", "app/probe.wasm/panic"); a.status != 502 || strings.Contains(a.body, "on fire") {
			t.Fatalf("a panic gave %+v", a)
		}
		return strings.Contains(log("Authorization", "Bearer "+access.Root([]byte(secret)).Token).body, "on fire")
	})
	n.expect(n.get("south-0", "app/probe.wasm/state"), 200, "call 1")
}

func TestAModuleThatIsNoCommandIsNoService(t *testing.T) {
	n := newNetwork(t, time.Hour, "north-0", "south-0")
	good := greeter(t, "Hello")
	for name, c := range map[string]struct {
		content []byte
		reason  string
	}{
		"app/empty.wasm":   {[]byte{}, "bytes"},
		"app/text.wasm":    {[]byte("not a service"), "magic number"},
		"app/short.wasm":   {good[:len(good)-9], "not a WASI"},
		"app/library.wasm": {bytes.Replace(good, []byte("_start"), []byte("_other"), 1), "_start"},
		"app/needy.wasm":   {bytes.Replace(good, []byte("fd_read"), []byte("fd_reed"), 1), "fd_reed"},
	} {
		n.publish(object.Name(name), c.content)
		for _, box := range []roster.Box{"north-0", "south-0"} {
			if a := n.get(box, name); a.status != 404 || !strings.Contains(a.body, c.reason) {
				t.Errorf("calling %s gave %+v, want a 404 that mentions %q", name, a, c.reason)
			}
		}
	}
}

func TestAClientThatHasSeenANewModuleFailIsNotGivenTheOldOne(t *testing.T) {
	n := newNetwork(t, time.Hour, "north-0", "south-0")
	n.publish("app/greeter.wasm", greeter(t, "Hello"))
	n.world.IsolateSites("south")
	n.start("south-0", "app/greeter.wasm")
	n.freeze("south-0")
	broken := fmt.Sprint(n.publish("app/greeter.wasm", []byte("not a service")))

	var failed answer
	n.eventually("the new version is tried", func() bool {
		failed = n.get("north-0", "app/greeter.wasm")
		return failed.status == 404
	})
	cookie, _, _ := strings.Cut(failed.header.Get("Set-Cookie"), ";")
	n.expect(n.get("south-0", "app/greeter.wasm", "Cookie", cookie), 503, "behind")
	if got := failed.header.Get("Tidewater-Version"); got != broken {
		t.Errorf("the refusal is of version %q, and not %s", got, broken)
	}
}

func TestAModuleThatARecoveryHasGivenUpIsNoLongerRun(t *testing.T) {
	n := newNetwork(t, time.Hour, "north-0")
	n.publish("app/greeter.wasm", greeter(t, "Hello"))
	lost := n.publish("app/greeter.wasm", greeter(t, "Howdy"))
	n.start("north-0", "app/greeter.wasm")

	n.giveUp(lost)
	n.start("north-0", "app/greeter.wasm")
	n.expect(n.get("north-0", "app/greeter.wasm"), 200, "Hello")
}

func TestNorIsOneWhoseNumberTheBoxsNewLedgerHasGivenToAnother(t *testing.T) {
	n := newNetwork(t, time.Hour, "north-0")
	number := n.publish("app/greeter.wasm", greeter(t, "Howdy"))
	n.start("north-0", "app/greeter.wasm")

	kept := greeter(t, "Hello")
	n.mu.Lock()
	n.records[number-1].Root[0]++
	n.bytes[number-1] = kept
	n.mu.Unlock()
	n.start("north-0", "app/greeter.wasm")
	n.expect(n.get("north-0", "app/greeter.wasm"), 200, "Hello")
}

func TestWhatIsListedCanBeOpenedAndToldApart(t *testing.T) {
	n := probing(t)
	for _, key := range []string{"empty/", "stops", "stops.txt", "stops/quay"} {
		n.publish(object.Name("app/data/"+key), []byte("x"))
	}
	n.expect(n.get("north-0", "app/probe.wasm/ls?/objects/data"), 200, "[d empty/ - stops - stops.txt] <nil>")
	n.expect(n.get("north-0", "app/probe.wasm/ls?/objects/data/empty"), 200, "[] <nil>")
	n.expect(n.get("north-0", "app/probe.wasm/same?/objects/data,/objects/data/empty"), 200, "false")
	n.expect(n.get("north-0", "app/probe.wasm/same?/objects/data/stops,/objects/data/stops"), 200, "true")
}

func TestAGuestCannotHandTheBoxAPathOfAnyLength(t *testing.T) {
	n := probing(t)
	n.expect(n.get("north-0", "app/probe.wasm/long?2000"), 200, "No such file")
	n.expect(n.get("north-0", "app/probe.wasm/long?1000000"), 200, "too long")
}

func TestABoxThatIsCutOffListsTheFoldersThatItHas(t *testing.T) {
	n := probing(t)
	n.publish("app/stops/quay", []byte("a"))
	n.cutOff("north-0")

	listed := n.get("north-0", "app/probe.wasm/ls?/objects/stops")
	n.expect(listed, 200, "[- quay] <nil>")
	if listed.header.Get("Tidewater-Stale") != "1" {
		t.Error("the listing was not marked stale")
	}
	n.expect(n.get("north-0", "app/probe.wasm/ls?/objects/lines"), 503, "can't tell")

	n.world.IsolateSites("south")
	n.start("south-0", "app/probe.wasm")
	n.publish("app/stops", []byte("an object hides the folder"))
	hidden := n.get("south-0", "app/probe.wasm/cat?/objects/stops")
	cookie, _, _ := strings.Cut(hidden.header.Get("Set-Cookie"), ";")
	n.expect(n.get("north-0", "app/probe.wasm/cat?/objects/stops", "Cookie", cookie), 503, "")
}

func TestABoxThatIsCutOffSaysThatADeletedFileIsMissingUnlessItsClientHasSeenAFolderThere(t *testing.T) {
	n := probing(t)
	n.publish("app/notice", []byte("withdrawn"))
	n.publish("app/notice", nil)
	n.cutOff("north-0")
	n.world.IsolateSites("south")
	n.start("south-0", "app/probe.wasm")
	cookieFrom := func(path string) string {
		cookie, _, _ := strings.Cut(n.get("south-0", "app/probe.wasm/"+path).header.Get("Set-Cookie"), ";")
		return cookie
	}

	n.expect(n.get("north-0", "app/probe.wasm/cat?/objects/notice", "Cookie", cookieFrom("cat?/objects/notice")), 200, "No such file")

	n.publish("app/notice/today", []byte("now a folder"))
	n.expect(n.get("north-0", "app/probe.wasm/cat?/objects/notice", "Cookie", cookieFrom("ls?/objects/notice")), 503, "")
	n.expect(n.get("north-0", "app/probe.wasm/ls?/objects/notice", "Cookie", cookieFrom("cat?/objects/notice/today")), 503, "")
}

// beyondACut has a deleted file become a folder, of which north-0 has not heard.
func beyondACut(t *testing.T) (n *network, below object.Version) {
	n = probing(t)
	n.publish("app/notice", []byte("withdrawn"))
	n.publish("app/notice", nil)
	n.cutOff("north-0")
	n.world.IsolateSites("south")
	n.start("south-0", "app/probe.wasm")
	n.publish("app/notice/may/first", []byte("two folders down"))
	return n, n.publish("app/notice/today", []byte("one folder down"))
}

func TestABoxThatIsCutOffSaysThatADeletedFileIsMissingToAClientThatIsAheadOnAnotherName(t *testing.T) {
	n, _ := beyondACut(t)
	n.publish("app/fares", []byte("new"))
	cookie, _, _ := strings.Cut(n.get("south-0", "app/probe.wasm/cat?/objects/fares").header.Get("Set-Cookie"), ";")
	a := n.get("north-0", "app/probe.wasm/cat?/objects/notice", "Cookie", cookie)
	var symptom error
	if a.status == 503 && strings.Contains(a.body, "lists a folder") {
		symptom = fmt.Errorf("got %s", a.body)
	} else {
		n.expect(a, 200, "No such file")
	}
	knownbug.Expect(t, "service-refuses-a-deleted-file", symptom)
}

func TestABoxThatIsCutOffNeverSaysThatAFolderIsMissingBelowWhichAServiceHasRead(t *testing.T) {
	n, _ := beyondACut(t)
	for _, below := range []string{"cat?/objects/notice/today", "cat?/objects/notice/may/first", "ls?/objects/notice/may"} {
		cookie, _, _ := strings.Cut(n.get("south-0", "app/probe.wasm/"+below).header.Get("Set-Cookie"), ";")
		if a := n.get("north-0", "app/probe.wasm/cat?/objects/notice", "Cookie", cookie); a.status != 503 {
			t.Errorf("after %s, got %d %s", below, a.status, a.body)
		}
	}
}

func TestABoxThatIsCutOffNeverSaysThatAFolderIsMissingBelowWhichAPlainReadWas(t *testing.T) {
	n, below := beyondACut(t)
	cookie, _, _ := strings.Cut(n.get("south-0", "app/probe.wasm").header.Get("Set-Cookie"), ";")
	jar := n.boxes["south-0"].Network.ParseCookies(cookie)
	jar.Shown.Note("app/notice/today", below) // as a GET of it does
	cookie, _, _ = strings.Cut(jar.SetCookies()[0], ";")
	if a := n.get("north-0", "app/probe.wasm/cat?/objects/notice", "Cookie", cookie); a.status != 503 {
		t.Errorf("got %d %s", a.status, a.body)
	}
}

func TestEveryLineOfAServicesCacheControlIsSent(t *testing.T) {
	a := probing(t).do("north-0", "POST", "/-/run/app/probe.wasm/raw", "Cache-Control: max-age=60\nCache-Control: private\n\n")
	if got := strings.Join(a.header.Values("Cache-Control"), ", "); got != "max-age=60, private" {
		t.Errorf("got %q", got)
	}
}

func TestEmptyLinesOfCacheControlSayNothing(t *testing.T) {
	a := probing(t).do("north-0", "POST", "/-/run/app/probe.wasm/raw", "Cache-Control:\nCache-Control: ,\nCache-Control:\n\n")
	if got := a.header.Get("Cache-Control"); got != "no-cache" {
		t.Errorf("got %q", got)
	}
}

func TestAHeadHasTheLengthThatItsServiceGives(t *testing.T) {
	n := probing(t)
	for output, want := range map[string]string{
		"Content-Length: 500\n\n":                  "500",
		"Content-Length: 500\n\nfive.":             "5",
		"X-Fare: 2\n\n":                            "",
		"Content-Length: -1\n\n":                   "",
		"Content-Length: 1\nContent-Length: 2\n\n": "",
	} {
		got := n.do("south-0", "HEAD", "/-/run/app/probe.wasm/raw", output).header.Get("Content-Length")
		if got != want {
			t.Errorf("for %q the length is %q, want %q", output, got, want)
		}
	}
}

// A putBack is a ledger that parted from the network's at a position, and has got further.
type putBack struct {
	view
	partedAt object.Version
}

func (p putBack) Position() object.Version { return p.partedAt + 100 }

func (p putBack) HistoryID(position object.Version) (object.Version, uint64) {
	if position >= p.partedAt {
		return p.partedAt, 2
	}
	return p.view.HistoryID(position)
}

func TestWhatAServiceReadAtAHostThatIsAheadIsMarkedAsOfTheHostsLedger(t *testing.T) {
	n := newNetwork(t, time.Hour, "north-0", "south-0")
	n.publish(hello, servicetest.Probe(t))
	n.start("north-0", hello)
	n.freeze("south-0")
	fares := n.publish("app/fares", []byte("new"))
	a := n.get("south-0", hello+"/cat?/objects/fares")
	n.expect(a, 200, "new")
	cookie, _, _ := strings.Cut(a.header.Get("Set-Cookie"), ";")

	own := n.boxes["north-0"].Network
	if jar := own.ParseCookies(cookie); jar.Lost("app/").MayHideEntries() {
		t.Error("the client has lost something in its own ledger")
	}
	rival := own
	rival.History = putBack{view: view{n, "north-0"}, partedAt: fares}
	if jar := rival.ParseCookies(cookie); new(session.Parse(jar.Lost("app/").Names)).Position("app/fares") != fares {
		t.Error("another ledger takes that version for its own")
	}
}
