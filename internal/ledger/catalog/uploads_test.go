package catalog

import (
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A box deletes a floor copy whose upload no record mentions, so the shortcut must follow the encoding.
func TestAnEncodedRecordMentionsItsUploadWhateverComesBeforeIt(t *testing.T) {
	upload := object.UploadID{6, 0x50, 7}
	encoded := wire.Encode(object.Record{Name: "b/" + uploadField + "x", Version: 6, Size: 0x0650, Upload: upload})
	if !mentionsAny(encoded, map[object.UploadID]bool{upload: true}) {
		t.Error("its own upload was not found")
	}
	if mentionsAny(encoded, map[object.UploadID]bool{{1}: true}) {
		t.Error("another was found")
	}
}
