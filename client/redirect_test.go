package client

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestARedirectsTargetIsNotToldOfASignedLink(t *testing.T) {
	var told string
	elsewhere := serving(t, func(w http.ResponseWriter, r *http.Request) {
		told = fmt.Sprint(r.URL, r.Header)
		holding(map[string]uint64{"/moved": 7})(w, r)
	})
	rider := patientClientOf(t, serving(t, redirecting(nil, elsewhere+"/moved")))
	_, _, err := rider.Get(t.Context(), "o/latest", ReadOptions{Signature: "sig=secret"})
	if err != nil || strings.Contains(told, "secret") {
		t.Errorf("the other host was sent %s: %v", told, err)
	}
}

func TestKnownIssueARedirectToTheSamePathAtAnotherSiteIsFollowed(t *testing.T) {
	elsewhere := strings.Replace(serving(t, holding(map[string]uint64{"/o/latest": 7})), "127.0.0.1", "localhost", 1)
	rider := clientOf(t, serving(t, redirecting(nil, elsewhere+"/o/latest")))
	rider.Remember("o/latest", 20)
	if _, _, err := rider.Get(t.Context(), "o/latest", ReadOptions{}); err != nil {
		t.Skipf("known bug: redirect-to-the-same-path-locks-the-clients-out: %v", err)
	}
	t.Fatal("the known bug is gone: make this an ordinary test, and take it out of docs/known-issues.md")
}
