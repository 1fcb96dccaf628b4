package machine

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A script plays events to a machine, and compares its effects with what they should be.
// Its one version has known bytes. "lead" is a site-mate, and the other boxes are each a site of their own.
type script struct {
	*testing.T
	*box
	now      time.Duration
	rec      object.Record
	hashes   object.ChunkHashes
	sources  []Source
	trusted  []Source
	suspects []roster.Box
	arriving map[roster.Box]time.Duration
	searches []Search
	mates    int
	lag      time.Duration
}

const ms = time.Millisecond

// guesser is a waiter whose wants are optional.
const guesser = "guesser"

var (
	lead = Source{Box: "lead", Site: "here", Role: Lead, Mate: true, RTT: 2 * ms}
	near = Source{Box: "near", Site: "near", RTT: 10 * ms}
	far  = Source{Box: "far", Site: "far", RTT: 60 * ms}
)

func bytesOf(chunk int) []byte { return bytes.Repeat([]byte{byte(chunk)}, object.ChunkBytes) }

func play(t *testing.T, sources ...Source) *script {
	s := &script{T: t, now: time.Second, sources: sources, rec: object.Record{Version: 7, Size: 100 * object.ChunkBytes}}
	for chunk := range s.rec.Chunks() {
		s.hashes = s.hashes.Add(bytesOf(chunk))
	}
	s.rec.Root = s.hashes.Root()
	s.box = newBox(s)
	return s
}

func (s *script) Near(to []Source, _ *object.Record, _ int) []Source {
	return appendIf(false, to, s.sources)
}

func (s *script) Far(to []Source, _ *object.Record, _ int) []Source {
	return appendIf(true, to, s.sources)
}

func (s *script) Lag() time.Duration                    { return s.lag }
func (s *script) SpeedLimit() float64                   { return 0 }
func (s *script) TrustedHolders(object.Record) []Source { return s.trusted }
func (s *script) BoxesInSite() int                      { return 1 + s.mates }
func (s *script) Starved() bool                         { return false }
func (s *script) Arriving(box roster.Box) time.Duration { return s.arriving[box] }

func (s *script) Contact(box roster.Box) Contact {
	return Contact{Suspect: slices.Contains(s.suspects, box), MayAnswer: true}
}

func (s *script) want(who any, p Priority, chunks ...int) *script {
	for _, chunk := range chunks {
		_, relay := who.(Relay)
		s.Want(Want{Waiter: who, Record: s.rec, Chunk: chunk, Priority: p, Direct: relay, Optional: who == guesser}, s.hashes, s.now)
	}
	return s
}

func (s *script) send(from roster.Box, chunk int, data []byte) *script {
	s.on(s.rec.Version, s.now).Arrived(Chunk{From: from, Chunk: chunk, Data: data, Hash: object.Sum(data)})
	return s
}

func (s *script) refuse(from roster.Box, chunk int, why Refusal, instead ...Source) *script {
	s.Refused(from, s.rec.Version, chunk, why, instead)
	return s
}

func (s *script) after(d time.Duration) *script {
	s.now += d
	s.Tick(s.now)
	return s
}

func (s *script) effects() (lines []string) {
	e := s.Flush(s.now)
	for _, a := range e.Asks {
		lines = append(lines, fmt.Sprintf("ask %s for %d%s", a.To.Box, a.Chunk, [...]string{"", " and insist", " when it comes", "", " by order"}[a.To.Role]))
	}
	for _, a := range e.CallOffs {
		lines = append(lines, fmt.Sprintf("call off %d at %s", a.Chunk, a.To.Box))
	}
	for _, r := range e.Results {
		if r.Err != nil {
			lines = append(lines, fmt.Sprintf("fail %v: %v", r.Waiter, r.Err))
			continue
		}
		lines = append(lines, fmt.Sprintf("give %v %d", r.Waiter, r.Chunk))
		if r.Chunk != ChunkHashes && !bytes.Equal(r.Data, bytesOf(r.Chunk)) {
			s.Fatalf("%v was given wrong bytes", r.Waiter)
		}
	}
	for _, box := range e.Probes {
		lines = append(lines, "doubt "+string(box))
	}
	for _, search := range e.Searches {
		lines = append(lines, "search")
		s.searches = append(s.searches, search)
	}
	return lines
}

func (s *script) then(want ...string) {
	s.Helper()
	if got := s.effects(); !slices.Equal(got, want) {
		s.Fatalf("got [%s], want [%s]", strings.Join(got, "; "), strings.Join(want, "; "))
	}
}

