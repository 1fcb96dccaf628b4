package delivery_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestTheMendingOfACorruptCopyGoesAheadOfARefill(t *testing.T) {
	l := line(4, 1)
	uplink := &thinUplink{slower: 100 * time.Millisecond}
	l.wrap = func(net peer.Network) peer.Network { return behindThinUplink{Network: net, uplink: uplink} }
	scenario(t, l, func(r *rig) {
		const chunks = 32
		const refills = 12
		b := r.boxes["d0"]
		rotten := r.publish("b/rotten", chunks*object.ChunkBytes, "a0", "d0")
		files, _ := filepath.Glob(b.dir + "/floor/*")
		if os.WriteFile(files[0], nil, 0o600) != nil || b.floor.Verify(rotten) == nil {
			r.t.Fatal("the copy did not rot")
		}
		var pulls sync.WaitGroup
		defer pulls.Wait()
		for i := range refills {
			rec := r.publish(object.Name(fmt.Sprint("b/", i)), chunks*object.ChunkBytes, "a0")
			pulls.Go(func() { _ = b.Pull(r.t.Context(), rec, rec.Holders, true, io.Discard) })
		}
		time.Sleep(3 * time.Second)
		began := time.Now()
		err := b.Pull(r.t.Context(), rotten, rotten.Holders[:1], true, io.Discard)
		alone := chunks * (thinChunkTime + uplink.slower)
		if took := time.Since(began); err != nil || took > 3*alone { // in simulated time
			r.t.Errorf("it took %v, where alone it would take %v: %v", took, alone, err)
		}
	})
}
