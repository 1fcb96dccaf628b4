package cache

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// writeDelay gathers files to be made together. Each visit to the disk wakes a second thread, at more cost than the file.
	writeDelay = 500 * time.Millisecond
	// maxUnwrittenBytes is where gathering stops, and whoever brings more writes it at once.
	maxUnwrittenBytes = 4 << 20
)

// unwritten is the files that are in the index and the budget, but still only in memory.
// It changes only under Cache.writing.
type unwritten struct {
	waiting chan struct{} // signals that there are some

	mu    sync.Mutex
	files map[string][]byte
	order []string // may name files that have gone since
	bytes int
	stuck []string // files that the disk would not remove; guarded by Cache.writing
}

func (u *unwritten) add(path string, data []byte) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.bytes+len(data)+entryBytes > maxUnwrittenBytes {
		return false
	}
	u.files[path], u.order, u.bytes = data, append(u.order, path), u.bytes+len(data)+entryBytes
	select {
	case u.waiting <- struct{}{}:
	default:
	}
	return true
}

func (u *unwritten) find(path string) []byte {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.files[path]
}

func (u *unwritten) forget(path string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	data, ok := u.files[path]
	if ok {
		delete(u.files, path)
		u.bytes -= len(data) + entryBytes
	}
	return ok
}

func (u *unwritten) takeOrder() (paths []string) {
	u.mu.Lock()
	defer u.mu.Unlock()
	select {
	case <-u.waiting:
	default:
	}
	paths, u.order = u.order, nil
	return paths
}

// Run writes demand copies to the disk until ctx ends. The last half second's are then lost, which a demand copy may be.
func (c *Cache) Run(ctx context.Context) {
	for {
		select {
		case <-c.unwritten.waiting:
		case <-ctx.Done():
		}
		if !sleep.For(ctx, writeDelay) {
			return
		}
		for _, path := range c.unwritten.takeOrder() {
			c.writing.Lock()
			if data := c.unwritten.find(path); data != nil {
				_ = c.writeNow(path, data) // the first read will find it missing, and drop the piece
				c.unwritten.forget(path)
			}
			c.writing.Unlock()
		}
		c.writing.Lock()
		_ = c.removeStuck()
		c.writing.Unlock()
	}
}

func (c *Cache) writeFile(path string, data []byte) error {
	if c.unwritten.add(path, data) {
		return nil
	}
	return c.writeNow(path, data)
}

func (c *Cache) writeNow(path string, data []byte) error {
	if err := c.removeStuck(); err != nil { // their room has been given to others
		return err
	}
	f, err := c.disk.Create(path)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, 0)
	if err = errors.Join(err, f.Close()); err != nil {
		c.unwritten.stuck = append(c.unwritten.stuck, path)
		_ = c.removeStuck()
	}
	return err
}

func (c *Cache) readFile(path string, length int64) ([]byte, error) {
	if data := c.unwritten.find(path); data != nil {
		return data, nil
	}
	data := make([]byte, length)
	return data, store.ReadFull(c.disk, path, data, 0)
}

func (c *Cache) removeFile(path string) {
	if !c.unwritten.forget(path) {
		c.unwritten.stuck = append(c.unwritten.stuck, path)
		_ = c.removeStuck()
	}
}

// removeStuck removes the files that are due to go, and has Run try again if the disk is read-only.
func (c *Cache) removeStuck() error {
	for u := &c.unwritten; len(u.stuck) > 0; u.stuck = u.stuck[1:] {
		if err := c.disk.Remove(u.stuck[0]); errors.Is(err, syscall.EROFS) {
			select {
			case u.waiting <- struct{}{}:
			default:
			}
			return err
		}
	}
	return nil
}
