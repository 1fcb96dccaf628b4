package read

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// interimEvery is half of the second for which a client bears silence.
	interimEvery = 500 * time.Millisecond
	// maxBehindInterims are sent while the box is behind with the ledger. After a heal so are its
	// site-mates, but not for longer than this.
	maxBehindInterims = 6
)

// interims tells a waiting client that this box is at work, for as long as no other box in the
// site would do better.
type interims struct {
	reader *Reader
	client api.Interim

	mu     sync.Mutex
	timer  *sleep.Ticket // nil once stopped
	behind int           // how many have been due since the box was last level with its peers
}

func (r *Reader) keepInformed(client api.Interim) *interims {
	i := &interims{reader: r, client: client}
	i.mu.Lock()
	defer i.mu.Unlock()
	i.timer = r.interims.AfterFunc(i.send)
	return i
}

func (i *interims) send() {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.timer == nil {
		return
	}
	catalog := i.reader.Catalog
	if catalog.Advertised() > catalog.Position() {
		i.behind++
	} else {
		i.behind = 0
	}
	atOnce, cancel := context.WithCancel(context.Background())
	cancel()
	if i.behind <= maxBehindInterims && catalog.CaughtUp(atOnce) == nil && !i.reader.Locator.Alone() {
		i.client.Processing()
	}
	i.timer = i.reader.interims.AfterFunc(i.send)
}

// stop returns once nothing more is being written to the client.
func (i *interims) stop() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.timer.Stop()
	i.timer = nil
}
