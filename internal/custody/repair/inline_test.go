package repair

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestBoxesWithTheSameDemandCopiesDoNotAllAuditOneHolderFirst(t *testing.T) {
	audited := map[object.Version]*auditedCopy{}
	for v := range object.Version(101) { // holder0 has two, and each other holder one
		audited[v] = &auditedCopy{untried: []roster.Box{roster.Box(fmt.Sprint("holder", v%100))}}
	}
	asked := map[roster.Box]int{}
	for range 4000 {
		box, _ := new(Repairer).nextInLine(audited, true)
		asked[box]++
	}
	if asked["holder0"] > 200 || len(asked) < 90 { // about 80 and 100 are expected
		t.Errorf("of 4,000 boxes, %d began with the same holder, and %d holders were asked", asked["holder0"], len(asked))
	}
}
