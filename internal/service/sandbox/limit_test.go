package sandbox

import (
	"context"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/service/guest"
	"harborline.example/tidewater/internal/service/servicetest"
)

// With no limit of time, which a starved machine might reach first.
func TestAModuleThatGrowsItsTablesIsStoppedForItsMemoryEveryTime(t *testing.T) {
	t.Parallel()
	p, err := newSandbox(t).Compile(t.Context(), "app", func(context.Context) ([]byte, error) { return []byte(servicetest.Tables), nil })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	for range 3 {
		w, err := p.acquire(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		_, _, err = w.exchange(t.Context(), guest.BoxMessage{Run: new(guest.Run)}, maxRunResidentBytes, nil)
		p.discard(w)
		if err == nil || !strings.Contains(err.Error(), "memory limit") {
			t.Errorf("it ended with %v", err)
		}
	}
}
