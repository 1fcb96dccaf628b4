package publish

import "golang.org/x/sync/errgroup"

const (
	// windowChunks bounds what one transfer has on its way, at 8 MB. A chunk is kept until the end of the chain
	// has it, five round trips later, so this is 20 MB/s if all five are the longest.
	windowChunks = 128
	// Any transfer may have ownChunks. For more, they all share spareChunks, so a crowd of them takes little more memory than a few.
	ownChunks   = 8
	spareChunks = 2 * windowChunks
)

// A chunkWindow runs the sends of one transfer's chunks.
type chunkWindow struct {
	*errgroup.Group
	own, spare chan struct{} // a token for each chunk on its way
}

func (p *Publisher) newWindow(sends *errgroup.Group) chunkWindow {
	sends.SetLimit(windowChunks)
	return chunkWindow{Group: sends, own: make(chan struct{}, ownChunks), spare: p.spareChunks}
}

// start waits for room, and then runs send in the background.
func (w chunkWindow) start(send func() error) {
	room := w.takeRoom()
	w.Go(func() error {
		defer func() { <-room }()
		return send()
	})
}

func (w chunkWindow) takeRoom() chan struct{} {
	select {
	case w.own <- struct{}{}:
		return w.own
	default:
	}
	select {
	case w.own <- struct{}{}:
		return w.own
	case w.spare <- struct{}{}:
		return w.spare
	}
}
