package publish_test

import (
	"slices"
	"syscall"
	"testing"

	"harborline.example/tidewater/internal/custody/custodytest"
)

func TestACommittedPublishIsAcknowledgedThoughItsHoldersDisksThenFail(t *testing.T) {
	scenario(t, 5, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		refuseChanges := func(err error) {
			for _, box := range n.Names() {
				n.Box(box).Disk.RefuseChanges(err)
			}
		}
		n.Log.Refuse(func() (commit bool, _ error) {
			refuseChanges(syscall.EROFS)
			return true, nil
		})
		// Each box publishes before it has heard of the name's last version.
		for _, box := range slices.Repeat(n.Names(), 4) {
			upload := n.Upload(100)
			upload.Name = "menus/today"
			_, err := n.Box(box).Publisher.Publish(t.Context(), upload)
			refuseChanges(nil)
			if err != nil {
				t.Fatal(err)
			}
		}
	})
}
