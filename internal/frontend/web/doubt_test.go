package web_test

import "testing"

func TestARedirectIsStaleUntilARecoveryIsConfirmed(t *testing.T) {
	for isInDoubt, want := range map[bool]string{false: "", true: "1"} {
		r := newRuledSite(t, "", "/a /first")
		r.box.IsInDoubt.Store(isInDoubt)
		if got := r.get("/a", atSite).want(302).Header.Get("Tidewater-Stale"); got != want {
			t.Errorf("the mark is %q, and the doubt %v", got, isInDoubt)
		}
	}
}
