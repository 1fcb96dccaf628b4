package session

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/object"
)

// A kind is a kind of jar, with the most requests that it has in flight, and the most bytes of cookies that it may send and keep.
type kind struct {
	client
	atOnce, sentBytes, keptBytes int
}

const (
	// nginxRequestBytes and nginxAnswerBytes are what a stock nginx takes of a header's line, and leaves for cookies in an answer's head.
	nginxRequestBytes = 8192 - len("Cookie: \r\n")
	nginxAnswerBytes  = 4096 - 500
	// boxRequestBytes is what a box takes.
	boxRequestBytes = 32 << 10
)

var errTooLong = errors.New("its cookies are too long")

func kinds() map[string]kind {
	return map[string]kind{
		"Chromium":        {client: client{isChromium: true}, atOnce: 400, sentBytes: nginxRequestBytes, keptBytes: nginxRequestBytes},
		"curl":            {client: client{isCurl: true}, atOnce: 300, sentBytes: nginxRequestBytes, keptBytes: boxRequestBytes},
		"curl, in a loop": {client: client{isCurl: true}, atOnce: 1, sentBytes: 5 << 10, keptBytes: 5 << 10},
		"keeps 50":        {client: client{room: 50}, atOnce: 400, sentBytes: nginxRequestBytes, keptBytes: nginxRequestBytes},
		"keeps 100":       {client: client{room: 100}, atOnce: 400, sentBytes: nginxRequestBytes, keptBytes: nginxRequestBytes},
		"no limit":        {client: client{}, atOnce: 400, sentBytes: boxRequestBytes, keptBytes: boxRequestBytes},
	}
}

// A trial is one random history: loads of many widths, whose answers come in any order, very late, or never.
type trial struct {
	kind
	random       *rand.Rand
	names        int
	newest       map[object.Name]object.Version
	flying, late []func()
	fault        error
}

func newTrial(k kind, seed uint64) *trial {
	r := &trial{kind: k, random: rand.New(rand.NewPCG(seed, 1)), names: []int{30, 300, 5000}[seed%3], newest: map[object.Name]object.Version{}}
	r.position = 1 << (10 + r.random.IntN(32))
	r.history = ledger{position: math.MaxInt64, elections: []object.Version{r.position / 3, r.position / 2, r.position - 9, r.position + 30}}
	return r
}

func try(k kind, seed uint64) *trial {
	r := newTrial(k, seed)
	if r.isCurl && r.atOnce > 1 && seed%4 == 1 {
		r.take("the-sites-own-cookie-with-a-long-name=" + strings.Repeat("x", 5000))
	}
	widths := [][]int{{1, 3, 6, 20}, {1, 6, 40, 100, 200, 400}}[seed%2]
	for range 4 {
		atOnce := min(r.atOnce, widths[r.random.IntN(len(widths))])
		r.load(atOnce, max(atOnce, 60)+r.random.IntN(60))
	}
	for len(r.late) > 0 {
		r.land(&r.late)
	}
	return r
}

func (r *trial) load(atOnce, reads int) {
	for range reads {
		for len(r.flying) >= atOnce {
			r.land(&r.flying)
		}
		if r.atOnce == 1 {
			r.endRun()
		}
		if len(r.late) > 0 && r.random.IntN(60) == 0 {
			r.land(&r.late)
		}
		arrive := r.call(r.choose())
		if r.atOnce > 1 && r.random.IntN(40) == 0 {
			r.late = append(r.late, arrive)
		} else {
			r.flying = append(r.flying, arrive)
		}
	}
	for len(r.flying) > 0 {
		r.land(&r.flying)
	}
	r.endRun()
	r.wait(r.random.IntN(2) * requestsInASecond)
	r.check()
}

// choose gives what an answer shows: mostly one name, now and then many, or the host name. A quarter have just been published.
func (r *trial) choose() map[object.Name]object.Version {
	shown := map[object.Name]object.Version{}
	count := 1
	if r.random.IntN(50) == 0 {
		count = []int{3, 10, 400}[r.random.IntN(3)]
	}
	for range count {
		i := r.random.IntN(r.names)
		name := object.Name(fmt.Sprint("b/", i%40, "/", i))
		if r.random.IntN(100) == 0 {
			name = ""
		}
		r.newest[name] = cmp.Or(r.newest[name], 1+object.Version(r.random.Uint64N(uint64(r.position))))
		if r.random.IntN(4) == 0 {
			r.position++
			r.newest[name] = r.position
		}
		shown[name] = r.newest[name]
	}
	return shown
}

func (r *trial) land(from *[]func()) {
	i := r.random.IntN(len(*from))
	arrive := (*from)[i]
	*from = slices.Delete(*from, i, i+1)
	if r.random.IntN(50) != 0 {
		arrive()
	}
	if r.random.IntN(8) == 0 || len(r.flying) == 0 {
		r.check()
	}
}

func (r *trial) check() {
	kept := 0
	for _, k := range r.cookies {
		kept += len(k.name) + len("=; ") + len(k.value)
	}
	if name, found := r.forgotten(); found {
		r.fault = cmp.Or(r.fault, fmt.Errorf("it has forgotten %q", name))
	}
	if sent := len(r.header()); sent > r.sentBytes || kept > r.keptBytes || r.longestAnswer > nginxAnswerBytes {
		r.fault = cmp.Or(r.fault, fmt.Errorf("%w: it keeps %d bytes, sends %d, and was sent %d", errTooLong, kept, sent, r.longestAnswer))
	}
}

