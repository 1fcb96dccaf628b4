package writes

import (
	"io"
	"strings"
	"time"
)

const (
	// settleTime lets a request on a connection that was accepted earlier reach its handler. Nobody is waiting for it.
	settleTime = 100 * time.Millisecond
	// segmentPatience is how long a playlist waits for other names. Any longer, and its players would stall in any case.
	segmentPatience = 5 * time.Second
	// maxPlaylistBytes is the most that is read of one: hours of segments.
	maxPlaylistBytes = 256 << 10
)

// awaitSegments holds a playlist back for the writes in its folder that came before it. An encoder doesn't wait for a segment's
// answer before it sends the playlist that lists it. That is smaller and would be saved first, and a player skips a segment that is 404.
func (t *Turn) awaitSegments() {
	if !t.isWaitingAt(t.queue.catalog.Position()) {
		<-t.settled
	}
	expiry := time.After(segmentPatience)
	var lists func(string) bool
	for _, segment := range t.segments() {
		if _, isWhole := segment.peer.Heard(); !isWhole {
			// It may be still being encoded. To wait for that would hold up the next playlist on
			// this connection, which would then wait for a later segment, and so on.
			if lists == nil {
				lists = listerOf(t.text.bytes)
			}
			if !lists(string(segment.name)) || segment.isOverdue.Load() {
				continue
			}
		}
		select {
		case <-segment.ended:
		case <-expiry:
			segment.isOverdue.Store(true)
			return
		}
	}
}

// Watch gives a reader of the write's bytes, through which a playlist's are seen.
func (t *Turn) Watch(body io.Reader) io.Reader {
	if !t.name.IsPlaylist() {
		return body
	}
	return io.TeeReader(body, &t.text)
}

// A playlistText keeps what is written to it, unless that is over maxPlaylistBytes.
type playlistText struct {
	bytes     []byte
	isTooLong bool
}

func (p *playlistText) Write(more []byte) (int, error) {
	p.isTooLong = p.isTooLong || len(p.bytes)+len(more) > maxPlaylistBytes
	if p.isTooLong {
		p.bytes = nil
	} else {
		p.bytes = append(p.bytes, more...)
	}
	return len(more), nil
}

// settle lets settleTime pass in steps, so that a pause of the whole box uses up only one of them.
func (t *Turn) settle() {
	const steps = 5
	defer close(t.settled)
	for range steps {
		select {
		case <-time.After(settleTime / steps):
		case <-t.ended:
			return
		}
	}
}

// segments also takes any segment whose bytes have all come. It may have lain unread beside the playlist, and costs only a commit's wait.
func (t *Turn) segments() (earlier []*Turn) {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	for name, turns := range t.queue.open {
		isBeside := name != t.name && strings.HasPrefix(string(name), t.name.Folder())
		order := turns[0].place.Arrived.Compare(t.place.Arrived)
		_, isWhole := turns[0].peer.Heard()
		if isBeside && (order < 0 || (order == 0 || isWhole) && !name.IsPlaylist()) {
			earlier = append(earlier, turns[0])
		}
	}
	return earlier
}
