package span

import (
	"fmt"
	"testing"
)

func TestARobbedMachineIsChosenLastHoweverFastAndDealtWhatIsLeftOfIt(t *testing.T) {
	machines, err := ParseMachines("robbed 0.3 20\nslow 0 4\n\nuntried\nfast 0.05 9\n")
	if err != nil {
		t.Fatal(err)
	}
	chosen, spare, err := Choose(machines, 2)
	if got := fmt.Sprint(chosen, len(spare), err); got != "[slow 0.000 4.00 untried 0.000 8.00] 2 <nil>" {
		t.Errorf("the choice was %s", got)
	}
	chosen, _, _ = Choose(machines, 0)
	if len(chosen) != 3 {
		t.Errorf("the sound machines were %v", chosen)
	}
	chosen, _, _ = Choose(machines, 4)
	if len(chosen) != 4 || chosen[0].String() != "robbed 0.300 14.00" {
		t.Errorf("when all were needed, the choice was %v", chosen)
	}
	if _, _, err := Choose(machines, 5); err == nil {
		t.Error("five machines were found among four")
	}
}

func TestAHostsFileWithABadLineIsRefused(t *testing.T) {
	for _, text := range []string{"a b", "a b c", "a 0 0", "a NaN 8", "a 0 8 9"} {
		if _, err := ParseMachines(text); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}

func TestAMachineThatSeemsFastIsDealtLittleMoreAndOneThatSeemsSlowLess(t *testing.T) {
	got := believedCores([]Machine{{Cores: 11}, {Cores: 5}, {Cores: 8}})
	if fmt.Sprint(got) != "[9 5 8]" {
		t.Errorf("they are dealt by %v", got)
	}
}
