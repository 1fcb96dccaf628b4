package compress

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A roomyBucket takes any upload, and notes what the ledger would be told of its origin.
type roomyBucket struct {
	api.Publisher
	mu      sync.Mutex
	origins []*object.Origin
}

func (b *roomyBucket) Publish(_ context.Context, u api.Upload) (object.Record, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.origins = append(b.origins, u.Origin)
	return object.Record{Version: object.Version(len(b.origins))}, nil
}

// Every build counts a record that has an Origin, at its Size. One that went by EncodedBytes too would evict more than the others.
func TestAFetchIsCountedOnlyByFieldsThatEveryBuildReads(t *testing.T) {
	bucket := new(roomyBucket)
	text := bytes.Repeat([]byte("high water at noon\n"), 1000)
	fetch := api.Upload{Name: "b/a.txt", Size: -1, Body: bytes.NewReader(text), Origin: &object.Origin{LifetimeMs: 1000}}
	if _, err := Publisher(bucket, noQuota).Publish(t.Context(), fetch); err != nil {
		t.Fatal(err)
	}
	if len(bucket.origins) != 3 || slices.Contains(bucket.origins, nil) {
		t.Fatalf("a version and its two variants have the origins %v", bucket.origins)
	}
	for _, origin := range bucket.origins {
		if origin.EncodedBytes != 0 {
			t.Errorf("one counts for %d bytes that an earlier build doesn't see", origin.EncodedBytes)
		}
	}
}
