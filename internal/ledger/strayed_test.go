package ledger_test

import (
	"os"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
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
					n.expectOutcome(loneHolder, "a version that only the other history has", acknowledged, ledger.Orphaned)
					n.expectOutcome(loneHolder, "an upload that had failed before the backup", failed, ledger.Never)
					n.kill(loneHolder)
				}
			})
		})
	}
}

// The backups are images of whole disks, so every box is left just as a power cut would leave it.
func TestAPublishThatARestoreLostWithNoSignIsKeptForGood(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		voters := n.status().Voters
		acknowledged := n.publishAcrossABackup(voters, func() { n.kill(loneHolder) })
		n.restoreWholeMachines(voters)
		n.start(loneHolder)
		time.Sleep(time.Hour)
		n.expectOutcome(loneHolder, "before its adoption", acknowledged, ledger.Orphaned)
		draft := acknowledged.record
		draft.Version = 0
		n.offer(loneHolder, n.signed(voters[0], draft, acknowledged.ticket))
		n.expectOutcome(loneHolder, "after its adoption", acknowledged, ledger.Committed)
	})
}
