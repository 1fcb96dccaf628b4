package publish_test

import (
	"syscall"
	"testing"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
)

func TestThreeSoundBoxesAmongManyReadOnlyDisksTakeEveryPublish(t *testing.T) {
	for name, sites := range map[string]int{"enough to use up the retries": 4, "more than one publish may fail on": 10} {
		t.Run(name, func(t *testing.T) {
			scenario(t, sites, 4, roomy, func(t *testing.T, n *custodytest.Network) {
				for _, box := range n.Names("s0-1", "s1-1", "s2-1") {
					n.Box(box).Disk.RefuseChanges(syscall.EROFS)
				}
				n.Publish(200, 100)
				n.Box("s2-1").Disk.RefuseChanges(syscall.EROFS)
				expectRefusal(t, n, n.Upload(100), object.NotNow)
				n.Box("s3-0").Disk.RefuseChanges(nil)
				n.Publish(1, 100)
			})
		})
	}
}

// A disk that takes nothing stays the emptiest, and so would be the first choice for ever.
func TestReadOnlyDisksAreNotPreferredForBeingEmpty(t *testing.T) {
	scenario(t, 40, 4, roomy, func(t *testing.T, n *custodytest.Network) {
		for _, box := range n.Names()[40:] {
			n.Box(box).Disk.RefuseChanges(syscall.EROFS)
		}
		n.Publish(60, 100)
	})
}
