package doors

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 3, "how many seeds to play")
)

const rounds = 4

// neverRefused are the doors at which a box that is behind, and reaches a trusted box, gives all that exists.
var neverRefused = []string{"plain", "numbered", "signed path", "S3"}

func TestEachAnswerOfABoxThatLagsIsWhatOnePositionGives(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				s := &story{network: startNetwork(t, seed, dir), random: rand.New(rand.NewPCG(seed, 0))}
				defer s.stop()
				s.at = s.leader()
				s.begin()
				for range rounds {
					s.playRound()
				}
				if s.readyHits.Load() == 0 {
					t.Error("no read got a ready answer")
				}
			})
		})
	}
}

// A round is a spell in which some boxes lag.
type round struct {
	*story
	late   []*box
	probes []probe
	// given has the leader's answers to the probes, before the round's changes and after each.
	given  [][]outcome
	wasCut bool
	// shown has, for each late box and probe, the earliest of given that may still be its answer.
	shown [][]int
}

// playRound has the boxes hear nothing of some changes, and asks them as they lag, as they are cut
// off again, and as they catch up.
func (s *story) playRound() {
	s.issueTokens()
	time.Sleep(version.VisibleIn)
	r := &round{story: s, late: s.laggards(), probes: s.probes()}
	r.given = append(r.given, s.at.askAll(r.probes))
	for range r.late {
		r.shown = append(r.shown, make([]int, len(r.probes)))
	}
	for range 3 { // which makes their answers ready
		r.judgeAll("before the lag", mustBeCurrent)
	}

	s.starve(r.late)
	r.change()
	if s.random.IntN(3) > 0 { // while the box still takes itself for fresh
		host := pick(s, hosts)
		r.note(s.moveHost(host, pick(s, buckets[:2])))
		r.write(probe{door: "write", method: pick(s, []string{"PUT", "DELETE"}), host: host, path: "/docs/terms.txt", bearer: s.publisherToken()})
	}
	for range 1 + s.random.IntN(5) {
		r.change()
	}
	r.judgeAll("as it begins to lag", mayBeOld)
	time.Sleep(version.VisibleIn)
	if r.late[0].ledger.Fresh(s.Context()) {
		s.Fatal("the boxes do not lag")
	}
	if s.random.IntN(3) == 0 {
		r.judgeInACrowd()
	}
	r.judgeAll("as it lags", mustBeCurrent)
	r.write(s.writes()...)

	if s.random.IntN(2) == 0 {
		r.wasCut = true
		s.world.IsolateSites(r.late[len(r.late)-1].Site)
		r.change()
		time.Sleep(version.VisibleIn)
		r.judgeAll("in a second cut", mustBeMarked)
		restarted := pick(s, r.late[1:])
		s.cutPower(restarted)
		s.start(restarted)
		r.judgeAll("after a restart in that", mustBeMarked)
		s.world.Heal()
	}
	time.AfterFunc(time.Duration(s.random.IntN(1500))*time.Millisecond, func() { s.world.SetFilter(nil) })
	r.judgeAll("as it catches up", mayBeOld)
	time.Sleep(30 * time.Second)
	r.write(pick(s, s.writes()))
}

func (r *round) judgeInACrowd() {
	defer r.crowd(pick(r.story, r.late))()
	r.judgeAll("in a crowd", mustNotBeOld)
}

func (r *round) change() { r.note(r.story.change()) }

// note records what the leader gives after a change.
func (r *round) note(change string) {
	r.Log(change)
	r.given = append(r.given, r.at.askAll(r.probes))
}

// A standard is how new a box's answers must be. Under each, they are of one position, or are 503.
type standard int

const (
	mayBeOld standard = iota
	mustBeMarked
	mustNotBeOld
	mustBeCurrent // and refuse nothing that exists
)

func (r *round) judgeAll(when string, want standard) {
	var judging sync.WaitGroup
	for n, b := range r.late {
		judging.Go(func() {
			who := fmt.Sprintf("%s at position %d, offered %d, %s", b.Box, b.ledger.Position(), b.ledger.Advertised(), when)
			for i, got := range b.askAll(r.probes) {
				if fault := cmp.Or(r.judge(i, got, want), r.goesBack(&r.shown[n][i], i, got)); got.status != 0 && fault != "" {
					r.Errorf("%s: %s\n%s: %+v\nnow: %+v", who, r.probes[i], fault, got, r.given[len(r.given)-1][i].answer)
				}
			}
		})
	}
	judging.Wait()
	if r.Failed() {
		r.FailNow()
	}
}

