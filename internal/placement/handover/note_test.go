package handover

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
)

func FuzzNotesThatDecodeSurviveBeingSentOn(f *testing.F) {
	read := placement.Range{Version: 1 << 40, Span: object.Span{Offset: 5e6, Length: 1e6}}
	notes := []note{{Range: read, site: "quay", forGateway: true}, {Range: read, site: "pier", forLead: true, chance: 1}}
	notes[0].Trail = 77
	if got, err := decode(encode(notes)); err != nil || !slices.Equal(got, notes) {
		f.Fatalf("%+v became %+v (%v)", notes, got, err)
	}
	f.Add(encode(notes))
	f.Add(encode(notes)[:30])
	f.Fuzz(func(t *testing.T, in []byte) {
		notes, err := decode(in)
		if err != nil {
			return
		}
		if again, err := decode(encode(notes)); err != nil || !slices.Equal(notes, again) {
			t.Errorf("%+v became %+v (%v)", notes, again, err)
		}
	})
}
