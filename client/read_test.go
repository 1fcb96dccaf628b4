package client

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// holdingBox sends interim answers for so long, and then its name.
func holdingBox(t *testing.T, name string, hold time.Duration) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Prefer") == "" {
			t.Error("the client did not ask the box to wait")
		}
		for until := time.Now().Add(hold); time.Now().Before(until) && r.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			w.WriteHeader(http.StatusProcessing)
		}
		w.Header().Set(headerVersion, "1")
		w.Write([]byte(name))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestAHeldReadStaysAtItsBoxForAsLongAsItWasAskedToWait(t *testing.T) {
	for scenario, c := range map[string]struct {
		hold, wait time.Duration
		want       string
	}{
		"the box answers in time": {hold: 2 * time.Second, wait: time.Minute, want: "first"},
		"the box never answers":   {hold: time.Hour, wait: time.Second, want: "second"},
	} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			rider, err := New(Config{Boxes: []string{holdingBox(t, "first", c.hold), holdingBox(t, "second", 0)}, NoDiscovery: true})
			if err != nil {
				t.Fatal(err)
			}
			body, _, err := rider.Get(t.Context(), "maps/north", ReadOptions{Wait: c.wait})
			if err != nil || string(body) != c.want {
				t.Errorf("got %q and %v, want %q", body, err, c.want)
			}
		})
	}
}