func (s *script) idle() {
	s.Helper()
	if len(s.transfers)+len(s.agenda)+len(s.held)+s.uplink.flights+len(s.owed.byBox) > 0 || s.owed.first != nil {
		s.Errorf("%d versions, %d held jobs and %d requests are left", len(s.transfers), len(s.held), s.uplink.flights)
	}
}

func TestReadersOfOneChunkShareOneRequestToTheNearestSource(t *testing.T) {
	s := play(t, far, near)
	s.want("ann", Start, 0).then("ask near for 0")
	s.want("bob", Start, 0).then()
	s.send("near", 0, bytesOf(0)).then("give ann 0", "give bob 0")
	s.idle()
}

func TestChunksThatOutrunTheHashesWaitToBeVerified(t *testing.T) {
	s := play(t, near, far)
	hashes := s.hashes
	s.hashes = nil
	s.want("ann", Start, ChunkHashes, 0, 1).then("ask near for -1", "ask near for 0", "ask near for 1")
	s.send("near", 0, bytesOf(0)).send("near", 1, bytesOf(9)).then()
	s.send("near", ChunkHashes, hashes).then("ask far for 1", "give ann -1", "give ann 0")
	s.send("far", 1, bytesOf(1)).then("give ann 1")
	s.idle()
}

func TestForgedHashesVerifyNothing(t *testing.T) {
	s := play(t, near)
	forged := slices.Concat(object.ChunkHashes{}.Add(bytesOf(9)), s.hashes[object.HashBytes:])
	s.hashes = nil
	s.want("ann", Start, ChunkHashes, 0).then("ask near for -1", "ask near for 0")
	s.send("near", 0, bytesOf(9)).send("near", ChunkHashes, forged).then("search")
	s.Found(s.searches[0], nil, errors.New("none"), s.now)
	s.then("fail ann: none", "fail ann: "+errBusy.Error())
	s.idle()
}

// Seed 9411581 of the simulation found this: the job was ended twice, and the box crashed.
func TestAChunkThatComesDuringASearchInVainEndsOnceWithItsHashes(t *testing.T) {
	s := play(t, near)
	s.hashes = nil
	s.want("ann", Start, ChunkHashes, 0).then("ask near for -1", "ask near for 0")
	s.suspects = []roster.Box{"near"}
	s.after(time.Second).then("search")
	s.send("near", 0, bytesOf(0)).then()
	s.Found(s.searches[0], nil, errors.New("none"), s.now)
	s.then("fail ann: none", "fail ann: "+errBusy.Error())
	s.idle()
}

func TestBytesFromABoxThatWasNotAskedAreIgnored(t *testing.T) {
	s := play(t, near)
	s.want("ann", Start, 0).then("ask near for 0")
	s.send("thief", 0, bytesOf(9)).refuse("thief", 0, Absent).then()
}

func TestALateSourceIsProbedAndHedgedAndMayStillWin(t *testing.T) {
	s := play(t, near, far)
	s.want("ann", Start, 0).then("ask near for 0")
	s.after(20 * ms).then()
	s.after(20*ms).then("ask far for 0", "doubt near")
	s.send("near", 0, bytesOf(0)).then("give ann 0")
	s.send("far", 0, bytesOf(0)).then()
	s.idle()
}

func TestWhenEverythingIsLateOnlyAFewRequestsAreHedged(t *testing.T) {
	s := play(t, near, far)
	for chunk := range 100 {
		s.want("ann", Start, chunk)
	}
	s.effects()
	s.after(time.Second).effects()
	if s.Stats().Hedges == 0 || s.Stats().Hedges > hedgeBurst+1 {
		t.Errorf("%d hedges", s.Stats().Hedges)
	}
}

func TestALeadIsLeftToItsWorkUntilItStopsOrNeverAnswers(t *testing.T) {
	s := play(t, lead, near)
	s.want("ann", Start, 0).then("ask lead for 0")
	s.after(100 * ms).then("doubt lead")
	s.after(leadWait).then("ask near for 0", "doubt lead")
	s.send("near", 0, bytesOf(0)).then("give ann 0")

	s.want("ann", Start, 1).then("ask lead for 1")
	s.suspects = []roster.Box{"lead"}
	s.after(40 * ms).then("ask near for 1")
}

func TestTwoBoxesThatEachTakeTheOtherForTheLeadDoNotDeadlock(t *testing.T) {
	s := play(t, lead, near)
	s.want("ann", Start, 0).then("ask lead for 0")
	s.want(Relay{To: "lead"}, Start, 0).then("ask near for 0")
	s.send("near", 0, bytesOf(0)).then("give ann 0", "give {lead 0} 0")
	s.idle()
}

