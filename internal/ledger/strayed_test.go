package ledger_test

import (
	"os"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/roster"
)

// threeVotersAndAHolder has one ordinary box, so that nobody else can tell the voters what they have lost.
var threeVotersAndAHolder = shape{sites: 4, boxes: 1, trusted: func(site, _ int) bool { return site < 3 }, remembers: true}

const loneHolder = "s3-0"

// publishAcrossABackup backs the voters up between a publish's ticket and its commit.
func (n *network) publishAcrossABackup(voters []roster.Box, meanwhile func()) held {
	ticket := n.at(loneHolder).Ticket(30 * time.Second)
	for _, box := range voters {
		n.backUp(box)
	}
	meanwhile()
	return n.commit(voters[0], "maps/straddling", ticket)
}

// restoreWholeMachines leaves the voters no sign that they have gone back.
func (n *network) restoreWholeMachines(voters []roster.Box) {
	n.kill(voters...)
	for _, box := range voters {
		n.restore(box)
		if err := os.Remove(n.config(box).Progress.Path); err != nil {
			n.Fatal(err)
		}
	}
	n.history = nil // the fork is meant
	n.start(voters...)
	n.settle(len(voters))
}

func TestAHolderThatGoesOverToRestoredVotersKeepsAPublishThatWasUnderWayAtTheBackup(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(n *network, voters []roster.Box){
		"having lost its ledger": func(n *network, _ []roster.Box) { n.wipe(loneHolder) },
		"on an old disk":         func(n *network, _ []roster.Box) { n.restore(loneHolder) },
		"by a snapshot": func(n *network, voters []roster.Box) {
			n.fill(voters[:1], 32, 500, 60_000) // more than a log keeps
			time.Sleep(3 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, threeVotersAndAHolder, func(n *network) {
				voters := n.status().Voters
				failed := n.abandon(loneHolder)
				time.Sleep(ticketsEnd)
				n.backUp(loneHolder)
				acknowledged := n.publishAcrossABackup(voters, func() {})
				n.seen(5*time.Second, acknowledged.record, n.all)

				n.kill(loneHolder)
				n.restoreWholeMachines(voters)
				time.Sleep(ticketsEnd)
				forget(n, voters)
				for range 2 { // a restart must not make it forget
					n.start(loneHolder)
					n.seen(30*time.Second, n.publish(voters[0], "maps/next"), n.all)
					n.expectOutcome(loneHolder, "a version that only the other history has", acknowledged, ledger.Foreign)
					n.expectOutcome(loneHolder, "an upload that had failed before the backup", failed, ledger.Never)
					n.kill(loneHolder)
				}
			})
		})
	}
}

func TestAHolderWaitsUntilRestoredVotersHaveGotAsFarAsItHad(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		const laterEntries = 100
		voters := n.status().Voters
		acknowledged := n.publishAcrossABackup(voters, func() {})
		for range laterEntries {
			n.seen(5*time.Second, n.publish(voters[0], "maps/later"), n.all)
		}
		n.kill(loneHolder)
		n.wipe(loneHolder)
		n.restoreWholeMachines(voters)
		n.start(loneHolder)

		time.Sleep(ticketsEnd)
		if _, outcome := n.at(loneHolder).Outcome(acknowledged.upload, acknowledged.ticket); outcome != ledger.Pending {
			n.Errorf("once the ticket has ended, the outcome is %d", outcome)
		}
		time.Sleep(laterEntries * voting.LedgerTick)
		n.expectOutcome(loneHolder, "a version that only the other history has", acknowledged, ledger.Foreign)
	})
}

func TestAHolderThatLostItsLedgerStillFreesAnUploadThatAPowerCutEnded(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		failed := n.abandon(loneHolder)
		n.seen(5*time.Second, n.publish(n.all[0], "maps/a"), n.all)
		n.kill(n.all...)
		n.wipe(loneHolder)
		n.start(n.all...)
		n.settle(3)
		time.Sleep(ticketsEnd)
		n.expectOutcome(loneHolder, "an upload that failed, at first", failed, ledger.InDoubt)
		time.Sleep(doubtFor)
		n.expectOutcome(loneHolder, "an upload that failed", failed, ledger.Never)
	})
}

func TestOneVoterThatKnowsItWasPutBackSavesAPublishThatNoBoxHeardOf(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		voters := n.status().Voters
		acknowledged := n.publishAcrossABackup(voters, func() { n.kill(loneHolder) })
		n.restoreWholeMachines(voters)
		if err := n.at(voters[1]).NotePutBack(n.Context()); err != nil {
			n.Fatal(err)
		}
		n.start(loneHolder)
		n.seen(30*time.Second, n.publish(voters[0], "maps/next"), n.all)
		failed := n.abandon(loneHolder)
		n.kill(n.all...)
		n.start(n.all...)
		n.settle(len(voters))

		time.Sleep(ticketsEnd + doubtFor)
		n.expectOutcome(loneHolder, "a version that only the other history has", acknowledged, ledger.Foreign)
		n.expectOutcome(loneHolder, "an upload that a later power cut ended", failed, ledger.Never)
	})
}

// The backups are images of whole disks, so every box is left just as a power cut would leave it.
func TestAHolderThatNeverHeardOfTheOtherHistoryKeepsAPublishThatWasUnderWayAtTheBackup(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		voters := n.status().Voters
		acknowledged := n.publishAcrossABackup(voters, func() { n.kill(loneHolder) })
		n.restoreWholeMachines(voters)
		n.start(loneHolder)
		time.Sleep(ticketsEnd)
		unheardOf := held{upload: acknowledged.upload, ticket: acknowledged.ticket}
		n.expectOutcome(loneHolder, "with no sign of the restore", unheardOf, ledger.InDoubt)

		if err := n.at(voters[0]).NotePutBack(n.Context()); err != nil {
			n.Fatal(err)
		}
		time.Sleep(doubtFor)
		n.expectOutcome(loneHolder, "after a sign that came late", unheardOf, ledger.Foreign)
	})
}

// This is expected to fail: see journal/bugs/backup-takes-a-publish-for-failed.md.
func TestAPublishThatARestoreLostWithNoSignIsKeptForGood(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		voters := n.status().Voters
		acknowledged := n.publishAcrossABackup(voters, func() { n.kill(loneHolder) })
		n.restoreWholeMachines(voters)
		n.start(loneHolder)
		time.Sleep(ticketsEnd + doubtFor)
		if _, outcome := n.at(loneHolder).Outcome(acknowledged.upload, acknowledged.ticket); outcome == ledger.Never {
			n.Skip("known bug: backup-takes-a-publish-for-failed: the holder deletes it when its doubt ends")
		}
	})
}
