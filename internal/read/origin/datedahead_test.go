package origin

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestKnownIssueAFileThatIsDatedAheadIsNotFetchedWholeEachSecond(t *testing.T) {
	now := time.Unix(1e9, 0).UTC()
	// refreshOf gives the lifetime of a file of some age, and whether the next request for it can get a 304.
	refreshOf := func(age time.Duration) (lifetime time.Duration, isConditional bool) {
		h := http.Header{"Etag": {`"5f-2a"`}, "Date": {now.Format(http.TimeFormat)}, "Last-Modified": {now.Add(-age).Format(http.TimeFormat)}}
		var kept object.Origin
		kept.ETag, kept.LastModified = validatorsOf(h)
		return guess(h, now), len(conditions(kept, 0, 0)) > 0
	}
	if lifetime, isConditional := refreshOf(24 * time.Hour); lifetime < briefly || !isConditional {
		t.Fatalf("a day-old file lasts %v, and can be confirmed: %t", lifetime, isConditional)
	}
	var symptom error
	if lifetime, isConditional := refreshOf(-time.Hour); lifetime <= time.Second && !isConditional {
		symptom = fmt.Errorf("its lifetime is %v, and its ETag is not kept", lifetime)
	}
	knownbug.Expect(t, "origin-file-dated-ahead-is-fetched-whole-each-second", symptom)
}
