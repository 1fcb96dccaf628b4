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

func TestEveryAnswerThatARecoveryMayHaveChangedIsStaleUntilItIsConfirmed(t *testing.T) {
	r := newSite(t)
	page := "Accept: text/html"
	for range 3 {
		r.get("/index.html", atSite).want(200, "Tidewater-Stale: ") // which makes the answer ready
	}
	r.box.IsInDoubt.Store(true)
	r.publish("/other/name", "the recovery's entry")
	r.get("/index.html", atSite).want(200, "Tidewater-Stale: 1")
	r.get("/lost", atSite).want(404, "Tidewater-Stale: 1")
	r.get("/lost", atSite, page).want(200, "Tidewater-Stale: 1").wantBody("home")
	r.asAdmin("GET", "/-/list/app/", "").want(200, "Tidewater-Stale: 1")
	r.asAdmin("GET", "/-/versions/app/lost", "").want(200, "Tidewater-Stale: 1")
	r.asAdmin("GET", "/-/list/lost+found/", "").want(200, "Tidewater-Stale: ")

	r.box.IsInDoubt.Store(false)
	r.get("/lost", atSite).want(404, "Tidewater-Stale: ")
	r.get("/lost", atSite, page).want(200, "Tidewater-Stale: ")
}
