package trashmodel

import (
	"fmt"
	"math/rand/v2"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestKnownIssueALargeVersionWhoseErasureABoxMissedPushesOutNoOlderTrash(t *testing.T) {
	dir := t.TempDir()
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		n := startNetwork(t, 0, dir, 0, store.AnyFiles)
		defer n.end()
		p := &player{model: &model{network: n, files: map[object.UploadID]*file{}}, random: rand.New(rand.NewPCG(0, 1))}
		b := p.boxes[0]
		small := api.Upload{Name: "docs/0"}
		older := p.save(small, p.noise(100_000))
		u := p.open(small.Name, object.StagingMultipart)
		for piece := range mostFiles { // in all, more than the trash's share
			place := object.PartPlace{Piece: piece + 1}
			part := api.Upload{Name: u.Name.Part(place), Staged: true, Slot: object.Slot{Staging: u.ID, Label: place.String()}, Parts: 1}
			u.files = append(u.files, p.save(part, p.noise(50_000)))
		}
		p.commit(u)
		p.save(small, p.noise(1))
		p.must(b.ledger.Set(t.Context(), ledger.RetentionKey("docs"), []byte(`{"keep_versions": 2}`)))
		time.Sleep(patience)

		// The disk stops before the ledger does, as if the power went just after the erasure's entry.
		b.disk.LosePower(true)
		p.must(b.ledger.Set(t.Context(), ledger.RetentionKey("docs"), []byte(`{"keep_versions": 1}`)))
		time.Sleep(sweptIn)
		p.stop(b)
		// Without their intents the floor copies stand for kept ones, which only the ledger names.
		b.disk.Delete("intents/")
		b.disk.Delete("small-copies/")
		p.start(b, diskBytes)
		time.Sleep(sweptIn)
		b.mu.Lock()
		defer b.mu.Unlock()
		for _, at := range b.removed {
			if path.Dir(at) == "released" && p.fileAt(at) == older {
				symptom = fmt.Errorf("%s deleted the older version from its trash", b.Box)
			}
		}
	})
	knownbug.Expect(t, "returning-box-judges-parts-apart", symptom)
}
