package origin

import (
	"net/http"
	"testing"
	"time"
)

func TestHowLongAnAnswerLasts(t *testing.T) {
	now := time.Unix(1e9, 0).UTC()
	for _, c := range []struct {
		header http.Header
		want   time.Duration
	}{
		{http.Header{}, defaultLifetime},
		{http.Header{"Cache-Control": {"public, Max-Age=60"}, "Age": {"15"}}, 45 * time.Second},
		{http.Header{"Cache-Control": {"max-age=60", "s-maxage=5"}}, 5 * time.Second},
		{http.Header{"Cache-Control": {"max-age=60, no-cache"}}, minLifetime},
		{http.Header{"Cache-Control": {"max-age=soon"}}, minLifetime},
		{http.Header{"Expires": {"0"}}, minLifetime},
		{http.Header{"Expires": {now.Format(http.TimeFormat)}, "Date": {now.Add(-time.Minute).Format(http.TimeFormat)}}, time.Minute},
	} {
		if got := lifetime(c.header, now); got != c.want {
			t.Errorf("%v lasts %v, want %v", c.header, got, c.want)
		}
	}
}

func TestAKeyCannotLeaveTheOriginsPath(t *testing.T) {
	u, err := locate("http://old.example/static", `%2e%2e/..;/a\b?c#d @e`)
	if want := "http://old.example/static/%252e%252e/..%3B/a%5Cb%3Fc%23d%20@e"; err != nil || u.String() != want {
		t.Errorf("got %v (%v), want %s", u, err, want)
	}
}

func TestAnAllowanceHoldsAScanToItsRate(t *testing.T) {
	a, granted := allowance{burst: 60, perSecond: 10}, 0
	for now := time.Unix(1e9, 0); now.Unix() < 1e9+100; now = now.Add(time.Millisecond) {
		if a.left(now) {
			a.charge(now)
			granted++
		}
	}
	if granted != 60+100*10 {
		t.Errorf("%d were granted in 100 s", granted)
	}
}
