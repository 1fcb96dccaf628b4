package writes

import (
	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A commit is the last version that this box has made of a name.
type commit struct {
	version object.Version
	place   api.Place
	// isAnswered says that its client was still waiting when it had committed.
	isAnswered bool
}

// unansweredFence is for a write whose client has left, and whose connection was last seen open at a position.
// It lets the write replace the box's last commit too, if nobody waited for that either, and it was sent first.
func unansweredFence(seenOpen object.Version, own api.Place, last commit) object.Fence {
	if !last.isAnswered && last.place.Before(own) {
		return object.Fence{Position: max(seenOpen, last.version)}
	}
	return object.Fence{Position: seenOpen}
}
