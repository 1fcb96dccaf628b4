package expect

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestWhatIsExpectedIsServedInACutAfterTwiceTheDiskWasRead(t *testing.T) {
	r := startSmall(t)
	others := r.publish("clips/", 120, 2*mb)
	match := append(r.publish("match/tonight/", 3, 12*mb), r.publish("match/tonight/photos/", 60, 30_000)...)
	r.expect("match/tonight/")
	harness.Must(t, r.isExplained(match[0].Name, true))

	// A later version, and new names.
	match[0] = r.publisher.Publish(match[0].Name, harness.Noise("recut", 9*mb))
	match = append(match, r.publish("match/tonight/late/", 6, mb)...)
	r.must("expect", "match/tonight/", "--wait")
	r.churn(others)
	r.Cut(venue)
	r.serves(r.boxes, match)

	for _, b := range r.boxes {
		b.Kill()
		b.Start()
	}
	r.Heal()
	for _, b := range r.boxes {
		b.AwaitReady()
	}
	harness.AwaitVisible(t, r.boxes, r.publisher.Publish("clips/healed", []byte("yes")), time.Now())
	r.churn(others)
	r.servesInACut(r.boxes, match)
}

func TestASiteMakesUpForADeadAPausedAndAnEmptiedBox(t *testing.T) {
	r := startSmall(t)
	match := append(r.publish("match/", 3, 5*mb), r.publish("match/clips/", 24, mb)...) // half of two of the disks
	r.expect("match")

	r.boxes[0].Kill()
	r.must("expect", "match", "--wait")
	r.servesInACut(r.boxes[1:], match)

	r.boxes[0].Wipe()
	r.boxes[0].Start()
	r.boxes[0].AwaitReady()
	r.must("expect", "match", "--wait")
	r.servesInACut(r.boxes, match)

	r.boxes[2].Pause()
	r.must("expect", "match", "--wait")
	r.servesInACut(r.boxes[:2], match)
	r.boxes[2].Resume()
}

func TestWaitOutlastsACutAndNamesTheSilentSite(t *testing.T) {
	r := start(t)
	match := r.publish("match/", 6, mb)
	r.Cut(venue)
	r.must("expect", "match/", "--sites", "s[23]", "--for", "2m")
	harness.Within(t, harness.RepairedIn, "the list names the site", func() error {
		if said := r.must("expect"); !regexp.MustCompile(`s2 .* whole\n.* s3 .* silent`).MatchString(said) {
			return fmt.Errorf("it says: %s", said)
		}
		return nil
	})
	r.refuses("lapsed", "expect", "match/0", "--sites", venue, "--for", "2s", "--wait")
	r.Heal()
	r.must("expect", "match/", "--wait")
	r.servesInACut(r.boxes, match)
}

func TestReleasesAndTheirCompressedFormsAreExpected(t *testing.T) {
	r := start(t)
	r.expect("safety") // before anything is published
	page := func(release string) []byte { return bytes.Repeat([]byte("<p>Leave by gate "+release+"</p>\n"), 5000) }
	servesInACut := func(release string) {
		t.Helper()
		r.must("expect", "safety", "--wait")
		r.Cut(venue)
		for _, encoding := range []string{"br", "gzip", ""} {
			answer := r.boxes[0].Get("safety/exits.html", "Accept-Encoding", encoding)
			harness.Must(t, answer.Has(http.StatusOK))
			if got := answer.Header.Get("Content-Encoding"); got != encoding || got == "" && !bytes.Equal(answer.Body, page(release)) {
				t.Errorf("release %s in %q came as %d bytes in %q", release, encoding, len(answer.Body), got)
			}
		}
		r.Heal()
	}
	for _, release := range []string{"A", "B"} {
		r.must("deploy", harness.WriteFolder(t, map[string][]byte{"exits.html": page(release)}), "safety")
		servesInACut(release)
	}
	r.must("rollback", "safety")
	servesInACut("A")
	harness.Must(t, r.isExplained("safety/exits.html", true))
}

func TestAnExpectationLapsesOrIsWithdrawn(t *testing.T) {
	r := start(t)
	clip := r.publish("match/", 1, mb)[0]
	isForgotten := func() error { return r.isExplained(clip.Name, false) }
	r.expect("match/")
	harness.Must(t, r.isExplained(clip.Name, true))
	r.must("expect", "--withdraw", "match/")
	harness.Within(t, harness.RepairedIn, "the withdrawal", isForgotten)
	r.refuses("no expectation", "expect", "--withdraw", "match/")

	r.expect("match/")
	harness.Must(t, r.isExplained(clip.Name, true))
	r.must("expect", "match/", "--sites", venue, "--for", "1s")
	harness.Within(t, harness.RepairedIn, "the lapse", isForgotten)
	if said := r.must("expect"); strings.Contains(said, "match") {
		t.Errorf("it is still listed: %s", said)
	}
}

