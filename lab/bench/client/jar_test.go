package client

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestAJarReplacesEndsAndExpiresCookies(t *testing.T) {
	var j jar
	now := time.Now()
	for _, step := range []struct {
		set  []string
		want string // a second later
	}{
		{[]string{"a=1", "ab=2; Max-Age=31536000", "c=3; Max-Age=2"}, "a=1; ab=2; c=3"},
		{[]string{"a=4"}, "a=4; ab=2"},
		{[]string{"a=; Max-Age=0", "d=5; Max-Age=1", "d=6", "e=; Max-Age=0"}, "ab=2; d=6"},
		{[]string{"ab=; Expires=Thu, 01 Jan 1970 00:00:00 GMT"}, "d=6"},
	} {
		j.keep((&http.Response{Header: http.Header{"Set-Cookie": step.set}}).Cookies(), now)
		now = now.Add(time.Second)
		if got := j.header(now); got != step.want {
			t.Errorf("after %q the jar has %q, want %q", step.set, got, step.want)
		}
	}
}

func TestAFullJarDropsItsOldestCookie(t *testing.T) {
	var j jar
	for i := range mostCookies + 1 {
		j.keep([]*http.Cookie{{Name: fmt.Sprint("c", i), Value: "v"}}, time.Now())
	}
	if got := j.header(time.Now()); !strings.HasPrefix(got, "c1=v; ") || strings.Count(got, "=") != mostCookies {
		t.Errorf("got %q", got)
	}
}
