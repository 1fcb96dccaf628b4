package buckets

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/lab/harness"
)

func TestAnS3Undo(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	n.startOrigin("old", echo)
	n.startOrigin("moved", echo)
	box := n.Boxes[0]
	client := s3Client(box, n.token("--bucket", "old", "--bucket", "moved", "--bucket", "own"))
	undo := func(t *testing.T, name string) {
		t.Helper()
		bucket, key, _ := strings.Cut(name, "/")
		listed, err := client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &bucket, Prefix: &key, MaxKeys: new(int32(1))})
		harness.Must(t, err)
		erasure := &s3.DeleteObjectInput{Bucket: &bucket, Key: &key}
		if len(listed.Versions) > 0 {
			erasure.VersionId = listed.Versions[0].VersionId
		} else {
			erasure.VersionId = listed.DeleteMarkers[0].VersionId
		}
		_, err = client.DeleteObject(t.Context(), erasure)
		harness.Must(t, err)
	}

	t.Run("gives a name back to its origin", func(t *testing.T) {
		harness.Must(t, says(box.Get("old/fetched"), []byte("/fetched")))
		for _, key := range []string{"/fetched", "/never-fetched"} {
			box.Publish("old"+key, []byte("a mistake"))
			undo(t, "old"+key)
			undo(t, "old"+key) // as a tool does that clears markers away
			harness.Must(t, says(box.Get("old"+key), []byte(key)))
		}
	})
	t.Run("leaves a takedown until its purge", func(t *testing.T) {
		harness.Must(t, box.Delete("old/leak").Has(http.StatusNoContent))
		box.Publish("old/leak", []byte("a mistake"))
		undo(t, "old/leak")
		undo(t, "old/leak")
		harness.Must(t, box.Get("old/leak").Has(http.StatusNotFound))
		n.command("purge", "old/leak")
		harness.Must(t, says(box.Get("old/leak"), []byte("/leak")))
	})
	t.Run("serves again what a former origin left", func(t *testing.T) {
		harness.Must(t, says(box.Get("moved/left"), []byte("/left")))
		n.command("bucket", "moved", "--origin", "")
		box.Publish("moved/left", []byte("a mistake"))
		undo(t, "moved/left")
		harness.Must(t, says(box.Get("moved/left"), []byte("/left")))
	})
	t.Run("leaves a file that is erased by its new number", func(t *testing.T) {
		box.Publish("own/menu", []byte("soup"))
		original := fmt.Sprint("own/menu?version=", box.Get("own/menu").Version())
		box.Publish("own/menu", []byte("a mistake"))
		undo(t, "own/menu")
		repeat := box.Get("own/menu").Version()
		refusal := box.Delete(original)
		if refusal.Status != http.StatusConflict || !strings.Contains(string(refusal.Body), fmt.Sprint("version ", repeat)) {
			t.Errorf("erasing the old number got %d: %s", refusal.Status, refusal.Body)
		}
		harness.Must(t, box.Delete(fmt.Sprint("own/menu?version=", repeat)).Has(http.StatusNoContent))
		if left := box.Get(original); left.Status == http.StatusOK {
			t.Errorf("the old number still gives %q", left.Body)
		}
	})
}
