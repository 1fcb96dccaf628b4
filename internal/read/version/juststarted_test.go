package version

import (
	"errors"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestABoxThatHasJustStartedServesNoVersionThatItKnowsToBeOld(t *testing.T) {
	e := Evidence{LagSigns: LagSigns{Advertised: 2, Awake: time.Second, Opinion: object.Changed}}
	e.Waited = Age{Wall: EvidenceLife, Listened: EvidenceLife}
	var symptom error
	switch step := describe(Decide(Query{Name: "b/map"}, history("p"), e)); step {
	case "serve 1 stale":
		symptom = errors.New("after 5 s it serves the old one, marked stale")
	case "wait", "not now":
	default:
		t.Fatalf("its step is: %s", step)
	}
	knownbug.Expect(t, "started-box-owes-no-new-version", symptom)
}
