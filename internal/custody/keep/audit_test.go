package keep

import (
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
)

func TestASuspicionThatIsRaisedDuringAnAuditOutlastsThatAuditsAllClear(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := &TrustedHolder{self: roster.Member{Box: "keeper"}}
		k.audits.init()
		k.suspect(7, k.self.Box)
		underWay := k.audits.due()[7]
		k.suspect(7, k.self.Box) // as when a distrusted box is named after the audit has read the holders
		k.audits.finish(underWay, true)

		time.Sleep(clearedFor)
		again := k.audits.due()[7]
		if again == nil {
			t.Fatal("the second suspicion was never looked into")
		}
		k.audits.finish(again, true)
		time.Sleep(clearedFor)
		if len(k.audits.due()) > 0 {
			t.Error("it was audited a third time")
		}
	})
}
