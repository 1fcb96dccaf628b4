package mux

import (
	"testing"

	"harborline.example/tidewater/internal/transport/peer"
)

func TestFramesThatGoAheadKeepTheirOrderAndPassAllButOneThatHasBegun(t *testing.T) {
	var q queue
	push := func(body string, r rank) { q.push(&outgoing{body: []byte(body), rank: r}, maxQueuedBytes) }
	push("ab", usual)
	push("c", usual)
	push("1", foremost)
	sent := string(q.take(peer.Urgent, 1).bytes) + string(q.take(peer.Urgent, 1).bytes)
	push("2", foremost)
	push("d", usual)
	push("3", foremost)
	for !q.empty() {
		sent += string(q.take(peer.Urgent, 1).bytes)
	}
	if sent != "1ab23cd" {
		t.Errorf("they left as %q", sent)
	}
}
