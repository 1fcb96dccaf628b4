package hls

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

const (
	// maxHeld reads may wait at once: a playlist's and a part's for each of 8,000 viewers.
	maxHeld = 16 << 10
	// The latest playlistsPerFolder are remembered for each of maxFolders.
	maxFolders         = 4096
	playlistsPerFolder = 16
)

var errCrowded = object.Refuse(object.NotNow, "this box is holding too many reads of live streams; try again, or try another box")

// news wakes each held read when its own name changes, and knows where playlists are being published.
type news struct {
	catalog Catalog

	mu      sync.Mutex
	waiting map[object.Name]map[chan struct{}]bool
	held    int
	folders *simplelru.LRU[string, []object.Name]
}

func newNews(catalog Catalog) *news {
	n := &news{catalog: catalog, waiting: map[object.Name]map[chan struct{}]bool{}}
	n.folders, _ = simplelru.NewLRU[string, []object.Name](maxFolders, nil) // it fails only for a size of zero
	catalog.WatchApart(n.noteChange)
	return n
}

func (n *news) noteChange(c ledger.Change) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if c.Reset || c.Switched {
		for name := range n.waiting {
			n.wakeLocked(name)
		}
	}
	name := c.Record.Name
	if c.Erased || c.Record.Staged {
		return
	}
	n.wakeLocked(name)
	if !isPlaylist(name) {
		return
	}
	if known, _ := n.folders.Get(name.Folder()); !slices.Contains(known, name) {
		n.folders.Add(name.Folder(), append([]object.Name{name}, known[:min(len(known), playlistsPerFolder-1)]...))
	}
}

func (n *news) wakeLocked(name object.Name) {
	for wake := range n.waiting[name] {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

// playlistsNear lists the playlists lately published in a name's folder, and in the one above.
func (n *news) playlistsNear(name object.Name) []object.Name {
	n.mu.Lock()
	defer n.mu.Unlock()
	beside, _ := n.folders.Peek(name.Folder())
	above, _ := n.folders.Peek(object.Name(strings.TrimSuffix(name.Folder(), "/")).Folder())
	return slices.Concat(beside, above)
}

// await returns a name's newest version once that is above another. At the deadline it returns the refusal.
func (n *news) await(ctx context.Context, name object.Name, above object.Version, deadline time.Time, refusal error) (object.Version, error) {
	wake := make(chan struct{}, 1)
	if !n.join(name, wake) {
		return 0, errCrowded
	}
	defer n.leave(name, wake)
	defer n.catalog.Expedite()()
	expiry := time.After(time.Until(deadline))
	for {
		if rec, _ := n.catalog.Newest(name); rec.Version > above {
			return rec.Version, nil
		}
		select {
		case <-wake:
		case <-expiry:
			return 0, refusal
		case <-ctx.Done():
			return 0, object.Refuse(object.NotNow, "the read of %s was called off", name)
		}
	}
}

func (n *news) join(name object.Name, wake chan struct{}) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.held >= maxHeld {
		return false
	}
	if n.waiting[name] == nil {
		n.waiting[name] = map[chan struct{}]bool{}
	}
	n.waiting[name][wake] = true
	n.held++
	return true
}

func (n *news) leave(name object.Name, wake chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.held--
	delete(n.waiting[name], wake)
	if len(n.waiting[name]) == 0 {
		delete(n.waiting, name)
	}
}
