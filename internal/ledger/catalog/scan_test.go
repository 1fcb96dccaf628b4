package catalog

import (
	"errors"
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestAScanOfAnOriginPushesOutNothingThatOthersRead(t *testing.T) {
	s := newSite(t, "http://old", 4*megabyte)
	published := s.put("logo.png", megabyte)
	popular := s.pull("index.html", megabyte)
	for i := range 10 {
		s.answers(s.pull(fmt.Sprint("archive/", i), megabyte), 0)
	}
	_, isKept := s.Lookup(published.Position)
	if !isKept {
		t.Fatal("a publisher's version made way")
	}
	var symptom error
	_, isKept = s.Lookup(popular.Position)
	if !isKept {
		s.fetchesAgain("index.html", true)
		symptom = errors.New("the home page must be fetched again")
	}
	knownbug.Expect(t, "scan-pushes-out-fetched-objects", symptom)
}
