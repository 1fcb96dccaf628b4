package rules

import (
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestARuleWithAPastedCharacterFailsItsDeployButNoRollback(t *testing.T) {
	const deny = "\n  X-Frame-Options: DENY\n"
	for files, isTaken := range map[object.RuleFiles]bool{
		{Headers: "/*\u200b" + deny}:                                   false,
		{Headers: "/\u2060admin/*" + deny}:                             false,
		{Headers: "/a\u00a0b" + deny}:                                  false,
		{Headers: "/\uff0a" + deny}:                                    false,
		{Headers: "/*\ufe0f" + deny}:                                   false,
		{Headers: "/*\n  X-Frame-Options: DENY\u200e"}:                 false,
		{Headers: "/*\n  Cache-Control: no\u2013store"}:                false,
		{Headers: "/*\n  Content-Security-Policy: img-src \u2018self"}: false,
		{Redirects: "/old\u00ad /new"}:                                 false,
		{Redirects: "/old https://bü_cher.example/"}:                   false,
		{Redirects: "/old /new\u200b 301"}:                             false,
		{Headers: "\ufeff/menü/%E2%80%8C # \u200b" + deny}:             true,
		{Headers: "/*\n  X-Cook: Zoë"}:                                 true,
		{Redirects: "/old\u00a0/new"}:                                  true,
	} {
		if _, err := Parse(files, nil); (err == nil) != isTaken {
			t.Errorf("%+q gives %v", files, err)
		}
		if err := CheckReleased(files); err != nil {
			t.Errorf("a rollback to %+q gives %v", files, err)
		}
	}
}

func TestATargetsHostNameIsSentAsDNSHasIt(t *testing.T) {
	route := Stored(object.RuleFiles{Redirects: "/a https://bücher.example:8443/b?c"}).RouteAt("", "/a")
	if got := route.Host + route.Path + route.Query; got != "https://xn--bcher-kva.example:8443/b?c" {
		t.Errorf("it leads to %s", got)
	}
}
