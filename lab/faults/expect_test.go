//go:build faults

package faults

import (
	"net/http"
	"testing"
	"time"

	"harborline.example/tidewater/lab/faults/judge"
	"harborline.example/tidewater/lab/harness"
)

// Expectations are declared and withdrawn among the usual load, whose live/ names keep changing. After each storm a
// wait is followed by a cut, in which the site must serve all that stands expected.
func TestWhatIsExpectedThroughStormsIsServedInACutAfterAWait(t *testing.T) {
	const venue = "s3"
	tr := begin(t, 4, 2)
	expect := func(b *harness.Box, args ...string) (string, error) {
		return harness.Run(t, append([]string{"expect", "--admin-url", tr.trustedNear(b).AdminURL, "--token", tr.Token}, args...)...)
	}
	mustExpect := func(args ...string) {
		t.Helper()
		if said, err := expect(tr.Boxes[0], args...); err != nil {
			t.Fatalf("expect %v: %v: %s", args, err, said)
		}
	}
	mustExpect("safety/", "--sites", venue)
	tr.load()
	random := tr.newClient(judge.Nothing).random
	tr.newWorkers().every(2*time.Second, func() { // any may be refused
		url := tr.trustedNear(tr.somewhere(random)).AdminURL + "/v1/expectations"
		prefix := pick(random, []string{"live/", "live/fickle/", "shelf/", "safety/0/"})
		if random.IntN(3) == 0 {
			harness.Do(http.MethodDelete, url+"?prefix="+prefix, nil, "Authorization", "Bearer "+tr.Token)
		} else {
			harness.Do(http.MethodPut, url, []byte(`{"prefix":"`+prefix+`","sites":"s[23]","for_ms":20000}`), "Authorization", "Bearer "+tr.Token)
		}
	})
	var expected []saved
	for _, folder := range numbered("safety", 2) {
		expected = append(expected, tr.stock(folder, 20, mixed)...)
		tr.storm(40 * time.Second)
		mustExpect("safety/", "--wait")
		tr.cut(venue)
		for _, w := range expected {
			if read := tr.newClient(judge.Nothing).get(pick(tr.random, tr.Site(venue)), w.Name); read.Status != http.StatusOK {
				t.Errorf("in a cut after the wait, %s gave %d: %s", w.Name, read.Status, read.Note)
			}
		}
		tr.heal()
		tr.publish(tr.Boxes[0], "after/cut", 100)
		for _, b := range tr.Boxes {
			b.AwaitReady()
		}
		time.Sleep(judge.VisibleIn)
	}
	tr.finish()
}
