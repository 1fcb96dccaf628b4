package kinds

import (
	"testing"

	"harborline.example/tidewater/internal/transport/peer"
)

func TestAKindIsNamedByItsConstantOrElseByItsNumber(t *testing.T) {
	for kind, want := range map[peer.Kind]string{peer.KindRaft: "Raft", peer.KindGuesses: "Guesses", 0: "0"} {
		if got := Name(kind); got != want {
			t.Errorf("kind %d is called %q, not %q", kind, got, want)
		}
	}
}
