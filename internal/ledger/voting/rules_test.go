package voting

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/roster"
)

// For every size of voter set, every majority that may have saved an entry, every choice of one bad
// disk and every set of answers: a voter is cleared only with a floor that covers the entry.
func TestAClearanceAlwaysCoversWhatWasCommitted(t *testing.T) {
	before := logEnd{Term: 2, Index: 9}
	committed := logEnd{Term: 2, Index: 10}
	for size := 2; size <= MaxVoters; size++ {
		var voterSet catalog.VoterSet
		for i := range size {
			voterSet.Seats = append(voterSet.Seats, catalog.Seat{ID: uint64(i + 1), Box: roster.Box(fmt.Sprint(i))})
		}
		cleared := 0
		for _, saved := range subsets(size, size/2+1) {
			for _, answered := range subsets(size, 1) {
				for bad := range 2 * size { // old, and then empty
					answers := map[roster.Box]voterStatus{}
					for i, seat := range voterSet.Seats {
						s := voterStatus{Seat: seat.ID, End: before}
						if bad == size+i {
							s = voterStatus{}
						} else if saved[i] && bad != i {
							s.End = committed
						}
						if answered[i] {
							answers[seat.Box] = s
						}
					}
					if c, waitingFor := compare(voterSet, chain.Mark{}, answers); waitingFor == "" {
						cleared++
						if c.best != committed || answers[c.lender].End != committed {
							t.Fatalf("saved by %v, answered by %v, bad disk %d: cleared with %+v", saved, answered, bad, c)
						}
					}
				}
			}
		}
		if cleared == 0 {
			t.Fatalf("%d voters are never cleared", size)
		}
	}
}

func TestAVoterDoesNotGoOnFromTheTermOfAnotherLedger(t *testing.T) {
	own := chain.Mark{Position: 9, Term: 2}
	voterSet := catalog.VoterSet{Seats: []catalog.Seat{{ID: 1, Box: "voter"}}}
	answers := map[roster.Box]voterStatus{"voter": {Seat: 1, Term: 3}, "founder of another": {Term: chain.FirstTerm(chain.Mark{})}}
	if c, _ := compare(voterSet, own, answers); c.term != 3 {
		t.Errorf("it goes on from term %d", c.term)
	}
}

func TestALearnersLongerLogDoesNotBarEveryCandidate(t *testing.T) {
	voterSet := catalog.VoterSet{Seats: []catalog.Seat{{ID: 1, Box: "voter"}, {ID: 2, Box: "learner", Learner: true}}}
	answers := map[roster.Box]voterStatus{"voter": {Seat: 1, End: logEnd{Term: 2, Index: 9}}, "learner": {Seat: 2, End: logEnd{Term: 2, Index: 10}}}
	if c, waitingFor := compare(voterSet, chain.Mark{}, answers); waitingFor != "" || c.best != answers["voter"].End {
		t.Fatalf("waiting for %q, with a floor of %+v", waitingFor, c.best)
	}
}

// Each may have saved an entry that it never heard was committed, so having caught up does not make its disk good.
func TestTwoDisksThatAreKnownToBeOldClearNobodyUntilAllHaveAnswered(t *testing.T) {
	var voterSet catalog.VoterSet
	answers := map[roster.Box]voterStatus{}
	for i, box := range []roster.Box{"a", "b", "c", "d", "e"} {
		voterSet.Seats = append(voterSet.Seats, catalog.Seat{ID: uint64(i + 1), Box: box})
		answers[box] = voterStatus{Seat: uint64(i + 1), Old: i < 2}
	}
	if _, waitingFor := compare(voterSet, chain.Mark{}, answers); waitingFor != "" {
		t.Errorf("with all five it waits for %s", waitingFor)
	}
	delete(answers, "e")
	if _, waitingFor := compare(voterSet, chain.Mark{}, answers); waitingFor == "" {
		t.Error("four are cleared")
	}
}

