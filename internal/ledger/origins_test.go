package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestWhatManyBucketsFetchLeavesRoomOnTheFloor(t *testing.T) {
	const (
		floorBytes = 30 << 20
		tenthBytes = floorBytes / 10
		clipBytes  = tenthBytes / 16
	)
	simulate(t, shape{sites: 3, boxes: 1, diskBytes: floorBytes}, func(n *network) {
		l := n.at("s1-0")
		commit := func(name string, size int64, from *object.Origin) {
			r := draft(object.Name(name))
			r.Size = size
			r.Origin = from
			if _, err := l.Commit(n.Context(), r, object.Condition{}, l.Ticket(time.Minute)); err != nil {
				n.Fatal(err)
			}
		}
		var totalBytes int64
		for i := range 12 {
			bucket := fmt.Sprint("old", i)
			if err := l.Configure(n.Context(), bucket, object.BucketChange{Origin: new("http://origin.test")}); err != nil {
				n.Fatal(err)
			}
			for key := range 18 {
				commit(fmt.Sprint(bucket, "/", key), clipBytes, &object.Origin{LifetimeMs: 1000})
			}
			used, _ := l.Usage(bucket)
			if i < 5 && used != tenthBytes {
				n.Errorf("%s has %d bytes, though there is room for its tenth", bucket, used)
			}
			totalBytes += used
		}
		if totalBytes > floorBytes*2/3 {
			n.Errorf("they have %d of the floor's %d bytes", totalBytes, floorBytes)
		}
		commit("old11/ours", tenthBytes-clipBytes, nil)
		commit("old11/more", clipBytes, &object.Origin{LifetimeMs: 1000})
	})
}
