package follow

import (
	"bytes"
	"crypto/sha256"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/proof"
	"harborline.example/tidewater/internal/ledger/replica"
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

func closedRound() *round {
	sent := newRound()
	sent.close()
	return sent
}

func TestOnlyAStatementThatATrustedBoxSignedOfThisLedgerCounts(t *testing.T) {
	r := openReplica(t)
	sent := closedRound()
	statement := proof.Statement{Clock: 1, Challenge: sent.folded, Challenged: time.Hour, Complete: time.Hour}
	with := func(change func(*proof.Statement)) proof.Statement {
		changed := statement
		change(&changed)
		return changed
	}
	altered := func(before func(*proof.Statement)) proof.Proof {
		return proof.Proof{Statement: statement, Seal: authority.prove(with(before)).Seal}
	}
	if examineProof(r, authority.prove(statement), sent).IsZero() {
		t.Fatal("the genuine statement is not believed")
	}
	for name, forged := range map[string]proof.Proof{
		"unsigned":                  {Statement: statement},
		"signed by a thief":         key("thief").prove(statement),
		"of another ledger":         authority.prove(with(func(s *proof.Statement) { s.Origin = 7 })),
		"of entries that it lacks":  authority.prove(with(func(s *proof.Statement) { s.Position++ })),
		"for another challenge":     authority.prove(with(func(s *proof.Statement) { s.Challenge[0]++ })),
		"moved from another ledger": altered(func(s *proof.Statement) { s.Origin++ }),
		"with a lower position":     altered(func(s *proof.Statement) { s.Position++ }),
		"made to look newer":        altered(func(s *proof.Statement) { s.Complete -= time.Minute }),
		"with a new challenge":      altered(func(s *proof.Statement) { s.Challenge[0]++ }),
		"challenged sooner":         altered(func(s *proof.Statement) { s.Challenged += time.Minute }),
	} {
		if !examineProof(r, forged, sent).IsZero() {
			t.Errorf("a statement that is %s is believed", name)
		}
	}
}

func TestAnAnswerToAChallengeFromBeforeASuspensionGivesNoLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openReplica(t)
		booted := time.Now()
		var asleep time.Duration
		r.Lease.Suspensions = suspension.NewMeter(func() time.Duration { return time.Since(booted) + asleep })
		sent := closedRound()
		answer := authority.prove(proof.Statement{Challenge: sent.folded})
		time.Sleep(time.Second)
		asleep = time.Hour
		r.Lease.Confirm(sent.drawn, examineProof(r, answer, sent))
		if r.Lease.Within(replica.LeaseTime) {
			t.Error("a statement of an hour ago is taken for one of just now")
		}
	})
}

func TestATrustedBoxSignsNothingThatItKnewBeforeItsOwnSuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openReplica(t)
		booted := time.Now()
		var asleep time.Duration
		r.Lease.Suspensions = suspension.NewMeter(func() time.Duration { return time.Since(booted) + asleep })
		r.Lease.Confirm(time.Now(), time.Now())
		if signStatement(r, new(beats), proof.Challenge{1}, time.Now()).Seal == nil {
			t.Fatal("it signs nothing while it is fresh")
		}
		time.Sleep(time.Second)
		asleep = time.Hour
		if signStatement(r, new(beats), proof.Challenge{1}, time.Now()).Seal != nil {
			t.Error("it vouches for what it knew an hour ago")
		}
	})
}

func TestATrustedBoxSignsNoHearsay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := openReplica(t)
		proven := time.Now()
		time.Sleep(time.Second)
		r.Lease.Hear(time.Now(), time.Now(), proven)
		signed := signStatement(r, new(beats), proof.Challenge{1}, time.Now())
		if signed.Seal == nil || signed.Statement.CompleteAt(time.Now()).After(proven) {
			t.Errorf("it signed %+v, and has proof only of its start", signed.Statement)
		}
	})
}
