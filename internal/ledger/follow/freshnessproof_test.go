package follow

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/proof"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/internal/sys/suspension"
)

// A key stands in for the trusted boxes' own, or for one that a thief has made up.
type key string

func (k key) Sign(message []byte) ([]byte, error) {
	sum := sha256.Sum256(append([]byte(k), message...))
	return sum[:], nil
}

func (k key) Verify(message, seal []byte) bool {
	want, _ := k.Sign(message)
	return bytes.Equal(want, seal)
}

func (k key) prove(s proof.Statement) proof.Proof {
	seal, _ := k.Sign(s.Statement())
	return proof.Proof{Statement: s, Seal: seal}
}

const authority = key("authority")

func openReplica(t *testing.T) *replica.Replica {
	r, err := replica.Open(t.TempDir(), replica.Progress{}, authority, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.Close() })
	return r
}

func withNotary(t *testing.T, trusted bool, play func(*testing.T, *freshnessProof)) {
	synctest.Test(t, func(t *testing.T) { play(t, newFreshnessProof(openReplica(t), trusted)) })
}

func TestOnlyAStatementThatATrustedBoxSignedOfThisLedgerCounts(t *testing.T) {
	challenge := proof.Challenge{1}
	statement := proof.Statement{Clock: 1, Challenge: challenge, Challenged: time.Hour, Complete: time.Hour}
	altered := func(before func(*proof.Statement)) proof.Proof {
		signed := statement
		before(&signed)
		return proof.Proof{Statement: statement, Seal: authority.prove(signed).Seal}
	}
	ofAnotherLedger := statement
	ofAnotherLedger.Origin = 7
	for name, forged := range map[string]proof.Proof{
		"unsigned":                  {Statement: statement},
		"signed by a thief":         key("thief").prove(statement),
		"of another ledger":         authority.prove(ofAnotherLedger),
		"moved from another ledger": altered(func(s *proof.Statement) { s.Origin++ }),
		"moved from another clock":  altered(func(s *proof.Statement) { s.Clock++ }),
		"with a lower position":     altered(func(s *proof.Statement) { s.Position++ }),
		"made to look newer":        altered(func(s *proof.Statement) { s.Complete -= time.Minute }),
		"with a new challenge":      altered(func(s *proof.Statement) { s.Challenge[0]++ }),
		"challenged sooner":         altered(func(s *proof.Statement) { s.Challenged += time.Minute }),
	} {
		withNotary(t, false, func(t *testing.T, n *freshnessProof) {
			genuine := authority.prove(statement)
			if n.calibrate(forged, challenge, time.Now()) || !n.examine(genuine).IsZero() {
				t.Errorf("a clock was learnt from a statement that is %s", name)
			}
			if !n.calibrate(genuine, challenge, time.Now()) || n.examine(genuine).IsZero() {
				t.Fatal("the genuine statement is not believed")
			}
			if !n.examine(forged).IsZero() {
				t.Errorf("a statement that is %s is believed", name)
			}
		})
	}
}

func TestAStatementFromTheFutureShowsThatThisBoxsClockHasStoodStill(t *testing.T) {
	withNotary(t, false, func(t *testing.T, n *freshnessProof) {
		challenge := proof.Challenge{1}
		old := authority.prove(proof.Statement{Clock: 1, Challenge: challenge})
		n.calibrate(old, challenge, time.Now())
		afterSuspension := authority.prove(proof.Statement{Clock: 1, Complete: time.Minute})
		if !n.examine(afterSuspension).IsZero() || !n.examine(old).IsZero() {
			t.Error("the box still goes by what it knew of the signer's clock")
		}
	})
}

func TestWhatWasSignedWhileTheMachineWasSuspendedIsNotTakenForNews(t *testing.T) {
	withNotary(t, false, func(t *testing.T, n *freshnessProof) {
		booted := time.Now()
		var asleep time.Duration
		n.replica.Lease.Suspensions = suspension.NewMeter(func() time.Duration { return time.Since(booted) + asleep })
		challenge := proof.Challenge{1}
		answer := authority.prove(proof.Statement{Clock: 1, Challenge: challenge})
		drawn := time.Now()
		n.calibrate(answer, challenge, drawn)

		time.Sleep(time.Second)
		asleep = time.Hour
		playedBack := authority.prove(proof.Statement{Clock: 1, Complete: time.Second})
		if !n.examine(playedBack).IsZero() {
			t.Error("a statement of an hour ago is taken for one of just now")
		}
		n.calibrate(answer, challenge, drawn)
		if !n.examine(playedBack).IsZero() {
			t.Error("so it is after a late answer to a challenge from before")
		}
	})
}

// The signer's clock reads much the same before and after, though an hour lies between.
func TestWhatATrustedBoxSignedBeforeItsOwnSuspensionIsNotTakenForNews(t *testing.T) {
	withNotary(t, true, func(t *testing.T, signer *freshnessProof) {
		booted := time.Now()
		var asleep time.Duration
		lease := signer.replica.Lease
		lease.Suspensions = suspension.NewMeter(func() time.Duration { return time.Since(booted) + asleep })
		time.Sleep(time.Second)
		lease.Confirm(time.Now(), time.Now())
		playedBack := signer.current()

		asleep = time.Hour
		time.Sleep(time.Second)
		lease.Confirm(time.Now(), time.Now())
		victim := newFreshnessProof(openReplica(t), false)
		challenge := proof.Challenge{1}
		if !victim.calibrate(signer.sign(challenge, time.Now()), challenge, time.Now()) || victim.examine(signer.current()).IsZero() {
			t.Fatal("what it has signed since is not believed")
		}
		if !victim.examine(playedBack).IsZero() {
			t.Error("a statement of an hour ago is taken for one of a second ago")
		}
	})
}

func TestATrustedBoxSignsNoHearsay(t *testing.T) {
	withNotary(t, true, func(t *testing.T, n *freshnessProof) {
		proven := time.Now()
		time.Sleep(time.Second)
		n.replica.Lease.Hear(time.Now(), time.Now(), proven)
		signed := n.current()
		if signed.Seal == nil || n.began.Add(signed.Statement.Complete).After(proven) {
			t.Errorf("it signed %+v, and has proof only of its start", signed.Statement)
		}
	})
}

// An hour passes in which the guest's clocks all stand still. Its parent then plays back what was signed in that hour, second by second.
func TestAGuestWhoseClocksWereAllStoppedTakesNothingOldForNewsAfterNineSeconds(t *testing.T) {
	var symptom error
	withNotary(t, false, func(t *testing.T, n *freshnessProof) {
		booted := time.Now()
		n.replica.Lease.Suspensions = suspension.NewMeter(func() time.Duration { return time.Since(booted) })
		challenge := proof.Challenge{1}
		if !n.calibrate(authority.prove(proof.Statement{Clock: 1, Challenge: challenge}), challenge, booted) {
			t.Fatal("the genuine statement is not believed")
		}
		for signedAt := time.Second; signedAt <= time.Minute; signedAt += time.Second {
			time.Sleep(time.Second)
			isNews := !n.examine(authority.prove(proof.Statement{Clock: 1, Complete: signedAt})).IsZero()
			if isNews && signedAt > 9*time.Second {
				symptom = fmt.Errorf("%v after its last challenge, it takes a statement for one of just now", signedAt)
			}
		}
	})
	knownbug.Expect(t, "stolen-parent-keeps-a-frozen-guest-fresh", symptom)
}
