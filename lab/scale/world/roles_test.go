package world

import (
	"io"
	"testing"
)

func TestTwoSizesFailWhenAVotersTrafficDiffersByOverAFifth(t *testing.T) {
	figures := func(role string, work Work) Figures {
		phase := Phase{Name: phaseFault, Roles: []Group{{Name: role, Mean: work}}}
		return Figures{Options: Options{Starve: 0.2}, Phases: []Phase{phase}}
	}
	small := Work{Messages: 100, Handshakes: 0.05}
	for _, c := range []struct {
		role  string
		large Work
		fails bool
	}{
		{role: roleVoters, large: Work{Messages: 119, Handshakes: 0.1}},
		{role: roleVoters, large: Work{Messages: 121}, fails: true},
		{role: roleLeader, large: Work{Messages: 100, Handshakes: 1}, fails: true},
		{role: roleOrdinary, large: Work{Messages: 121}},
	} {
		err := CompareSizes(io.Discard, figures(c.role, small), figures(c.role, c.large))
		if (err != nil) != c.fails {
			t.Errorf("%s with %+v: %v", c.role, c.large, err)
		}
	}
}
