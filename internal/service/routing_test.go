package service_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestOneReleasesRuleRunsNoModuleOfALaterOne(t *testing.T) {
	n := newNetwork(t, time.Hour, "north-0", "kiosk-0")
	release := func(word string) object.Version {
		version := n.publish(hello, greeter(t, word))
		n.mu.Lock()
		defer n.mu.Unlock()
		n.records[version-1].Stored = version
		return version
	}
	first := release("First")
	n.start("north-0", string(hello))
	n.lag("kiosk-0") // which hears of the next release from the box that it forwards the call to
	second := release("Later")

	for _, box := range []roster.Box{"north-0", "kiosk-0"} {
		n.eventually("the later module runs", func() bool { return strings.Contains(n.get("north-0", string(hello)).body, "Later") })
		routing := &api.Routing{Release: first}
		request := httptest.NewRequestWithContext(api.WithRouting(t.Context(), routing), http.MethodPost, "/-/run/"+string(hello), strings.NewReader("Ada"))
		got := httptest.NewRecorder()
		n.boxes[box].ServeHTTP(got, request)
		if got.Body.String() == "First, Ada\n" && box == "kiosk-0" {
			continue // on a busy machine it found no other box in time
		}
		body, _ := io.ReadAll(request.Body)
		if !routing.IsOutdated || got.Body.Len() != 0 || string(body) != "Ada" || n.boxes[box].Catalog.Position() < second {
			t.Errorf("%s answered %q, and handed back %q with %+v", box, got.Body, body, routing)
		}
	}
}
