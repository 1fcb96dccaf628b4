package mux

import (
	"testing"

	"harborline.example/tidewater/internal/transport/peer"
)

func TestFramesThatGoAheadKeepTheirOrderAndPassAllButOneThatHasBegun(t *testing.T) {
	var q queue
	push := func(body string, ahead bool) { q.push(&outgoing{body: []byte(body), ahead: ahead}, maxQueuedBytes) }
	push("ab", false)
	push("c", false)
	push("1", true)
	sent := string(q.take(peer.Urgent, 1).bytes) + string(q.take(peer.Urgent, 1).bytes)
	push("2", true)
	push("d", false)
	push("3", true)
	for !q.empty() {
		sent += string(q.take(peer.Urgent, 1).bytes)
	}
	if sent != "1ab23cd" {
		t.Errorf("they left as %q", sent)
	}
}
