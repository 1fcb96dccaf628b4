package delivery_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestALeadStopsFetchingForARiderWhoHasLeft(t *testing.T) {
	l := line(4, 2)
	uplink := &thinUplink{slower: 40 * time.Millisecond}
	l.wrap = func(net peer.Network) peer.Network { return behindThinUplink{net, uplink} }
	scenario(t, l, func(r *rig) {
		const chunks = 32
		clip := r.publish("b/clip", chunks*object.ChunkBytes, "a0")
		time.Sleep(time.Hour)
		_, other := r.roles("d", clip.Name)
		answer, err := r.boxes[other].Reader.Open(r.t.Context(), api.Query{Name: clip.Name})
		if err != nil {
			r.t.Fatal(err)
		}
		answer.Rest.Close()
		time.Sleep(time.Minute)
		if crossed := r.asked("d", "a"); crossed > chunks/2 {
			t.Errorf("%d of its %d chunks crossed the uplink", crossed, chunks)
		}
		r.get(other, clip.Name)
		if crossed := r.asked("d", "a"); crossed > chunks+1 {
			t.Errorf("with the next read, %d chunks and lists of hashes had crossed", crossed)
		}
	})
}