func TestNoKindOfJarForgetsAnythingOrOutgrowsItsBytes(t *testing.T) {
	seeds := uint64(60)
	if os.Getenv("TIDEWATER_LONG") != "" {
		seeds = 2000
	}
	for name := range kinds() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dropped := 0
			confirmed := 0
			for seed := range seeds {
				r := try(kinds()[name], seed)
				if r.fault != nil {
					t.Fatalf("seed %d: %v", seed, r.fault)
				}
				dropped += min(r.dropped, 1)
				confirmed += min(r.confirmed, 1)
			}
			t.Logf("of %d histories, %d dropped cookies and %d were confirmed", seeds, dropped, confirmed)
			if k := kinds()[name]; (k.isChromium || k.room != 0) && dropped == 0 {
				t.Error("no history had an eviction")
			}
		})
	}
}

func TestAJarStaysBoundedHoweverLongItKeepsManyRequestsInFlight(t *testing.T) {
	for _, name := range []string{"Chromium", "no limit"} {
		for _, atOnce := range []int{40, 100, 400} {
			r := newTrial(kinds()[name], 2)
			r.load(atOnce, 3000)
			if r.fault != nil {
				t.Errorf("%s, with %d at once: %v", name, atOnce, r.fault)
			}
		}
	}
}

// rereading is a tamper that changes a jar's cookies before it makes sense of them.
func rereading(change func(*Jar)) func(*client, *Jar) {
	return func(_ *client, j *Jar) {
		change(j)
		j.gather()
	}
}

func TestTheRandomHistoriesFailWithoutAnyOneRule(t *testing.T) {
	const mostSeeds = 200
	for rule, c := range map[string]struct {
		kind string
		// isForBytes is set if the rule keeps the cookies small. Without any other, something must be forgotten.
		isForBytes bool
		tamper     func(*client, *Jar)
		heeds      func([]string) []string
	}{
		"there is a whole": {kind: "no limit", tamper: rereading(func(j *Jar) { j.whole = "0-" })},
		"news gets a note": {kind: "no limit", heeds: func(headers []string) []string {
			return slices.DeleteFunc(headers, func(h string) bool { return strings.HasSuffix(h, "Low") && !strings.Contains(h, sealSign) })
		}},
		"cells cover no news": {kind: "no limit", tamper: func(c *client, j *Jar) {
			for i := range 300 {
				name := object.Name(fmt.Sprint("b/", i%40, "/", i))
				j.Seen.Note(name, j.Seen.Position(name))
			}
		}},
		"an unlisted seal holds every name": {kind: "no limit", tamper: rereading(func(j *Jar) {
			for _, n := range j.notes {
				if n.isSeal() && n.key != confirmedKey {
					j.sealed += n.key
				}
			}
		})},
		"old notes are ended": {kind: "curl, in a loop", isForBytes: true, heeds: func(headers []string) []string {
			return slices.DeleteFunc(headers, func(h string) bool { return !strings.Contains(h, "HttpOnly") })
		}},
		"a small jar is full sooner":     {kind: "keeps 50", tamper: func(_ *client, j *Jar) { j.network.userAgent = browserAgent }},
		"a full browser is confirmed":    {kind: "Chromium", tamper: func(_ *client, j *Jar) { j.cookies = 0 }},
		"a curl is, at 150 cookies":      {kind: "curl", tamper: func(_ *client, j *Jar) { j.cookies = 0 }},
		"a curl is, without its whole":   {kind: "curl", tamper: func(_ *client, j *Jar) { j.whole = cmp.Or(j.whole, "0-") }},
		"a curl is, at 8 KB":             {kind: "curl", tamper: func(_ *client, j *Jar) { j.bytes = 0 }},
		"the canary finds curl out":      {kind: "curl, in a loop", isForBytes: true, tamper: func(_ *client, j *Jar) { j.canary = "" }},
		"curl's emptied notes are ended": {kind: "curl, in a loop", isForBytes: true, tamper: func(_ *client, j *Jar) { j.emptied = "" }},
	} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(mostSeeds) {
				k := kinds()[c.kind]
				k.tamper = c.tamper
				k.heeds = c.heeds
				if fault := try(k, seed).fault; fault != nil && errors.Is(fault, errTooLong) == c.isForBytes {
					t.Logf("seed %d: %v", seed, fault)
					return
				}
			}
			t.Error("no history needed it")
		})
	}
}

// Random histories seldom need this rule, since some other seal is nearly always as high as the note that was dropped.
func TestALateAnswerHidesADroppedNoteUnlessItEndsOnlyTheOldestOrEndedNotesCount(t *testing.T) {
	const lateAfter = 64
	for way := range 4 {
		endsNewest := way%2 == 1
		countsEnded := way/2 == 1
		c := &client{isChromium: true}
		var flying []func()
		for i := range 182 {
			flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), object.Version(1000-i)))
		}
		c.tamper = func(_ *client, j *Jar) {
			if !countsEnded {
				j.writtenAt = 0
			}
			if endsNewest && len(j.notes) == lateAfter+1 {
				slices.Reverse(j.notes)
			}
		}
		var late func()
		for i, arrive := range flying[:181] {
			arrive()
			if i == lateAfter {
				late = c.ask("b/late", 1)
			}
		}
		late()
		flying[181]()
		if _, found := c.forgotten(); found != (endsNewest && !countsEnded) {
			t.Errorf("ends the newest: %v, ended notes count: %v, and something is forgotten: %v", endsNewest, countsEnded, found)
		}
	}
}
