package client

import (
	"bytes"
	"net/http"
	"slices"
	"testing"
)

func TestADownloadThatIsOvertakenWhileItSyncsReplacesNothing(t *testing.T) {
	versions := map[string]uint64{"/o/map": 7}
	rider := patientClientOf(t, serving(t, holding(versions)))
	var body bytes.Buffer
	var replaced []uint64
	r := &read{client: rider, method: http.MethodGet, name: "o/map", to: &body, empty: func() error { return nil }}
	r.sync = func() error {
		versions["/o/map"] = 8
		rider.Remember("o/map", 8) // as another download does
		return nil
	}
	r.replace = func() error {
		replaced = append(replaced, r.info.Version)
		return nil
	}
	if err := r.run(t.Context()); err != nil || !slices.Equal(replaced, []uint64{8}) {
		t.Errorf("the file was replaced by versions %v: %v", replaced, err)
	}
}
