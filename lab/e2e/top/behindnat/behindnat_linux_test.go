// Package behindnat runs an operator's commands on boxes that can only dial out.
package behindnat

import (
	"encoding/json"
	"errors"
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/observe/usage"
	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) { harness.MainOnPackets(m, "-nat=0.5") }

func TestABoxBehindNATIsCountedByTopAndDrainedFromATrustedBox(t *testing.T) {
	t.Setenv("TIDEWATER_WARM_PEERS", "4") // so that most pairs have no connection yet
	n := harness.Start(t, 6, 2)
	var objects []harness.Object
	for i := range 12 {
		objects = append(objects, n.Boxes[0].Publish(fmt.Sprint("maps/", i), harness.Noise(fmt.Sprint(i), 20_000)))
	}
	for _, b := range n.Boxes {
		harness.Must(t, b.Get(objects[0].Name).Is(objects[0]))
	}
	harness.Within(t, harness.VisibleIn, "every box is counted", func() error {
		var r usage.Report
		output := harness.MustRun(t, "top", "--json", "--dir", n.Dir)
		if json.Unmarshal([]byte(output), &r) != nil || r.Total.Reads != uint64(len(n.Boxes)) {
			return errors.New(output)
		}
		return nil
	})

	leaving := n.Box("s5-1")
	harness.MustRun(t, "drain", leaving.Name, "--dir", n.Dir, "--box", "s0-0")
	harness.Must(t, harness.OnFloor(n.Where(func(b *harness.Box) bool { return b != leaving }), objects...))
}
