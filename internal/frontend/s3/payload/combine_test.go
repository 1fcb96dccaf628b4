package payload

import (
	"crypto/rand"
	"encoding/base64"
	"testing"
)

func TestAJoinedCRCIsThatOfThePiecesEndToEnd(t *testing.T) {
	for _, algorithm := range []string{"crc32", "crc32c", "crc64nvme"} {
		checksumOf := func(data []byte) Checksum {
			h, _ := Checksum{Algorithm: algorithm}.NewHash()
			h.Write(data)
			return Checksum{Algorithm: algorithm, Value: base64.StdEncoding.EncodeToString(h.Sum(nil))}
		}
		joined, _ := Checksum{Algorithm: algorithm}.NewJoinedCRC()
		var whole []byte
		for _, size := range []int64{0, 1, 7, 0, 65_536, 1_000_003} {
			piece := make([]byte, size)
			rand.Read(piece)
			whole = append(whole, piece...)
			if !joined.Add(checksumOf(piece), size) || joined.Checksum() != checksumOf(whole) {
				t.Errorf("%s of %d bytes is %v, want %v", algorithm, len(whole), joined.Checksum(), checksumOf(whole))
			}
		}
		if joined.Add(Checksum{}, 1) {
			t.Errorf("%s took a piece that has no checksum", algorithm)
		}
	}
}
