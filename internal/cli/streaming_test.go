package cli

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"harborline.example/tidewater/internal/sys/knownbug"
)

// A pipeEnd counts what is written to it.
type pipeEnd struct{ total, largestWrite int }

func (p *pipeEnd) Write(data []byte) (int, error) {
	p.total += len(data)
	p.largestWrite = max(p.largestWrite, len(data))
	return len(data), nil
}

func TestKnownIssueAGetToStandardOutputNeverHasAllOfALargeVersionInMemory(t *testing.T) {
	film := make([]byte, 32<<20)
	var out pipeEnd
	err := runTo(t, &out, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Tidewater-Version", "7")
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(film))
	}, "get", "films/match")
	if err != nil || out.total != len(film) {
		t.Fatalf("it wrote %d bytes: %v", out.total, err)
	}
	var symptom error
	if out.largestWrite == len(film) {
		symptom = fmt.Errorf("it wrote all %d bytes from one buffer", len(film))
	}
	knownbug.Expect(t, "get-to-a-pipe-holds-the-whole-file-in-memory", symptom)
}