func TestACrowdedSourcePointsElsewhereAndIsInsistedOnLast(t *testing.T) {
	s := play(t, near)
	s.want("ann", Rest, 5).then("ask near for 5")
	s.refuse("near", 5, Crowded, Source{Box: "peer", Site: "peer", Role: Referred, RTT: 30 * ms}).then("ask peer for 5 when it comes")
	s.refuse("peer", 5, Absent).then("ask near for 5 and insist")
}

func TestOnlyASearchFailsAReadAndOnlyOneThatBeganAfterIt(t *testing.T) {
	s := play(t, near)
	s.suspects = []roster.Box{"near"}
	s.want("ann", Start, 0, 1).then("search")
	s.after(10*time.Second).want("bob", Start, 0).then()
	s.Found(s.searches[0], nil, errors.New("cut"), s.now)
	s.then("fail ann: cut", "fail ann: cut", "search")
	s.Found(s.searches[1], []Source{near}, nil, s.now)
	s.then("ask near for 0")
	s.send("near", 0, bytesOf(0)).then("give bob 0")
	s.idle()
}

func TestALeadWithNoSourceSaysSoAtOnceAndAPrefetchIsNotWorthASearch(t *testing.T) {
	s := play(t)
	s.Want(Want{Waiter: "prefetch", Record: s.rec, Priority: Background, Optional: true}, s.hashes, s.now)
	s.then("fail prefetch: " + ErrNoSource.Error())
	s.idle()
	s.want(Relay{To: "mate"}, Start, 0).then("fail {mate 0}: "+ErrNoSource.Error(), "search")
}

func TestBulkWaitsForRoomOnTheUplinkAndStartsNever(t *testing.T) {
	s := play(t, near)
	for chunk := 10; chunk < 74; chunk++ {
		s.want("download", Deep, chunk)
	}
	asked := len(s.effects())
	if asked == 0 || asked > 20 {
		t.Fatalf("%d chunks were asked for at once, of a source 10 ms away", asked)
	}
	s.want("clip", Rest, 1).then()
	s.want("ann", Start, 0).then("ask near for 0")
	s.now += 12 * ms
	for chunk := range asked {
		s.send("near", 10+chunk, bytesOf(10+chunk))
	}
	if next := s.effects()[0]; next != "ask near for 1" {
		t.Errorf("a short read did not pass the long one: %s", next)
	}
}

func TestARangeIsAskedForBeforeTheStartOfTheNext(t *testing.T) {
	s := play(t, near)
	s.want("ann", Rest, 4, 5, 6, 7, 8, 9, 10, 11).want("prefetch", Soon, 12)
	if asks := s.effects(); asks[0] != "ask near for 4" || slices.Contains(asks, "ask near for 12") {
		t.Errorf("with room for only part of the range, the box did this: %v", asks)
	}
}

func TestAChunkThatNobodyWaitsForAnyMoreIsNotAskedFor(t *testing.T) {
	s := play(t, near, far)
	s.want("ann", Start, 0).then("ask near for 0")
	s.Leave("ann", s.rec.Version, 0)
	s.refuse("near", 0, Absent).then("call off 0 at near")
	s.idle()
}

func TestASiteMateThatRunsButSendsNothingCostsOneWaitAndNotOneForEachChunk(t *testing.T) {
	s := play(t, lead, near)
	s.hedges.add(hedgeBurst)
	s.want("ann", Start, 0).then("ask lead for 0")
	s.after(lostAfter).then("ask near for 0")
	s.send("near", 0, bytesOf(0)).then("give ann 0")
	s.want("ann", Start, 1).then("ask near for 1")
	s.refuse("near", 1, Absent).then("ask lead for 1")
	s.send("lead", 1, bytesOf(1)).then("give ann 1")
	s.want("ann", Start, 2).then("ask lead for 2")
}

func TestAReadDoesNotQueueBehindWhatASiteMateAskedForAndHasGivenUp(t *testing.T) {
	s := play(t, near)
	mate := Relay{To: "mate", Priority: Rest}
	for chunk := 10; chunk < 90; chunk++ {
		s.want(mate, Rest, chunk)
	}
	asked := len(s.effects())
	s.now += lostAfter / 2
	asked += len(s.want(mate, Rest, 89).want("ann", Rest, 1).effects())
	s.now += lostAfter / 2
	for chunk := range asked {
		s.send("near", 10+chunk, bytesOf(10+chunk))
	}
	next := slices.Concat(s.effects(), s.after(slack).effects())
	next = slices.DeleteFunc(next, func(effect string) bool { return strings.HasPrefix(effect, "give") })
	if !slices.Equal(next, []string{"ask near for 89", "ask near for 1"}) {
		t.Errorf("it went on with %v", next)
	}
}

