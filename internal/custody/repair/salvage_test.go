package repair_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
)

func TestAVersionWhoseCopiesEachHaveAnotherBadChunkIsMendedAfterARestart(t *testing.T) {
	for name, withoutHashes := range map[string]int{"all have their chunk hashes": 0, "only one has": 2} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 3, 1, func(t *testing.T, n *custodytest.Network) {
				rec := n.Publish(1, 4*object.ChunkBytes)[0]
				for i, box := range rec.Holders {
					n.Crash(box)
					n.Box(box).Disk.Rot(custodytest.Path(rec), i*object.ChunkBytes)
					if i < withoutHashes {
						n.Box(box).Disk.Delete(store.SidecarDir)
					}
				}
				for _, box := range rec.Holders {
					n.Restart(box)
				}
				time.Sleep(deadline)
				n.ExpectSettled()
			})
		})
	}
}
