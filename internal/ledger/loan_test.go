package ledger_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// loanOf asks as a waiting read does.
func (r *run) loanOf(name object.Name) *object.Loan {
	r.opinionOf(name)
	return r.Loan(name)
}

func TestABoxThatIsBehindIsLentRecordsOnItsOwnTermsOnly(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		_, late := n.thiefAndVictim() // whose questions must be passed on
		leader := n.at(n.status().Leader)
		must := func(err error) {
			if err != nil {
				n.Fatal(err)
			}
		}
		must(leader.Configure(n.Context(), "paid", object.BucketChange{Private: new(true)}))
		n.seen(5*time.Second, n.publish(n.status().Leader, "maps/a"), n.all)
		n.stickPulls(late, true)
		time.Sleep(2 * time.Second) // for the poll that is being held

		changed := n.publish(n.status().Leader, "maps/a")
		if loan := n.at(late).loanOf("maps/a"); loan == nil || loan.Newest.Version != changed.Version || loan.AsOf < changed.Version {
			n.Errorf("of a name that has changed, it was lent %+v", loan)
		}
		file := n.stage(leader, "index.html", 100)
		release := n.deploy(leader, file)
		if loan := n.at(late).loanOf("app/index.html"); loan == nil || loan.Newest.Version != release || len(loan.Staged) != 1 {
			n.Errorf("of a release's file, it was lent %+v", loan)
		}
		n.publish(n.status().Leader, "paid/film")
		if loan := n.at(late).loanOf("paid/film"); loan == nil || !loan.Private {
			n.Errorf("of a secret, it was lent %+v", loan)
		}

		must(leader.Configure(n.Context(), "maps", object.BucketChange{Private: new(true)}))
		must(leader.Set(n.Context(), object.TokenPrefix+"revoked", []byte{1}))
		_, err := leader.Deploy(n.Context(), "app", []object.Version{n.stage(leader, "index.html", 200)}, object.SiteRules{HasNotFoundPage: true}, "", 0)
		must(err)
		time.Sleep(7 * time.Second)
		for _, name := range []object.Name{"maps/a", "paid/film", "app/index.html"} {
			if loan := n.at(late).loanOf(name); loan != nil {
				n.Errorf("it would serve %s by settings that have been replaced", name)
			}
		}
	})
}

func TestALoanSaysHowFarBackItsNameHasNoDeletionOrRelease(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		const late = "s3-1"
		leader := n.status().Leader
		own := n.publish(leader, "maps/whole")
		n.seen(5*time.Second, n.publish(leader, "maps/released"), n.all)
		n.stickPulls(late, true)
		time.Sleep(2 * time.Second) // for the poll that is being held

		n.publish(leader, "maps/whole")
		n.publish(leader, "maps/whole")
		gone := n.publish(leader, "maps/released")
		after := n.publish(leader, "maps/released")
		n.publish(leader, "maps/released")
		if _, err := n.at(leader).Erase(n.Context(), gone.Name, gone.Version); err != nil {
			n.Fatal(err)
		}
		for name, want := range map[object.Name]object.Version{own.Name: own.Version, after.Name: after.Version} {
			if loan := n.at(late).loanOf(name); loan == nil || loan.Unbroken != want {
				n.Errorf("of %s it was lent %+v, and not a run from %d", name, loan, want)
			}
		}
		for name, want := range map[object.Name]object.Version{own.Name: 0, after.Name: after.Version} {
			if loan := n.at(late).loanOf(name); loan == nil || loan.AfterErasure != want {
				n.Errorf("of %s it was lent %+v, and not a release before %d", name, loan, want)
			}
		}
	})
}

func TestNothingIsLentAcrossARecovery(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 2}, func(n *network) {
		voters := n.status().Voters
		survivor := without(n.all, voters...)[0]
		late := without(n.all, voters...)[1]
		n.seen(5*time.Second, n.publish(survivor, "maps/a"), n.all)
		n.stickPulls(late, true)
		time.Sleep(2 * time.Second) // for the poll that is being held
		n.publish(survivor, "maps/a")
		time.Sleep(2 * time.Second)
		n.kill(survivor)
		n.kill(voters...)
		n.recoverOn(survivor)
		n.start(survivor)
		time.Sleep(30 * time.Second)
		if got := n.at(late).opinionOf("maps/a"); got != object.Changed {
			n.Fatalf("it has opinion %d, so this test shows nothing", got)
		}
		if loan := n.at(late).Loan("maps/a"); loan != nil {
			n.Errorf("it was lent %+v, and can't tell which of a client's versions were given up", loan)
		}
	})
}

