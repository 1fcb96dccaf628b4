package cache

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
)

// Copies are written and synced in the background. A reader can have one done at once, and wait for that.

// saveWait is the longest that it waits. A disk that takes longer is not waited for until it has been prompt again, so it holds up no read.
const saveWait = 500 * time.Millisecond

// A saving is the versions that are synced together.
type saving struct {
	versions []object.Version
	// Its context ends when they are synced, or saveWait after the first was asked for.
	context.Context
	finish context.CancelFunc
}

// Save has what is held of a version synced now. It returns what to wait for, or nil. It does not block.
func (c *Cache) Save(v object.Version) (saved <-chan struct{}) {
	c.mu.RLock()
	held := c.versions[v]
	isSaved := held == nil || held.isSavedLocked()
	c.mu.RUnlock()
	if isSaved {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if held.hasUnsaved {
		if c.nextSaving == nil {
			c.nextSaving = new(saving)
			c.nextSaving.Context, c.nextSaving.finish = context.WithTimeout(context.Background(), saveWait)
			signal(c.saveWanted)
		}
		if held.saving != c.nextSaving {
			c.nextSaving.versions = append(c.nextSaving.versions, v)
		}
		held.saving = c.nextSaving
		held.hasUnsaved = false
	}
	if c.wasSaveSlow || held.saving == nil {
		return nil
	}
	return held.saving.Done()
}

func (c *copyOf) isSavedLocked() bool { return !c.hasUnsaved && c.saving == nil }

// saveWhenWanted runs until ctx ends.
func (c *Cache) saveWhenWanted(ctx context.Context) {
	for {
		select {
		case <-c.saveWanted:
		case <-ctx.Done():
			return
		}
		c.mu.Lock()
		s := c.nextSaving
		c.nextSaving = nil
		c.mu.Unlock()

		c.Flush()
		for _, path := range c.pathsOf(s.versions) {
			c.syncFile(path)
		}
		_ = c.disk.SyncDir(folder) // a disk that fails refuses no read

		c.mu.Lock()
		c.wasSaveSlow = s.Err() != nil
		for _, v := range s.versions {
			if held := c.versions[v]; held != nil && held.saving == s {
				held.saving = nil
			}
		}
		c.mu.Unlock()
		s.finish()
	}
}

// pathsOf lists the files that some versions have been given.
func (c *Cache) pathsOf(versions []object.Version) (paths []string) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, v := range versions {
		held := c.versions[v]
		if held == nil {
			continue
		}
		if held.hashesRoom > 0 {
			paths = append(paths, hashesPath(v))
		}
		for _, piece := range held.pieces {
			for _, chunks := range piece.files {
				if chunks != 0 {
					paths = append(paths, piecePath(object.Piece{Version: v, Index: int(piece.index)}, chunks))
				}
			}
		}
	}
	return slices.Compact(paths)
}

func (c *Cache) syncFile(path string) {
	if file, err := c.disk.Open(path); err == nil { // or it has been dropped
		_ = errors.Join(file.Sync(), file.Close()) // a copy is checked when it is read
	}
}
