package catalog

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestOnlyAnswersNearAnElectionOutlastTheirTicketsAndTheOldestGoFirst(t *testing.T) {
	c := open(t)
	c.do(BeginFormat(Format4, 0))
	refuse := func(id byte) (isRemembered func() bool) {
		upload := object.UploadID{id}
		until := c.Summary().Tick + 1
		c.do(Command{Op: OpPublish, Until: until, Record: object.Record{Name: "b/a", Upload: upload}, Condition: object.Never()})
		return func() bool {
			_, isSettled := c.Settlement(upload, until)
			return isSettled
		}
	}
	pass := func(ticks int) {
		for range ticks {
			c.do(Command{Op: OpTick})
		}
	}
	pass(2 * LongestTicketTicks)
	calm := refuse(1)
	pass(3)
	before := refuse(2)
	c.do(Command{Op: OpLead})
	after := refuse(3)
	pass(3)
	if calm() || !before() || !after() {
		t.Fatalf("remembered: in a calm %t, before an election %t, and after it %t", calm(), before(), after())
	}

	crowded := c.Summary()
	crowded.Verdicts = maxVerdicts + 2 // the oldest is the format entry's
	c.mirrorSummary(crowded)
	pass(1)
	if before() || !after() {
		t.Errorf("remembered past the limit: the older %t, and the newer %t", before(), after())
	}
}

func TestARefusalWithTheLongestTicketIsRememberedAcrossAnElection(t *testing.T) {
	const ticks = 69 // of 256 MiB, behind 256 other writes
	c := open(t)
	c.do(BeginFormat(Format5, 0))
	upload := object.UploadID{1}
	until := c.Summary().Tick + ticks
	c.do(Command{Op: OpPublish, Until: until, Record: object.Record{Name: "b/a", Upload: upload}, Condition: object.Never()})
	c.do(Command{Op: OpLead})
	for range ticks + 2 {
		c.do(Command{Op: OpTick})
	}
	if _, isSettled := c.Settlement(upload, until); !isSettled {
		t.Error("it is forgotten, so its bytes would be adopted")
	}
}
