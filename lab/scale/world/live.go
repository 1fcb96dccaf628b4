package world

import (
	"fmt"
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// The stream is 1 Mbit/s.
	segmentTime   = time.Second
	segmentBytes  = 125_000
	playlistBytes = 1200
	// A player asks for a playlist and its segment within playerLag of the playlist's acknowledgement.
	playerLag = 500 * time.Millisecond
)

// keepStreaming publishes a live stream, which every box with readers watches. If the encoder's box is down, it uses the next.
func (w *world) keepStreaming(random *rand.Rand) {
	playlist := &named{name: "live/match/index.m3u8"}
	for number := 0; ; number++ {
		time.Sleep(segmentTime)
		through := w.trusted[0]
		if r := through.run.Load(); r == nil || !r.ready.Load() {
			through = w.trusted[1]
		}
		segment := &named{name: object.Name(fmt.Sprintf("live/match/%d.ts", number))}
		offset := random.Int64N(poolBytes - segmentBytes)
		go func() {
			if w.save(through, segment, content{offset: offset, size: segmentBytes}) &&
				w.save(through, playlist, content{offset: offset, size: playlistBytes}) {
				w.watch(playlist, segment)
			}
		}()
	}
}

func (w *world) watch(playlist, segment *named) {
	for i, b := range w.boxes {
		if b.hasReaders {
			time.AfterFunc(playerLag*time.Duration(i+1)/time.Duration(len(w.boxes)), func() {
				player := &reader{seen: map[*named]object.Version{}}
				w.read(b, playlist, player)
				w.read(b, segment, player)
			})
		}
	}
}
