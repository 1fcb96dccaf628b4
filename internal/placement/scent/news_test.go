package scent

import (
	"reflect"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func FuzzNewsSurvivesTheWire(f *testing.F) {
	sample := batch{origin: "s0-1", ring: 2, chunkTime: 52 * chunkTimeGrain, items: []item{
		{piece: object.Piece{Version: 900, Index: 77}, held: 5},
		{piece: object.Piece{Version: 12}, held: 15, wanted: true},
	}}
	wire := sample.append(nil)
	if got, err := parse(wire); err != nil || !reflect.DeepEqual(got, []batch{sample}) {
		f.Fatalf("sent %v, got %v, %v", sample, got, err)
	}
	f.Add(sample.append(wire))
	f.Add(wire[:len(wire)-1])
	f.Fuzz(func(t *testing.T, in []byte) {
		batches, _ := parse(in)
		for _, b := range batches {
			if again, err := parse(b.append(nil)); err != nil || !reflect.DeepEqual(again, []batch{b}) {
				t.Errorf("%v came back as %v, %v", b, again, err)
			}
		}
	})
}
