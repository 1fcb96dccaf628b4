package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestAPublishAfterAChangeOfDisksHasOneResultHoweverTheEntriesAreBatched(t *testing.T) {
	commands := []Command{BeginFormat(Format5, 0)}
	for i, diskBytes := range []int64{1e6, 40e6, 1e6} {
		for _, box := range "abcde" {
			commands = append(commands, Command{Op: OpEnrol, Member: roster.Member{Box: roster.Box(box), Trusted: true, DiskBytes: diskBytes}})
		}
		commands = append(commands, Command{Op: OpPublish, Record: object.Record{Name: "clips/a", Upload: object.UploadID{1, byte(i)}, Size: 5e6 + int64(i)}})
	}
	var entries []chain.Entry
	for i, c := range commands {
		c.ID = NewRequestID()
		entries = append(entries, chain.Entry{Position: object.Version(i + 1), Command: wire.Encode(c)})
	}
	for size := 1; size <= len(entries); size++ {
		c := open(t)
		for batch := range slices.Chunk(entries, size) {
			c.Apply(batch, func(Change) {})
		}
		if got := c.Summary().Bytes; got != 5e6+1 {
			t.Errorf("in batches of %d it took %d bytes, and only the second publish had room", size, got)
		}
	}
}

// variedHistory has publishes near the reserve and a quota, among changes of all that their results rest on.
func variedHistory(random *rand.Rand) (entries []chain.Entry) {
	ticks := uint64(0)
	add := func(c Command) {
		c.ID = NewRequestID()
		c.Until = ticks + 3
		entries = append(entries, chain.Entry{Position: object.Version(len(entries) + 1), Command: wire.Encode(c)})
	}
	add(BeginFormat(Format5, 0))
	for range 1500 {
		bucket := fmt.Sprint("b", random.IntN(3))
		box := roster.Box(fmt.Sprint(random.IntN(6)))
		r := object.Record{Name: object.Name(fmt.Sprint(bucket, "/", random.IntN(20))), Upload: object.UploadID(NewRequestID()), Size: random.Int64N(50_000)}
		switch random.IntN(12) {
		case 0:
			add(Command{Op: OpEnrol, Member: roster.Member{Box: box, Site: roster.Site(box), Trusted: true, DiskBytes: 1 + random.Int64N(2e6)}})
		case 1:
			origin := []string{"", "https://old.example"}[random.IntN(2)]
			change := object.BucketChange{Origin: &origin, QuotaBytes: new(random.Int64N(1e6)), ExpireAfterMs: new(20_000 * random.Int64N(3)), Private: new(random.IntN(2) == 0)}
			add(Command{Op: OpConfigure, Key: bucket, Bucket: change})
		case 2:
			ticks++
			add(Command{Op: OpTick, Time: Time{ElapsedMs: 10_000}})
		case 3:
			add(Command{Op: OpPurge, Key: bucket})
		case 4:
			add(Command{Op: OpPublish, Record: object.Record{Name: r.Name, Deleted: true}, Condition: object.Condition{Present: true}})
		case 5:
			add(Command{Op: OpStage, Record: r})
		case 6, 7:
			r.Origin = &object.Origin{Server: object.OriginServer("https://old.example")}
			r.Name = []object.Name{r.Name, r.Name.WithQuery("?v=1")}[random.IntN(2)]
			add(Command{Op: OpPublish, Record: r})
		default:
			add(Command{Op: OpPublish, Record: r, Fence: &object.Fence{Position: object.Version(max(len(entries)-random.IntN(30), 0))}})
		}
	}
	return entries
}

func TestVariedEntriesMakeTheSameChangesHoweverTheyAreBatched(t *testing.T) {
	for seed := range uint64(5) {
		entries := variedHistory(rand.New(rand.NewPCG(seed, 0)))
		changesInBatchesOf := func(size int) (changes []string) {
			c := open(t)
			for batch := range slices.Chunk(entries, size) {
				c.Apply(batch, func(change Change) {
					if change.Record.Version != 0 {
						changes = append(changes, fmt.Sprint(change.Record.Name, change.Record.Version, change.Erased))
					}
				})
			}
			return changes
		}
		singly := changesInBatchesOf(1)
		if batched := changesInBatchesOf(50); len(singly) < 200 || !slices.Equal(singly, batched) {
			t.Errorf("with seed %d, they make %d changes one by one, and %d in batches", seed, len(singly), len(batched))
		}
	}
}
