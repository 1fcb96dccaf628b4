package backup

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

// serveS3 opens a store at a server of the test's own. answer is told how often the same request has come before.
func serveS3(t *testing.T, answer func(w http.ResponseWriter, before int)) Store {
	var mu sync.Mutex
	seen := map[string]int{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		before := seen[r.URL.Path]
		seen[r.URL.Path]++
		mu.Unlock()
		answer(w, before)
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	return must(Open("s3://backups/net"))
}

func TestOnlyARefusalShowsThatAnS3BucketIsPrivate(t *testing.T) {
	for _, status := range []int{200, 301, 400, 401, 403, 404, 501} {
		store := serveS3(t, func(w http.ResponseWriter, _ int) { w.WriteHeader(status) })
		isPublic, err := store.IsPublic(t.Context(), networkBlob)
		isPrivate := err == nil && !isPublic
		if isPrivate != (status == http.StatusUnauthorized || status == http.StatusForbidden) {
			t.Errorf("status %d gave %v, %v", status, isPublic, err)
		}
	}
}

func TestAStoreThatCallsOnlyUnsignedRequestsMalformedIsPrivate(t *testing.T) {
	store := serveS3(t, func(w http.ResponseWriter, before int) {
		w.WriteHeader([]int{http.StatusBadRequest, http.StatusOK}[before])
	})
	isPublic, err := store.IsPublic(t.Context(), networkBlob)
	if isPublic || err != nil {
		t.Errorf("got %v, %v", isPublic, err)
	}
}

func TestAnUploadToS3HasTheChecksumThatObjectLockNeeds(t *testing.T) {
	serveS3(t, nil) // for its credentials
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Content-MD5") != "kAFQmDzST7DWlj99KOF/cg==" {
			w.WriteHeader(http.StatusBadRequest)
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	err := must(Open("s3://backups/net")).Put(t.Context(), "blob", strings.NewReader("abc"))
	if err != nil {
		t.Error(err)
	}
}

func TestEveryTransferOutlastsAnS3OutageThatAllMeetTogether(t *testing.T) {
	store := serveS3(t, func(w http.ResponseWriter, before int) {
		w.WriteHeader([]int{http.StatusServiceUnavailable, http.StatusTooManyRequests, http.StatusOK}[min(before, 2)])
	})
	var puts errgroup.Group
	for i := range MaxTransfers {
		puts.Go(func() error { return store.Put(t.Context(), fmt.Sprint(i), strings.NewReader("bytes")) })
	}
	if err := puts.Wait(); err != nil {
		t.Error(err)
	}
}

func TestABlobThatS3BreaksOffIsReadAgain(t *testing.T) {
	const blob = "the whole blob"
	store := serveS3(t, func(w http.ResponseWriter, before int) {
		w.Header().Set("Content-Length", fmt.Sprint(len(blob)))
		io.WriteString(w, blob[:min(len(blob), 3+before*len(blob))])
	})
	got, err := readBlob(t.Context(), store, networkBlob)
	if string(got) != blob || err != nil {
		t.Errorf("it read %q: %v", got, err)
	}
}
