package origin

import (
	"net/http"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestHowLongAnAnswerLasts(t *testing.T) {
	now := time.Unix(1e9, 0).UTC()
	for _, c := range []struct {
		header http.Header
		want   time.Duration
	}{
		{http.Header{}, briefly},
		{http.Header{"Cache-Control": {"public, Max-Age=60"}, "Age": {"15"}}, 45 * time.Second},
		{http.Header{"Cache-Control": {"max-age=60", "s-maxage=5"}}, 5 * time.Second},
		{http.Header{"Cache-Control": {"max-age=60, no-cache"}}, minLifetime},
		{http.Header{"Cache-Control": {"max-age=soon"}}, minLifetime},
		{http.Header{"Cache-Control": {"max-age=60"}, "Age": {"15, 3"}}, 45 * time.Second},
		{http.Header{"Cache-Control": {"max-age=60"}, "Vary": {"*"}}, minLifetime},
		{http.Header{"Cache-Control": {"max-age=60"}, "Vary": {"Accept-Encoding, *"}}, minLifetime},
		{http.Header{"Cache-Control": {"max-age=60"}, "Vary": {"Origin", "*,Cookie"}}, minLifetime},
		{http.Header{"Cache-Control": {"max-age=60"}, "Date": {now.Add(-41 * time.Second).Format(http.TimeFormat)}}, 20 * time.Second},
		{http.Header{"Cache-Control": {"max-age=60"}, "Date": {now.Add(time.Hour).Format(http.TimeFormat)}}, time.Minute},
		{http.Header{"Pragma": {"no-cache"}}, minLifetime},
		{http.Header{"Expires": {""}}, minLifetime},
		{http.Header{"Expires": {"0"}}, minLifetime},
		{http.Header{"Expires": {now.Format(http.TimeFormat)}, "Date": {now.Add(-time.Minute).Format(http.TimeFormat)}}, minLifetime},
		{http.Header{"Expires": {now.Add(2 * time.Minute).Format(http.TimeFormat)}, "Date": {now.Add(time.Minute).Format(http.TimeFormat)}}, time.Minute},
	} {
		if got := lifetime(c.header, now, briefly); got != c.want {
			t.Errorf("%v lasts %v, want %v", c.header, got, c.want)
		}
	}
}

func TestAnAllowanceHoldsAScanToItsRate(t *testing.T) {
	a := allowance{burst: 60, perSecond: 10}
	granted := 0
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

func TestWhereARedirectSendsReaders(t *testing.T) {
	top, _ := locate("http://old.example/static", "")
	asked, _ := locate("http://old.example/static", "a/b")
	for location, want := range map[string]object.Redirect{
		"c":                              {Location: "a/c", InBucket: true},
		"http://OLD.example/static/?x#y": {Location: "?x#y", InBucket: true},
		"/static/a%2Fb":                  {Location: "a%2Fb", InBucket: true},
		"/statics/c":                     {Location: "/statics/c"},
		"../../login":                    {Location: "/login"},
		"https://old.example/static/c":   {Location: "https://old.example/static/c"},
		"//new.example/static/c":         {Location: "//new.example/static/c"},
	} {
		got, err := redirectOf(0, location, top, asked)
		if err != nil || *got != want {
			t.Errorf("%s gives %+v (%v), want %+v", location, got, err, want)
		}
	}
}

func TestEverySpellingOfTheOriginsOwnAddressLeadsIntoTheBucket(t *testing.T) {
	for _, c := range []struct{ origin, location, want string }{
		{origin: "http://old.example:80/s", location: "http://old.example/s/d/", want: "d/"},
		{origin: "http://old.example/s", location: "HTTP://old.example.:080/s/d/", want: "d/"},
		{origin: "https://old.example:443/s", location: "//old.example/s/d/", want: "d/"},
		{origin: "https://old.example/s", location: "http://old.example/s/d/", want: "d/"},
		{origin: "http://[2001:db8:0::1]/s", location: "http://[2001:DB8::1]:80/s/d/", want: "d/"},
		{origin: "http://old.example/~é", location: "/%7e%c3%a9/d/", want: "d/"},
		{origin: "http://old.example", location: "http://old.example?a", want: "?a"},
		{origin: "http://old.example/s", location: "http://old.example:443/s/d/"},
		{origin: "http://old.example/s/t", location: "/s%2Ft/u/d"},
		{origin: "https://old.example/s", location: "http://old.example/s/d"},
	} {
		top, _ := locate(c.origin, "")
		asked, _ := locate(c.origin, "d")
		got, err := redirectOf(0, c.location, top, asked)
		if err != nil || got.InBucket != (c.want != "") || got.InBucket && got.Location != c.want {
			t.Errorf("%+v gives %+v (%v)", c, got, err)
		}
	}
}

func TestAMalformedCacheControlStillKeepsAnAnswerPrivate(t *testing.T) {
	for value, isShared := range map[string]bool{
		"private; max-age=0":           false,
		"no-cache; no-store":           false,
		"max-age=60 private":           false,
		`max-age=60, note="a, private`: false,
		`private="Set-Cookie", public`: false,
		"public; max-age=60":           true,
		`note="is not private"`:        true,
	} {
		why := whyNotShared(http.StatusOK, http.Header{"Cache-Control": {value}})
		if (why == "") != isShared {
			t.Errorf("%s gives %q", value, why)
		}
	}
}

func TestAMalformedCacheControlLastsNoLongerThanItSays(t *testing.T) {
	for value, want := range map[string]time.Duration{
		"public; max-age=60":       time.Minute,
		`max-age = "60"`:           time.Minute,
		"max-age=60, max-age=3600": time.Minute,
		"max-age=3600, max-age=60": time.Minute,
		"no-cache; max-age=60":     minLifetime,
	} {
		if got := lifetime(http.Header{"Cache-Control": {value}}, time.Time{}, briefly); got != want {
			t.Errorf("%s lasts %v, want %v", value, got, want)
		}
	}
}

func TestWhichAnswersMayNotBeServedStale(t *testing.T) {
	for control, want := range map[directives]bool{
		"":                                   false,
		"public, max-age=60":                 false,
		"max-age=60, Must-Revalidate":        true,
		"proxy-revalidate":                   true,
		"no-cache":                           true,
		"max-age=60, stale-if-error=0":       true,
		"s-maxage=60":                        true,
		"s-maxage=60, stale-if-error=86400":  false,
		"must-revalidate, stale-if-error=60": true,
	} {
		if got := control.staleFor() == 0; got != want {
			t.Errorf("%q gives %v", control, got)
		}
	}
}

func TestExpiresIsKeptAsAMaxAgeUnlessThereIsOne(t *testing.T) {
	now := time.Unix(1e9, 0).UTC()
	for control, want := range map[string]string{"": "max-age=60", "public": "public, max-age=60", "max-age=5": "max-age=5"} {
		_, meta, err := keptHeaders(http.Header{"Cache-Control": {control}, "Expires": {now.Add(time.Minute).Format(http.TimeFormat)}}, now)
		if err != nil || meta[object.MetaCacheControl] != want {
			t.Errorf("%q is kept as %v (%v)", control, meta, err)
		}
	}
}

func TestWhatAnOriginTellsCDNsCanShortenALifetimeOrForbidSharing(t *testing.T) {
	for want, h := range map[time.Duration]http.Header{
		minLifetime:     {"Cache-Control": {"max-age=600"}, "Cdn-Cache-Control": {"no-cache"}},
		5 * time.Second: {"Cache-Control": {"s-maxage=600"}, "Cdn-Cache-Control": {"max-age=5"}},
		6 * time.Second: {"Surrogate-Control": {"max-age=6"}},
		7 * time.Second: {"Cache-Control": {"max-age=7"}, "Netlify-Cdn-Cache-Control": {"max-age=600"}},
	} {
		if got := lifetime(h, time.Now(), briefly); got != want {
			t.Errorf("%v lasts %v", h, got)
		}
	}
	for _, h := range []http.Header{{"Cdn-Cache-Control": {"max-age=5", "private"}}, {"Cloudflare-Cdn-Cache-Control": {"no-store"}}} {
		if whyNotShared(http.StatusOK, h) == "" {
			t.Errorf("%v is shared", h)
		}
	}
}