func TestAVoterThatIsShortVotesOnlyIfNothingCanBeCommittedWithoutIt(t *testing.T) {
	const reached = 10
	long := logEnd{Term: 2, Index: reached}
	for name, c := range map[string]struct {
		voters int
		own    logEnd
		terms  rejoinTerms
		want   bool
	}{
		"the others are a majority":          {voters: 5, terms: rejoinTerms{best: long}},
		"the others are half":                {voters: 4, terms: rejoinTerms{best: long, halfLost: true}, want: true},
		"the others are half, and have less": {voters: 4, terms: rejoinTerms{halfLost: true}},
		"alone, with it all in its seat":     {voters: 1, own: long, want: true},
		"alone, without":                     {voters: 1},
	} {
		if got := mayVoteThoughShort(c.voters, voterStatus{End: c.own}, c.terms, reached); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

type anyoneSigns struct{}

func (anyoneSigns) Sign([]byte) ([]byte, error) { return nil, nil }
func (anyoneSigns) Verify(_, _ []byte) bool     { return true }

func TestAResumedSeatIsDurablyPastEveryTermThatItMayHaveVotedIn(t *testing.T) {
	dir := t.TempDir()
	r, err := replica.Open(dir, replica.Progress{}, anyoneSigns{}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	reopen := func(err error) *seatDisk {
		disk, openErr := openSeat(dir)
		if err := errors.Join(err, openErr); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(disk.close)
		return disk
	}
	v := &Voter{Config: Config{Dir: dir, Replica: r}}
	disk := reopen(Found(dir, r, roster.Member{Box: "a", Trusted: true}, 0))
	if state := reopen(v.resume(disk, rejoinTerms{term: 70})).state(); state.Term < 70+termSkip || state.Vote != 0 {
		t.Fatalf("it resumes with %+v", state)
	}
}

func subsets(size, atLeast int) (all [][]bool) {
	for bits := range 1 << size {
		set := make([]bool, size)
		count := 0
		for i := range set {
			set[i] = bits>>i&1 == 1
			if set[i] {
				count++
			}
		}
		if count >= atLeast {
			all = append(all, set)
		}
	}
	return all
}

func TestPlan(t *testing.T) {
	// Each seat is its site, then: ! dead, ? void, * leads, + a learner that has caught up, - one that has not.
	for _, c := range []struct {
		seats     []string
		candidate roster.Site
		want      action
		seat      int
	}{
		{seats: []string{"a*", "b ", "c ", "d ", "e "}, candidate: "f", want: rest, seat: 0},
		{seats: []string{"a*"}, candidate: "a", want: recruit, seat: 0},
		{seats: []string{"a*", "b-"}, candidate: "c", want: rest, seat: 0},
		{seats: []string{"a*", "b+"}, candidate: "c", want: promote, seat: 2},
		{seats: []string{"a*", "b!", "c ", "d ", "e "}, candidate: "", want: dismiss, seat: 2},
		{seats: []string{"a*", "b ", "c!", "d "}, candidate: "", want: dismiss, seat: 3},
		{seats: []string{"a*", "b ", "c!"}, candidate: "", want: rest, seat: 0},
		{seats: []string{"a*", "b!", "c ", "d ", "e "}, candidate: "a", want: recruit, seat: 0},
		{seats: []string{"a*", "b!", "c ", "d ", "e ", "a+"}, candidate: "", want: dismiss, seat: 2},
		{seats: []string{"a*", "b ", "c ", "d ", "e ", "a+"}, candidate: "", want: dismiss, seat: 6},
		{seats: []string{"a*", "b ", "c?", "d ", "e "}, candidate: "", want: dismiss, seat: 3},
		{seats: []string{"a*", "b?", "c ", "d "}, candidate: "e", want: recruit, seat: 0},
		{seats: []string{"a*", "a ", "a ", "b ", "b "}, candidate: "b", want: rest, seat: 0},
		{seats: []string{"a*", "a ", "c ", "d ", "e "}, candidate: "f", want: recruit, seat: 0},
		{seats: []string{"a*", "a ", "c ", "d ", "e ", "f+"}, candidate: "", want: dismiss, seat: 2},
	} {
		var members []member
		for i, s := range c.seats {
			members = append(members, member{
				Seat: catalog.Seat{ID: uint64(i + 1), Learner: s[1] == '+' || s[1] == '-'}, site: roster.Site(s[:1]),
				health: map[byte]health{'!': dead, '?': departed}[s[1]], caughtUp: s[1] != '-', leads: s[1] == '*',
			})
		}
		if got, m := plan(members, c.candidate); got != c.want || m.ID != uint64(c.seat) {
			t.Errorf("%q with a candidate in %q: action %d on seat %d", c.seats, c.candidate, got, m.ID)
		}
	}
}
