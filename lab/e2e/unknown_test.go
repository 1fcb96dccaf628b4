package e2e

import (
	"fmt"
	"net/http"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestABoxSaysThatANameDoesNotExistOnlyWhenItIsSure(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 4, 2)
	near := n.Box("s0-0")
	far := n.Box("s3-1")
	for i := range 10 {
		name := fmt.Sprint("menus/", i)
		harness.Must(t, far.Get(name).Refuses(http.StatusNotFound))
		near.Publish(name, []byte("chowder"))
		harness.Must(t, harness.Do(http.MethodHead, far.URL+"/"+name, nil).Has(http.StatusOK))
	}

	// For some seconds the far box still takes itself for fresh.
	n.Cut("s3")
	o := publishSoon(t, near, "menus/new")
	patient := make(chan harness.Answer, 1)
	seen := fmt.Sprint(near.Get(o.Name).Version())
	go func() { patient <- far.Get(o.Name, "Prefer", "wait=25", "Tidewater-Min-Version", seen) }()
	harness.Must(t, far.Get(o.Name).Refuses(http.StatusServiceUnavailable))
	harness.Must(t, far.Get("menus/never", "Prefer", "wait=25").Refuses(http.StatusServiceUnavailable))
	n.Heal()
	harness.Must(t, (<-patient).Is(o))
	harness.Within(t, harness.VisibleIn, "a 404", func() error {
		return far.Get("menus/never").Refuses(http.StatusNotFound)
	})
}
