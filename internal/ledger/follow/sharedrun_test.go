package follow

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestChildrenThatWantTheSameBatchShareOneReadingOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runs sharedRuns
		run := chain.Run{Entries: []chain.Entry{{Position: 2, Term: 1}}, Head: chain.Mark{Position: 2}}
		readings := 0
		get := func(key runKey) {
			got, err := runs.get(key, func() (chain.Run, error) {
				readings++
				return run, nil
			})
			if err != nil || !bytes.Equal(wire.Encode(got), wire.Encode(run)) {
				t.Fatalf("it gave %+v, %v", got, err)
			}
		}
		for range siteFanout {
			get(runKey{after: 1, heard: 2})
		}
		get(runKey{after: 0, heard: 2})
		time.Sleep(pollGap)
		get(runKey{after: 1, heard: 2})
		if readings != 3 {
			t.Errorf("the log was read %d times", readings)
		}
	})
}