func TestMoreThanHalfOfTheRoomIsRefusedAndCrowdsNothingOut(t *testing.T) {
	r := startSmall(t)
	r.publish("match/a/", 36, mb)
	r.publish("match/b/", 36, mb)
	r.refuses("half of its room", "expect", "match/", "--sites", "*", "--for", "1h")
	r.must("expect", "match/a/", "--sites", venue, "--for", "1h")
	r.refuses("half of its room", "expect", "match/b/", "--sites", venue, "--for", "1h")
	r.expect("match/a/1") // it takes no more room
	r.expect("safety/")

	r.publish("match/a/more/", 48, mb)
	r.refuses("has no room for", "expect", "match/a/", "--wait")
	if said, _ := r.run("status"); !strings.Contains(said, "No room for all that is expected at s3") {
		t.Errorf("status says: %s", said)
	}
	exits := r.publish("safety/", 6, mb)
	r.must("expect", "safety/", "--wait")
	r.servesInACut(r.boxes, exits)
}

func TestBadOrUnauthorisedExpectationsAreRefused(t *testing.T) {
	r := start(t)
	r.refuses("no site matches", "expect", "match/", "--sites", "arena*", "--for", "1h")
	r.refuses("glob", "expect", "match/", "--sites", "s[", "--for", "1h")
	r.refuses("a second or more", "expect", "match/", "--sites", venue, "--for", "-1h")
	r.refuses("a prefix and its sites", "expect", "match/", "--for", "1h")
	r.refuses("a prefix and its sites", "expect", "--sites", venue)
	r.refuses("bucket", "expect", "No Bucket/", "--sites", venue, "--for", "1h")

	r.must("bucket", "staff", "--private")
	r.expect("staff/rota")
	for _, role := range []string{"observer", "publisher"} {
		token := regexp.MustCompile(`TIDEWATER_TOKEN=(\S+)`).FindStringSubmatch(r.must("token", "create", "--role", role))[1]
		for _, args := range [][]string{{"expect", "match/", "--sites", venue, "--for", "1h"}, {"expect", "--withdraw", "staff/rota"}} {
			if said, err := r.runAs(token, args...); err == nil {
				t.Errorf("a %s may %v: %s", role, args, said)
			}
		}
		if said, _ := r.runAs(token, "expect"); strings.Contains(said, "rota") {
			t.Errorf("a %s sees a private prefix: %s", role, said)
		}
	}
}

func TestANewVersionComesWithNobodyAsking(t *testing.T) {
	r := start(t)
	r.expect("boards/")
	board := r.publisher.Publish("boards/platform-1", harness.Noise("board", 3*mb))
	harness.Within(t, harness.RepairedIn, "the venue's copy", func() error {
		var where struct{ Copies []harness.Copy }
		harness.Must(t, r.publisher.Admin("/v1/where/"+board.Name+"?site="+venue, &where))
		var held int64
		for _, c := range where.Copies {
			held += c.Bytes
		}
		if held != 3*mb {
			return fmt.Errorf("its boxes have %d bytes", held)
		}
		return nil
	})
	r.servesInACut(r.boxes, []harness.Object{board})
}

func TestABoxThatReturnsInACutGetsWhatItMissedFromItsStandIn(t *testing.T) {
	r := start(t)
	r.expect("match/")
	r.boxes[0].Stop()
	match := append(r.publish("match/", 3, 12*mb), r.publish("match/photos/", 12, 30_000)...)
	r.must("expect", "match/", "--wait")
	r.Cut(venue)
	r.boxes[0].Start()
	harness.Within(t, harness.RepairedIn, "the returned box's catalogue", func() error {
		return r.boxes[0].Get(match[len(match)-1].Name).Is(match[len(match)-1])
	})
	r.serves(r.boxes, match)
}

func TestAPageThatCannotBeHadGetsTheReleasesOwn503(t *testing.T) {
	r := start(t)
	files := map[string][]byte{"503.html": []byte("<p>Ask a steward</p>"), "timetable.html": []byte("<p>10:15</p>")}
	r.must("deploy", harness.WriteFolder(t, files), "www")
	r.must("bucket", "www", "--host", "www.example")
	r.must("deploy", harness.WriteFolder(t, files), "former")
	r.expect("former/503.html")
	delete(files, "503.html")
	r.must("deploy", harness.WriteFolder(t, files), "former")
	r.expect("www/503.html")
	r.Cut(venue)

	page := r.boxes[0].Get("timetable.html", "Host", "www.example", "Accept", "text/html")
	harness.Must(t, page.Has(http.StatusServiceUnavailable))
	if string(page.Body) != "<p>Ask a steward</p>" || page.Header.Get("Retry-After") == "" || page.Header.Get("Cache-Control") != "no-store" {
		t.Errorf("a browser got %q, with %v", page.Body, page.Header)
	}
	for name, accepts := range map[string]string{"www/timetable.html": "*/*", "former/timetable.html": "text/html"} {
		refusal := r.boxes[0].Get(name, "Accept", accepts)
		harness.Must(t, refusal.Has(http.StatusServiceUnavailable))
		if got := refusal.Header.Get("Content-Type"); got != "application/problem+json" {
			t.Errorf("%s, for %s, was refused as %s", name, accepts, got)
		}
	}
}
