package chain

import (
	"reflect"
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestARunThatWouldGrowTooMuchIsSentPlainAndRefusedPacked(t *testing.T) {
	for _, commandBytes := range []int{1, 4000} {
		var run Run
		for position := range object.Version(1000) {
			run.Entries = append(run.Entries, Entry{Position: position, Command: append([]byte{Compact}, make([]byte, commandBytes)...)})
		}
		if got, err := wire.Decode[Run](wire.Encode(run)); err != nil || !reflect.DeepEqual(got, run) {
			t.Errorf("an honest box's run was lost: %v", err)
		}
		packed, _ := pack(run.Entries)
		for _, sent := range [][]byte{packed, packed[:len(packed)/2], []byte("not deflate")} {
			if got, err := wire.Decode[Run](wire.Encode(sentRun{Packed: sent})); err == nil {
				t.Errorf("%d bytes became %d entries", len(sent), len(got.Entries))
			}
		}
	}
}