func TestAThiefCannotAlterALoan(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		thief, victim := n.thiefAndVictim()
		leader := n.status().Leader
		n.seen(5*time.Second, n.publish(leader, "maps/a"), n.all)
		n.kill(thief)
		th := &theft{stolen: n.Add(n.members[thief]), voter: leader}
		defer n.Kill(thief)
		wire.Handle(th.stolen, peer.KindLedgerPoll, th.answer)
		type answer struct {
			Digest   object.Hash `cbor:"1,keyasint"`
			Seal     []byte      `cbor:"2,keyasint"`
			Loan     []byte      `cbor:"3,keyasint"`
			LoanSeal []byte      `cbor:"4,keyasint"`
		}
		wire.Handle(th.stolen, peer.KindLedgerConsult, func(ctx context.Context, _ roster.Member, q fields) (answer, error) {
			a, err := wire.Ask[answer](ctx, th.stolen, leader, peer.KindLedgerConsult, peer.Urgent, q)
			loan, _ := wire.Decode[object.Loan](a.Loan)
			if loan.Newest.Name == "maps/a" {
				loan.Newest.Root[0]++
				a.Loan = wire.Encode(loan)
			}
			return a, err
		})
		time.Sleep(20 * time.Second)
		if n.at(victim).loanOf("maps/other") == nil {
			n.Fatal("a loan that was passed on faithfully was not taken")
		}
		if loan := n.at(victim).loanOf("maps/a"); loan != nil {
			n.Errorf("it would serve the thief's bytes, by %+v", loan)
		}
	})
}

// This is expected to fail: see journal/bugs/heal-refuses-everything.md.
func TestKnownIssueABoxThatIsBehindIsLentANameWhoseBucketHasNewSettings(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		const late = "s3-1"
		n.seen(5*time.Second, n.publish(n.status().Leader, "maps/a"), n.all)
		n.stickPulls(late, true)
		time.Sleep(2 * time.Second) // for the poll that is being held
		err := n.at(n.status().Leader).Configure(n.Context(), "maps", object.BucketChange{Fallback: new("a")})
		if err != nil {
			n.Fatal(err)
		}
		var symptom error
		if n.at(late).loanOf("maps/a") == nil {
			symptom = errors.New("the bucket's readers wait for the whole catalogue")
		}
		knownbug.Expect(n, "heal-refuses-everything", symptom)
	})
}

func TestAKeptLoanOutlastsARestartAndEndsWhenTheCatalogueHasIt(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		_, late := n.thiefAndVictim()
		n.seen(5*time.Second, n.publish(n.status().Leader, "maps/a"), n.all)
		n.stickPulls(late, true)
		time.Sleep(2 * time.Second) // for the poll that is being held
		changed := n.publish(n.status().Leader, "maps/a")
		loan := n.at(late).loanOf("maps/a")
		if err := n.at(late).Keep("maps/a", loan); err != nil {
			n.Fatal(err)
		}
		otherTerms := *loan
		otherTerms.Terms[0]++
		if err := n.at(late).Keep("maps/b", &otherTerms); err != nil {
			n.Fatal(err)
		}
		n.kill(late)
		n.start(late)
		if kept, err := n.at(late).Kept("maps/a"); len(kept) != 1 || kept[0].Newest.Version != changed.Version {
			n.Errorf("after a restart it has %+v (%v)", kept, err)
		}
		if _, err := n.at(late).Kept("maps/b"); err == nil {
			n.Error("with other settings than the lender's, it would serve the lent version or the one before")
		}
		n.stickPulls(late, false)
		n.seen(time.Minute, changed, n.all)
		if kept, err := n.at(late).Kept("maps/a"); len(kept) != 0 || err != nil {
			n.Errorf("once it has caught up it has %+v (%v)", kept, err)
		}
	})
}

func TestABoxThatHasLostALoanAnswersNothingUntilItsCatalogueHasIt(t *testing.T) {
	remembering := oneOrdinarySite
	remembering.remembers = true
	simulate(t, remembering, func(n *network) {
		_, late := n.thiefAndVictim()
		n.seen(5*time.Second, n.publish(n.status().Leader, "maps/a"), n.all)
		n.stickPulls(late, true)
		time.Sleep(2 * time.Second) // for the poll that is being held
		changed := n.publish(n.status().Leader, "maps/a")
		loan := n.at(late).loanOf("maps/a")
		n.backUp(late)
		if err := n.at(late).Keep("maps/a", loan); err != nil {
			n.Fatal(err)
		}
		n.kill(late)
		n.start(late)
		if err := n.at(late).CaughtUp(n.Context()); err != nil {
			n.Errorf("on its own disk it refuses: %v", err)
		}
		for range 2 {
			n.kill(late)
			n.restore(late)
			n.start(late)
			if n.at(late).CaughtUp(n.Context()) == nil {
				n.Error("on a disk from before the loan, it would serve what it knew to be replaced")
			}
		}
		n.stickPulls(late, false)
		n.seen(time.Minute, changed, n.all)
		if err := n.at(late).CaughtUp(n.Context()); err != nil {
			n.Errorf("once it has caught up it refuses: %v", err)
		}
	})
}

