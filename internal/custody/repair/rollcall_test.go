package repair

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestARollCallInAnOutageDialsEveryLastHolderAndFewOthers(t *testing.T) {
	sets := []object.Copyset{
		{Versions: 1, Holders: []roster.Box{"gone-a", "gone-b", "last"}},
		{Versions: 1, Holders: []roster.Box{"gone-a", "warm", "far"}},
	}
	for i := range 500 {
		sets = append(sets, object.Copyset{Versions: 1, Holders: []roster.Box{"gone-a", roster.Box(fmt.Sprint("far-", i)), "far"}})
	}
	chosen := chooseForRollCall(sets, func(box roster.Box) standing {
		isGone := strings.HasPrefix(string(box), "gone")
		return standing{isMissing: isGone, isWard: true, needsDial: !isGone && box != "warm"}
	})
	for _, box := range []roster.Box{"gone-a", "gone-b", "last", "warm"} {
		if !slices.Contains(chosen, box) {
			t.Errorf("%s was not looked into", box)
		}
	}
	far := slices.DeleteFunc(chosen, func(box roster.Box) bool { return !strings.HasPrefix(string(box), "far") })
	if len(far) != dialsBesideMissing {
		t.Errorf("%d other boxes were dialled", len(far))
	}
}
