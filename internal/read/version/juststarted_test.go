package version

import (
	"testing"
	"time"
)

func TestABoxThatHasJustStartedServesNoVersionThatItKnowsToBeOld(t *testing.T) {
	e := Evidence{LagSigns: LagSigns{Advertised: 2, Awake: time.Second, Opinion: Changed}}
	stepAfter := func(waited time.Duration) string {
		e.Waited = Age{Wall: waited, Listened: waited}
		return describe(Decide(Query{Name: "b/map"}, history("p"), e))
	}
	if step := stepAfter(EvidenceLife); step != "wait" {
		t.Errorf("after 5 s its step is: %s", step)
	}
	if step := stepAfter(ledgerWait); step != "not now" {
		t.Errorf("after 9 s its step is: %s", step)
	}
	e.Advertised = 0
	if step := stepAfter(ledgerWait); step != "serve 1 stale" {
		t.Errorf("once it is cut off its step is: %s", step)
	}
}