func TestAKeptLoanOfAForgottenNameRevivesNoOldRecordWhenTheSettingsChange(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		_, late := n.thiefAndVictim()
		n.seen(5*time.Second, n.publish(n.status().Leader, "maps/a"), n.all)
		forgotten := &object.Loan{AsOf: n.at(late).Position() + 100} // on terms that are not the box's own
		for _, name := range []object.Name{"maps/a", "maps/never"} {
			if err := n.at(late).Keep(name, forgotten); err != nil {
				n.Fatal(err)
			}
		}
		if kept, err := n.at(late).Kept("maps/a"); len(kept) == 0 && err == nil {
			n.Error("it would serve a record that it has said is gone")
		}
		if _, err := n.at(late).Kept("maps/never"); err != nil {
			n.Errorf("a name that it never had is refused: %v", err)
		}
	})
}

func TestABorrowerKnowsTheHistoryIDOfALentVersionUntilItHasCaughtUp(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		const late = "s3-1"
		leader := n.status().Leader
		n.seen(5*time.Second, n.publish(leader, "maps/a"), n.all)
		n.stickPulls(late, true)
		time.Sleep(2 * time.Second) // for the poll that is being held

		changed := n.publish(leader, "maps/a")
		loan := n.at(late).loanOf(changed.Name)
		if loan == nil || n.at(late).Keep(changed.Name, loan) != nil {
			n.Fatalf("it was lent %+v, and could not keep that", loan)
		}
		from, id := n.at(leader).HistoryID(changed.Version)
		want := object.HistorySpan{ID: id, From: from, Through: loan.AsOf}
		if lent := n.at(late).Lent(); len(lent) != 1 || lent[0] != want {
			n.Errorf("it knows of %+v, and not %+v", lent, want)
		}
		n.stickPulls(late, false)
		time.Sleep(time.Minute)
		if lent := n.at(late).Lent(); len(lent) != 0 {
			n.Errorf("having caught up, it still has %+v", lent)
		}
	})
}

// The loan answers for every position up to its own, and another ledger may have given a client any of those.
func TestALoanOfAnOldVersionTellsTheHistoryIDOfEveryPositionThatItSpans(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		const late = "s3-1"
		first := n.status().Leader
		n.seen(5*time.Second, n.publish(first, "maps/a"), n.all)
		n.stickPulls(late, true)
		time.Sleep(2 * time.Second) // for the poll that is being held
		changed := n.publish(first, "maps/a")
		n.kill(first)
		time.Sleep(10 * time.Second)

		loan := n.at(late).loanOf(changed.Name)
		if loan == nil || n.at(late).Keep(changed.Name, loan) != nil {
			n.Fatalf("it was lent %+v, and could not keep that", loan)
		}
		for position := n.at(late).Position() + 1; position <= loan.AsOf; position++ {
			_, id := n.at("s3-0").HistoryID(position)
			has := func(t object.HistorySpan) bool { return t.ID == id && t.From <= position && position <= t.Through }
			if lent := n.at(late).Lent(); len(lent) < 2 || !slices.ContainsFunc(lent, has) {
				n.Errorf("position %d is in none of %+v", position, lent)
			}
		}
	})
}

func TestAPageThatSharesItsURLWithAnotherIsLentAsSuch(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		const late = "s3-1"
		leader := n.at(n.status().Leader)
		err := leader.Configure(n.Context(), "app", object.BucketChange{Hosts: &[]string{"app.example"}})
		if err != nil {
			n.Fatal(err)
		}
		n.deploy(leader, n.stage(leader, "help/index.html", 100), n.stage(leader, "news.html", 100))
		n.seen(5*time.Second, n.publish(n.status().Leader, "maps/a"), n.all)
		n.stickPulls(late, true)
		time.Sleep(2 * time.Second) // for the poll that is being held

		n.deploy(leader, n.stage(leader, "fares.html", 100), n.stage(leader, "help.html", 100), n.stage(leader, "news/index.html", 100))
		for name, isAlone := range map[object.Name]bool{"app/fares.html": true, "app/help/index.html": false, "app/news.html": false} {
			loan := n.at(late).loanOf(name)
			if loan == nil || loan.HasRival == isAlone {
				n.Errorf("of %s it was lent %+v", name, loan)
			}
		}
	})
}
