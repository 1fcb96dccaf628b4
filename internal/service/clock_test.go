package service_test

import (
	"net/http"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/servicetest"
)

func TestAServiceIsToldTheNetworksDateAndNotItsMachines(t *testing.T) {
	n := newNetwork(t, time.Hour, "north-0")
	n.publish("app/script.wasm", servicetest.Script(t))
	n.dateAhead.Store(int64(time.Until(time.Date(2100, time.June, 1, 0, 0, 0, 0, time.UTC))))
	a := n.get("north-0", "app/script.wasm?year")
	for began := time.Now(); a.status == http.StatusServiceUnavailable && time.Since(began) < 5*time.Minute; { // while it compiles
		a = n.get("north-0", "app/script.wasm?year")
	}
	n.expect(a, http.StatusOK, "2100")
}
