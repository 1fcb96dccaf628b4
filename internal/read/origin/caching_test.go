package origin

import (
	"io"
	"maps"
	"net/http"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

const (
	monday  = "Mon, 03 Sep 2001 10:00:00 GMT"
	tuesday = "Tue, 04 Sep 2001 10:00:00 GMT"
)

func TestWhich304sConfirmACopy(t *testing.T) {
	rec := object.Record{Size: 4, ContentType: "text/plain", Meta: map[string]string{object.MetaCacheControl: "max-age=5"}}
	dated := object.Origin{LastModified: tuesday}
	strong := object.Origin{ETag: `"1"`, LastModified: tuesday}
	weak := object.Origin{ETag: `W/"1"`, LastModified: tuesday}
	for _, c := range []struct {
		last object.Origin
		sent http.Header
		want bool
	}{
		{last: dated, sent: http.Header{"Last-Modified": {tuesday}}, want: true},
		{last: dated, sent: http.Header{"Last-Modified": {monday}}},
		{last: dated, sent: http.Header{}},
		{last: dated, sent: http.Header{"Last-Modified": {tuesday}, "Etag": {`"2"`}}},
		{last: strong, sent: http.Header{}, want: true},
		{last: strong, sent: http.Header{"Etag": {`W/"1"`}, "Last-Modified": {monday}}, want: true},
		{last: strong, sent: http.Header{"Etag": {`"2"`}}},
		{last: weak, sent: http.Header{"Etag": {`W/"1"`}, "Last-Modified": {monday}}},
		{last: strong, sent: http.Header{"Content-Type": {"text/plain"}, "Content-Length": {"4"}}, want: true},
		{last: strong, sent: http.Header{"Content-Type": {"text/javascript"}}},
		{last: strong, sent: http.Header{"Content-Length": {"5"}}},
		{last: strong, sent: http.Header{"Content-Encoding": {"gzip"}}},
		{last: strong, sent: http.Header{"Cache-Control": {"max-age=4"}}, want: true},
		{last: strong, sent: http.Header{"Cache-Control": {"max-age=5, must-revalidate"}}},
	} {
		if got := confirms(c.sent, &rec, stored{Origin: c.last}, time.Now()); got != c.want {
			t.Errorf("for %+v, a 304 with %v gives %v", c.last, c.sent, got)
		}
	}
}

func TestAFileWithNoLifetimeLastsATenthOfItsAgeAndMinutesAtMost(t *testing.T) {
	now := time.Unix(1e9, 0).UTC()
	for age, want := range map[time.Duration]time.Duration{
		-time.Hour: minLifetime, 0: minLifetime, 10 * time.Minute: time.Minute, 1000 * time.Hour: maxGuess,
	} {
		h := http.Header{"Last-Modified": {now.Add(-age).Format(http.TimeFormat)}}
		_, after304 := refreshed(stored{Origin: object.Origin{IsShareable: true, LastModified: h.Get("Last-Modified")}}, http.Header{}, now)
		if got := lifetime(h, now, guess(h, now)); got != want || after304 != want {
			t.Errorf("at %v old it lasts %v, and %v after a 304", age, got, after304)
		}
	}
}

func TestAReaderWhoAsksForACheckShortensOnlyAGuessedLifetime(t *testing.T) {
	for control, isChecked := range map[string]bool{"": true, "public": true, "max-age=3600": false} {
		for _, wantsCheck := range []bool{false, true} {
			l, reader := newLoner(t)
			l.menu = fetchedAgo(7, time.Minute)
			l.menu.Origin.IsShareable = true
			l.menu.Meta = map[string]string{object.MetaCacheControl: control}
			answer, err := reader.Open(t.Context(), api.Query{Name: menu, WantsCheck: wantsCheck})
			if err != nil || answer.Stale != (isChecked && wantsCheck) { // this box has no puller
				t.Errorf("with %q and a check %v, stale is %v (%v)", control, wantsCheck, answer.Stale, err)
			}
		}
	}
}

func TestALifetimeThatCountsDownMakesNoVersionAndStillReachesReaders(t *testing.T) {
	for _, etag := range []string{`"1"`, ""} {
		sent := http.Header{"Etag": {etag}, "Cache-Control": {"max-age=600"}, "Content-Type": {"text/plain"}}
		r, box := newPuller(t, func(w http.ResponseWriter, r *http.Request) {
			maps.Copy(w.Header(), sent)
			if r.Header.Get("If-None-Match") != "" {
				w.WriteHeader(http.StatusNotModified)
			}
			io.WriteString(w, "soup")
		})
		q := question{name: menu}
		if _, err := r.pull(t.Context(), q, object.Record{}); err != nil {
			t.Fatal(err)
		}
		rec, _ := box.Newest(menu)
		rec.Origin = &object.Origin{ETag: etag, Server: object.OriginServer(box.Bucket("old").Origin), IsShareable: true}
		sent.Set("Cache-Control", "max-age=30")
		v, err := r.pull(t.Context(), q, rec)
		if err != nil || v.Version != rec.Version || v.For > 30*time.Second {
			t.Fatalf("with the ETag %q, it got %+v (%v)", etag, v, err)
		}
		answer, _ := r.dated(api.Answer{Record: rec}, &api.Query{}, q, v, false)
		if got := answer.Record.Meta[object.MetaCacheControl]; got != "max-age=30" || rec.Meta[object.MetaCacheControl] != "max-age=600" {
			t.Errorf("readers get %q, and the record has %v", got, rec.Meta)
		}
	}
}

func TestAnAnswerThatMayNotBeReusedStaysSoAfterABare304(t *testing.T) {
	now := time.Now()
	for _, first := range []http.Header{{"Vary": {"Origin, *"}}, {"Expires": {"0"}}, {"Pragma": {"no-cache"}}} {
		last := stored{Origin: object.Origin{IsShareable: true, LastModified: monday, ToCDNs: unsentDirectives(first, now)}}
		if _, holds := refreshed(last, http.Header{}, now); holds != minLifetime {
			t.Errorf("after %v it lasts %v", first, holds)
		}
	}
}

func TestACrowdAtAPrivateRedirectIsBoundedAndIsNotTakenForAScan(t *testing.T) {
	r, _ := newPuller(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "private")
		http.Redirect(w, r, "/today", http.StatusFound)
	})
	l := r.limitsOf("old")
	l.ownRedirects = newRate(2*missBurst, 0.01)
	given := 0
	for range 3 * missBurst {
		if v, err := r.verdictOn(t.Context(), question{name: menu}, asker{box: "kiosk-0"}); err == nil && v.OneReaders != nil {
			given++
		}
	}
	if given < missBurst || given > 2*missBurst || !l.misses.allows("kiosk-0", time.Now()) {
		t.Errorf("%d were given, or new keys are now refused", given)
	}
}
