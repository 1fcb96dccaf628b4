package publish_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
)

func TestOneReleaseMakesRoomForOnePublishOnceOnlyTheRoomForARepairIsLeft(t *testing.T) {
	scenario(t, 8, 3, 6000, func(t *testing.T, n *custodytest.Network) {
		boxes := n.Names()
		var err error
		for i := 0; err == nil; i++ {
			_, err = n.Try(boxes[i%len(boxes)], n.Upload(1000))
			time.Sleep(time.Second) // for the next publisher to hear of it
		}
		if object.AsRefusal(err).Reason != object.NoRoom {
			t.Fatal(err)
		}
		rec := n.Log.Records()[0]
		if _, err := n.Box("s0-0").Publisher.Release(t.Context(), rec.Name, rec.Version); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		n.Publish(1, 1000)
	})
}
