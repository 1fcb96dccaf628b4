package web_test

import "testing"

func TestASitesRedirectHasALocationInASCII(t *testing.T) {
	r := newRuledSite(t, "", "/card /menü.html?für=zwei#größe 301\n/old /new")
	r.get("/card", atSite).want(301, "Location: /men%C3%BC.html?f%C3%BCr=zwei#gr%C3%B6%C3%9Fe")
	r.get("/old?q=é%20", atSite).want(302, "Location: /new?q=%C3%A9%20")
}
