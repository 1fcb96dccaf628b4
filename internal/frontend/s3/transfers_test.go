package s3

import (
	"net/http/httptest"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

type unsentRest struct{ api.Body }

func TestAToolThatKeepsRetryingIsToldToStopBeforeItsTransferIsForgotten(t *testing.T) {
	broke := time.Now()
	rest := httptest.NewRequest("GET", "/clips/tiles", nil)
	rest.Header.Set("Range", "bytes=2-")
	all := newTransfers()
	answer := api.Answer{Record: object.Record{Version: 7, Size: 6}, Span: object.Span{Length: 6}, First: []byte("aa"), Rest: unsentRest{}}
	all.watch(downloaderOf(rest, "clips/tiles"), &answer, broke)

	for after, want := range map[time.Duration]object.Reason{time.Second: object.NotNow, downloadPause / 2: object.ConditionFailed} {
		if err := all.admit(rest, "clips/tiles", 6, broke.Add(after)); err == nil || object.AsRefusal(err).Reason != want {
			t.Errorf("after %v it got %v", after, err)
		}
	}
}
