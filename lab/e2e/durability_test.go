package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestAnAcknowledgedObjectIsOnTheFloorIsReadEverywhereAndSurvivesTheDeathOfEveryBox(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2)
	var objects []harness.Object
	for i, size := range []int{1000, 65_537, 1 << 20, 5_000_001, 50_000_000} {
		name := fmt.Sprintf("sizes/%d", size)
		o := n.Boxes[i].Publish(name, harness.Noise(name, size))
		acknowledged := time.Now()
		harness.Must(t, harness.OnFloor(n.Boxes, o))
		harness.AwaitVisible(t, n.Boxes, o, acknowledged)
		objects = append(objects, o)
	}
	// The last is acknowledged just before the end, with no time to spread.
	objects = append(objects, n.Boxes[5].Publish("sizes/last", harness.Noise("last", 1000)))

	for _, b := range n.Boxes {
		b.Pause() // so that they die as if at one instant
	}
	for _, b := range n.Boxes {
		b.Kill()
	}
	harness.Must(t, harness.OnFloor(n.Boxes, objects...))
	for _, b := range n.Boxes {
		b.Start()
	}
	for _, b := range n.Boxes {
		b.AwaitReady()
	}
	readEverywhere(t, n.Boxes, objects...)
	if next := n.Boxes[0].Publish("sizes/last", []byte("again")); next.Version <= objects[len(objects)-1].Version {
		t.Errorf("version %d was given after %d", next.Version, objects[len(objects)-1].Version)
	}
}

func TestTheFloorIsRepairedAfterALostDiskAnOldDiskAndRot(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2, "--idle-after", idleAfter)
	objects := publishSome(n.Boxes, "first", 8, 100_000)
	whole := func() error { return harness.OnFloor(n.Boxes, objects...) }

	founder := n.Boxes[0] // it must rejoin its network, and not found another
	founder.Kill()
	founder.Wipe()
	founder.Start()
	harness.Within(t, harness.RepairedIn, "repair after a lost disk", whole)
	founder.AwaitReady()

	b := n.Boxes[2]
	backup := filepath.Join(t.TempDir(), "backup")
	b.Kill()
	harness.Must(t, os.CopyFS(backup, os.DirFS(b.DataDir)))
	b.Start()
	b.AwaitReady()
	objects = append(objects, publishSome(n.Boxes, "second", 8, 100_000)...)
	b.Kill()
	b.Wipe()
	harness.Must(t, os.CopyFS(b.DataDir, os.DirFS(backup)))
	b.Start()
	harness.Within(t, harness.RepairedIn, "repair after an old disk", whole)
	b.AwaitReady()

	rotten := n.Boxes[0].Publish("third/rotten", harness.Noise("rotten", 300_000))
	holder := harness.Holders(n.Boxes, rotten)[0]
	file, err := os.OpenFile(holder.FloorFile(rotten.Bytes), os.O_WRONLY, 0)
	harness.Must(t, err)
	_, err = file.WriteAt([]byte{^rotten.Bytes[200_000]}, 200_000)
	harness.Must(t, err)
	file.Close()
	objects = append(objects, rotten)
	readEverywhere(t, []*harness.Box{holder}, rotten)
	harness.Within(t, harness.RepairedIn, "repair after rot", whole)

	readEverywhere(t, n.Boxes, objects...)
}
