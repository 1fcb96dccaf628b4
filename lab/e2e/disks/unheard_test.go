package disks

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

func TestABoxThatIsTooFullToRecordAReleaseStillFreesItsFileAndServesAgain(t *testing.T) {
	t.Parallel()
	disk := harness.Mount(t, 96)
	n := harness.Start(t, 4, 1, "--trusted-sites", "3")
	publisher := n.Boxes[0]
	b := n.Boxes[3]
	b.Kill()
	disk.Take(b)
	b.Start()
	b.AwaitReady()
	var held []harness.Object
	harness.Within(t, repairedIn, "it holds two clips", func() error {
		name := "clips/" + rand.Text()
		if o := publisher.Publish(name, harness.Noise(name, 2_000_000)); b.FloorFile(o.Bytes) != "" {
			held = append(held, o)
		}
		if len(held) < 2 {
			return fmt.Errorf("it has %d", len(held))
		}
		return nil
	})
	harness.Within(t, repairedIn, "it can't record the ledger", func() error {
		disk.Fill()
		outgrowBlock(publisher)
		return harness.Do(http.MethodGet, b.AdminURL+"/readyz", nil).Has(http.StatusServiceUnavailable)
	})

	harness.Must(t, publisher.Delete(fmt.Sprint(held[0].Name, "?version=", held[0].Version)).Has(http.StatusNoContent))
	harness.Within(t, repairedIn, "it serves", func() error { return b.Get(held[1].Name).Is(held[1]) })
	if b.FloorFile(held[0].Bytes) != "" {
		t.Error("it still has the erased file")
	}
}
