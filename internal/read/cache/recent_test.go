package cache

import (
	"bytes"
	"testing"

	"harborline.example/tidewater/internal/object"
)

func TestARememberedVersionIsServedOnlyUnderItsOwnRoot(t *testing.T) {
	c, budget := open(t, t.TempDir(), 1<<20)
	v := newVersion(1, 5000)
	lent := bytes.Clone(v.chunks[0])
	c.Remember(v.Record, lent)
	clear(lent)
	if !c.Has(v.Record, 0) || !canRead(c, v) || budget.Usage().Demand != 0 {
		t.Error("it is missing or wrong, or takes room on the disk")
	}
	ofAnotherHistory := newVersion(2, 5000).Record
	ofAnotherHistory.Version = v.Version
	if _, served := c.Chunk(ofAnotherHistory, 0, true); served || c.Has(ofAnotherHistory, 0) {
		t.Error("its bytes pass for another history's")
	}
}

func TestRememberedVersionsKeepToTheirLimitAndLeaveWhenUnread(t *testing.T) {
	c, _ := open(t, t.TempDir(), 1<<20)
	c.LimitMemory(1 << 40)
	v := newVersion(1, object.ChunkBytes)
	for range 2 * maxRecentBytes / object.ChunkBytes {
		v.Version++
		c.Remember(v.Record, v.chunks[0])
	}
	if held := c.MemoryBytes(); held > maxRecentBytes || !canRead(c, v) {
		t.Errorf("memory has %d bytes, or lacks the latest", held)
	}
	for range recentTicks + 1 {
		c.tick(t.Context())
	}
	if held := c.MemoryBytes(); held != 0 {
		t.Errorf("%d bytes outlasted their readers", held)
	}
}

func TestARememberedVersionHidesNoRotInItsFloorCopy(t *testing.T) {
	v := newVersion(1, 5000)
	c, path := withFloorCopy(t, &v)
	c.Remember(v.Record, v.chunks[0])
	flip(t, path, 4321, 1)
	readWhole(t, c, v, 1)
	if !c.floor.Corrupt(v.Record) {
		t.Error("the rot was not found")
	}
}
