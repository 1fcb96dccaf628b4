package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
)

func TestAYoungTableIsSavedEachMinuteAndAnOldOneEveryTen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scales := placement.Scales{Idle: placement.DefaultIdle}
		nowhere := func(object.Piece) (time.Duration, bool) { return 0, false }
		e := &Engine{Config: Config{Disk: storetest.New(1 << 30).Mount(), Scales: scales}, table: placement.NewTable(scales, 1, nowhere), born: time.Now()}
		go e.keepSaved(t.Context())
		synctest.Wait()
		piece := object.Piece{Version: 1}
		for _, step := range []struct {
			reads      int
			then       time.Duration
			savedReads int64
		}{
			{reads: 100, then: time.Minute, savedReads: 100},
			{reads: 100, then: time.Minute, savedReads: 200},
			{reads: 10, then: 9 * time.Minute, savedReads: 200},
			{reads: 0, then: time.Minute, savedReads: 210},
		} {
			e.mu.Lock()
			for range step.reads {
				e.table.Read(placement.Reading{Piece: piece}, func() placement.Facts { return placement.Facts{Piece: piece, Bytes: 1} }, e.now())
			}
			e.mu.Unlock()
			time.Sleep(step.then)
			synctest.Wait()
			saved := placement.NewTable(scales, 1, nowhere)
			saved.Restore(e.load(), 0)
			if saved.Reads() != step.savedReads {
				t.Errorf("after %v the disk has %d reads, want %d", e.now(), saved.Reads(), step.savedReads)
			}
		}
	})
}
