package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// A tool that syncs takes any file that is older than a version's date to have been sent.
func TestKnownIssueAVersionIsNotDatedAheadOnceTheVotersClocksAreRightAgain(t *testing.T) {
	const year = 365 * 24 * time.Hour
	var symptom error
	simulate(t, threeVotersAndAHolder, func(n *network) {
		voters := without(n.all, loneHolder)
		publishWithClocks := func(ahead time.Duration) time.Time {
			for _, voter := range voters[1:] {
				n.reboot(voter, ahead)
				time.Sleep(3 * voting.LedgerTick)
			}
			rec := n.publish(voters[0], "maps/a")
			return time.UnixMilli(rec.DateUnixMs())
		}
		publishWithClocks(year)
		date := publishWithClocks(0)
		if now := n.at(voters[0]).Now(); time.Until(now) > time.Minute {
			n.Fatalf("the voters still take it to be %v", now)
		}
		if time.Until(date) > time.Minute {
			symptom = fmt.Errorf("at %v it was dated %v", time.Now(), date)
		}
	})
	knownbug.Expect(t, "a-wrong-date-leaves-s3-sync-skipping-edits", symptom)
}
