package catalog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// busyHistory has publishes with maps in them, to a bucket that expires and one that doesn't.
func busyHistory(random *rand.Rand) (entries []chain.Entry) {
	tick := uint64(0)
	add := func(c Command) {
		c.ID = NewRequestID()
		c.Until = tick + 3
		entries = append(entries, chain.Entry{Position: object.Version(len(entries) + 1), Command: wire.Encode(c)})
	}
	add(BeginFormat(Format4, 0))
	add(Command{Op: OpConfigure, Key: "b0", Bucket: object.BucketChange{ExpireAfterMs: new(int64(20_000))}})
	for ; tick < 10*cutTicks; tick++ {
		for range 25 {
			add(Command{Op: OpPublish, Record: object.Record{
				Name:    object.Name(fmt.Sprintf("b%d/%d", random.IntN(2), random.IntN(1000))),
				Size:    100,
				Upload:  object.UploadID(NewRequestID()),
				Holders: []roster.Box{"a", "b", roster.Box(fmt.Sprint(random.IntN(4)))},
				Meta:    map[string]string{"a": "1", "b": "2", "c": "3"},
			}})
		}
		add(Command{Op: OpTick, Time: Time{ElapsedMs: 10_000}})
	}
	return entries
}

func TestCataloguesHaveTheSamePagesHoweverTheyAreBatchedAndRestarted(t *testing.T) {
	seed := rand.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	entries := busyHistory(random)
	steady := open(t)
	steady.Apply(entries, func(Change) {})

	troubled := open(t)
	for rest := entries; len(rest) > 0; rest = entries[troubled.Position():] {
		troubled.Apply(rest[:min(len(rest), 1+random.IntN(20))], func(Change) {})
		if troubled.store.Unsaved() == 0 || random.IntN(2) == 0 {
			continue
		}
		stopErr := errors.Join(troubled.store.Flush(), troubled.Close())
		again, err := Open(troubled.path)
		if err != nil || stopErr != nil {
			t.Fatal(stopErr, err)
		}
		troubled = again
	}
	defer troubled.Close()
	if err := errors.Join(steady.store.Flush(), troubled.store.Flush()); err != nil {
		t.Fatal(err)
	}
	saved := steady.store.Saved()[0]
	if int(CheckpointOf(saved).Mark.Position) < len(entries)/2 || !reflect.DeepEqual(saved, troubled.store.Saved()[0]) {
		t.Errorf("with seed %d, their checkpoints are %+v and %+v", seed, saved, troubled.store.Saved()[0])
	}
}
