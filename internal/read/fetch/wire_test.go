package fetch

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
)

func FuzzMessagesFromPeers(f *testing.F) {
	f.Add(request{flags: askLead, version: 1 << 45, first: 3, end: 4, otherwise: 30 * time.Millisecond}.encode())
	f.Add(encodeBoxes(statusBusy, []roster.Box{"s0-1", "s4-0"}))
	f.Fuzz(func(t *testing.T, in []byte) {
		if r, err := parseRequest(in); err == nil {
			if again, _ := parseRequest(r.encode()); again != r || r.otherwise > farthest {
				t.Errorf("%+v came back as %+v", r, again)
			}
		}
		if _, body := parseReply(in); len(parseBoxes(body)) > maxBoxesInReply {
			t.Error("a reply can add any number of boxes to a hunt")
		}
	})
}