// judge says what is wrong with the answer to a probe, if anything.
func (r *round) judge(i int, got outcome, want standard) (fault string) {
	door := r.probes[i].door
	now := r.given[len(r.given)-1][i].answer
	// A service is run by the box's own settings, and a denial that is marked sends its client elsewhere.
	isDenial := got.status == http.StatusUnauthorized || got.status == http.StatusForbidden
	isRefusal := got.status == http.StatusServiceUnavailable || door == "routed call" && isDenial && got.isStale
	switch {
	case isRefusal && want == mustBeCurrent && now.status < http.StatusBadRequest && slices.Contains(neverRefused, door):
		return "it refused what exists"
	case isRefusal || got.answer == now:
		return ""
	case r.wasCut && slices.ContainsFunc(r.given, func(then []outcome) bool { return got.standsInFor(then[i].answer) }):
		return ""
	case !slices.ContainsFunc(r.given, func(then []outcome) bool { return then[i].answer == got.answer }):
		return "no position gives this"
	case want == mayBeOld || door == "preflight" || got.status >= http.StatusBadRequest && want == mustBeMarked:
		return ""
	case want >= mustNotBeOld && got.status < http.StatusBadRequest && (door != "listing" || now.status != got.status):
		return "it is older than 10 s"
	case want == mustNotBeOld && isDenial && got.isStale:
		return "" // it tells a client that has no right nothing more
	case want >= mustNotBeOld && slices.Contains(neverRefused, door):
		return "it is a denial from over 10 s ago"
	case got.status < http.StatusBadRequest && !got.isStale && door != "numbered" && got.version != now.version:
		return "it is old, and not marked"
	}
	return ""
}

// goesBack says whether a box has served a probe from before what it has answered it by already.
func (r *round) goesBack(earliest *int, i int, got outcome) (fault string) {
	gives := func(then []outcome) bool { return then[i].answer == got.answer }
	later := slices.IndexFunc(r.given[*earliest:], gives)
	isFallback := slices.ContainsFunc(r.given[*earliest:], func(then []outcome) bool { return got.standsInFor(then[i].answer) })
	door := r.probes[i].door
	switch {
	case got.status == http.StatusServiceUnavailable || door == "preflight" || door == "listing":
	case later >= 0:
		*earliest += later
	case got.status < http.StatusBadRequest && !isFallback:
		return "it has answered from a later position"
	}
	return ""
}

// write has the late trusted box take some writes together. Each may change only the name that its
// URL stands for now, and nothing if its token has been revoked.
func (r *round) write(writes ...probe) {
	isRevoked := r.at.keyring.Revoked(r.tokens[len(r.tokens)-1].publisher.AccessKey)
	before := r.newestVersions()
	got := r.late[0].askAll(writes)
	time.Sleep(version.VisibleIn)
	after := r.newestVersions()
	changed := maps.Clone(after)
	maps.DeleteFunc(changed, func(name object.Name, v object.Version) bool { return v == before[name] })
	r.note(fmt.Sprint(len(writes), " writes, of which the first got ", got[0].status, ", changed ", changed))
	for i, p := range writes {
		meant := object.Name(p.path[1:])
		if owner, isSite := r.at.ledger.BucketAt(p.host); isSite && p.door == "write" {
			meant = object.Name(owner + p.path)
		}
		if !isRevoked {
			delete(changed, meant)
		}
		isSaved := got[i].status < http.StatusMultipleChoices && strings.HasSuffix(p.door, "write")
		if isSaved && after[meant] == before[meant] && p.method == "PUT" {
			r.Errorf("%s got %d, and did not change %s", p, got[i].status, meant)
		}
	}
	if len(changed) > 0 {
		r.Errorf("%v changed %v", writes, changed)
	}
}

func (r *round) newestVersions() map[object.Name]object.Version {
	versions := map[object.Name]object.Version{}
	for _, rec := range r.at.ledger.List("", "", 1000) {
		versions[rec.Name] = rec.Version
	}
	return versions
}