func TestASourceThatSendsNothingIsReplacedThoughNoHedgeIsLeft(t *testing.T) {
	s := play(t, near, far)
	s.want("ann", Start, 0, 1, 2).then("ask near for 0", "ask near for 1", "ask near for 2")
	s.hedges.add(2 * hedgeBurst)
	// Until one trial has been answered, the fault may be the uplink's.
	s.after(stalledAfter).then("ask far for 0", "doubt near")
	s.now += far.RTT
	s.send("far", 0, bytesOf(0)).then("give ann 0")
	s.send("near", 99, nil) // a liar need not be silent about everything
	s.after(stalledAfter).then("ask far for 1", "ask far for 2", "doubt near")
}

func TestRequestsThatAllGoUnansweredLeadToASearchLongBeforeTheyAreGivenUp(t *testing.T) {
	s := play(t, near, far)
	s.want("ann", Start, 0).then("ask near for 0")
	s.after(40*ms).then("ask far for 0", "doubt near")
	s.send("far", 0, bytesOf(9)).then()
	s.after(stalledAfter).then("doubt near", "search")
	s.Found(s.searches[0], []Source{near}, nil, s.now)
	s.then("ask near for 0")
	s.send("near", 0, bytesOf(0)).then("give ann 0")
	s.idle()
}

func TestAReadJoinsNoFetchThatAnotherHistoryBeganUnderItsNumber(t *testing.T) {
	s := play(t, near)
	s.want("before", Start, 0).then("ask near for 0")
	s.hashes = object.ChunkHashes{}.Add([]byte("other bytes"))
	s.rec = object.Record{Version: s.rec.Version, Size: int64(len("other bytes")), Root: s.hashes.Root()}
	s.want("after", Start, 0).then("ask near for 0", "fail before: "+errOtherHistory.Error())
	if got := s.send("near", 0, bytesOf(0)).effects(); slices.Contains(got, "give after 0") {
		t.Errorf("it was given the other history's bytes: %v", got)
	}
}

func TestALeadAsksNobodyElseForASiteMateThatHasStoppedRenewingItsRequest(t *testing.T) {
	s := play(t, near, far)
	s.want(Relay{To: "mate"}, Start, 0).then("ask near for 0")
	s.after(lostAfter).then()
	s.idle()
}

func TestOnlyChunksThatComePayForHedges(t *testing.T) {
	s := play(t, near, far)
	s.hedges.add(hedgeBurst)
	s.want("ann", Start, 0).then("ask near for 0")
	s.after(40 * ms).then("doubt near")
	s.send("near", 0, bytesOf(0)).then("give ann 0")
	s.want("ann", Start, 1).then("ask near for 1")
	s.after(200*ms).then("ask far for 1", "doubt near")
}

func TestAHedgeIsGivenBackOnlyIfItWins(t *testing.T) {
	for winner, wantNext := range map[roster.Box]int64{"far": 2, "near": 1} {
		s := play(t, near, far)
		s.hedges.add(hedgeBurst - 0.5)
		s.want("ann", Start, 0).then("ask near for 0")
		s.after(40*ms).then("ask far for 0", "doubt near")
		s.send(winner, 0, bytesOf(0)).then("give ann 0")
		s.send("near", 0, bytesOf(0)).then()
		s.want("ann", Start, 1).effects()
		s.after(200 * ms).effects()
		if s.Stats().Hedges != wantNext {
			t.Errorf("when %s won, there were %d hedges, want %d", winner, s.Stats().Hedges, wantNext)
		}
	}
}

func TestABoxThatIsLateItselfWaitsLongerBeforeItProbesOrHedges(t *testing.T) {
	s := play(t, near, far)
	s.lag = 110 * ms
	s.want("ann", Start, 0).then("ask near for 0")
	s.after(400 * ms).then()
	s.after(40*ms).then("ask far for 0", "doubt near")
}

func TestAStartThatKeepsBeingPointedElsewhereSoonInsists(t *testing.T) {
	s := play(t, near)
	s.want("ann", Start, 0).then("ask near for 0")
	asked := near
	for i := range maxStartDetours {
		next := Source{Box: roster.Box(fmt.Sprint("other", i)), Site: "elsewhere", Role: Referred, RTT: far.RTT}
		s.refuse(asked.Box, 0, Crowded, next)
		asked = s.Flush(s.now).Asks[0].To
	}
	if asked.Box != "near" || asked.Role != NoReferral {
		t.Errorf("it went on to %+v", asked)
	}
}
