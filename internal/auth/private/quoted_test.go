package private

import (
	"testing"

	"harborline.example/tidewater/internal/api"
)

func TestAPlayerMaySendItsLinksCookieInQuotes(t *testing.T) {
	g, _ := newGate()
	text, _ := inQuery(signed(t, g, "paid/final/").RawQuery)
	proof := api.Proof{Cookies: `$Version="1"; ` + cookiePrefix + `x="` + text + `";$Path="/paid/final/"`}
	if err := g.Admit("paid/final/0.ts", proof); err != nil {
		t.Error(err)
	}
}
