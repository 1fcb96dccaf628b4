package catalog

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// scramble gives about half of a value's fields, at every depth, some content. So a field that is added later is covered too.
func scramble(v reflect.Value, random *rand.Rand) {
	if !v.CanSet() {
		return
	}
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for _, field := range v.Fields() {
			if random.IntN(2) == 0 {
				scramble(field, random)
			}
		}
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		scramble(v.Elem(), random)
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		scramble(v.Index(0), random)
	case kind == reflect.Array:
		scramble(v.Index(random.IntN(v.Len())), random)
	case kind == reflect.String:
		v.SetString(fmt.Sprint("é", random.Uint32()))
	case kind == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(int64(random.Uint64()) >> random.IntN(64))
	case v.CanUint():
		v.SetUint(random.Uint64() >> random.IntN(64))
	}
}

func TestEveryFieldOfAPublishOutlastsItsCompactEntryAndRow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var c Command
		if random.IntN(2) == 0 {
			scramble(reflect.ValueOf(&c).Elem(), random)
		}
		scramble(reflect.ValueOf(&c.Record).Elem(), random)
		c.Op = OpPublish
		if got := decode[object.Record](encodeRow(c.Record)); !reflect.DeepEqual(got, c.Record) {
			t.Fatalf("the row of %+v reads as %+v", c.Record, got)
		}
		if c.Record.Copyset != 0 {
			c.Record.Holders = nil
		}
		want := commandOf(wire.Encode(c))
		entry := c.Entry(Format4)
		if got := commandOf(entry); !chain.IsCompact(entry) || !reflect.DeepEqual(got, want) {
			t.Fatalf("the entry of %+v reads as %+v", want, got)
		}
		if cut := commandOf(entry[:random.IntN(12)]); cut.Op != 0 || chain.IsCompact(c.Entry(0)) {
			t.Fatalf("a part of an entry reads as %+v, or an earlier build can't read its own format's", cut)
		}
	}
}

// liveParts gives the entries of 200 live streams, at 1,000 parts a second by five boxes, with a tick every 10 s.
type liveParts struct {
	random   *rand.ChaCha8
	position object.Version
	format   Format
}

func (p *liveParts) next(count int) (entries []chain.Entry) {
	draw := rand.New(p.random)
	for range count {
		p.position++
		n := int(p.position)
		c := Command{Op: OpTick, Time: Time{ElapsedMs: 10_000}}
		if n%10_000 != 0 {
			c = Command{Op: OpPublish, Until: uint64(n/10_000 + 4), Fence: &object.Fence{Position: p.position / 32 * 32}}
			c.Record = object.Record{Name: object.Name(fmt.Sprintf("live/stream%d/%d.m4s", n%200, n/200)), Size: 20_000 + draw.Int64N(9000), ContentType: "video/iso.segment"}
			c.Record.PublishedUnixMs = 1_800_000_000_000 + int64(n) - draw.Int64N(80)
			for _, digest := range [][]byte{c.Record.Upload[:], c.Record.Root[:], c.Record.MD5[:]} {
				_, _ = p.random.Read(digest)
			}
		}
		entries = append(entries, chain.Entry{Position: p.position, Term: 1 << 60, Command: c.Entry(p.format)})
	}
	return entries
}

func TestHalfASecondOfLivePartsTakesUnder85BytesEachOnTheWire(t *testing.T) {
	const count = 500
	parts := liveParts{random: rand.NewChaCha8([32]byte{}), position: 5_000_000, format: Format4}
	run := chain.Run{Entries: parts.next(count)}
	sent := wire.Encode(run)
	got, err := wire.Decode[chain.Run](sent)
	t.Logf("each takes %d bytes plain, and %.1f packed", run.PlainBytes()/count, float64(len(sent))/count)
	if err != nil || !reflect.DeepEqual(got, run) || len(sent) > 85*count {
		t.Errorf("%d entries came of %d bytes: %v", len(got.Entries), len(sent), err)
	}
}

// BenchmarkExpiringPublish is all that one costs a catalogue: its entry, its expiry, and the forgetting of its name.
func BenchmarkExpiringPublish(b *testing.B) {
	c := open(b)
	c.do(BeginFormat(Format4, 0))
	c.do(Command{Op: OpConfigure, Key: "live", Bucket: object.BucketChange{ExpireAfterMs: new((10 * time.Second).Milliseconds())}})
	parts := liveParts{random: rand.NewChaCha8([32]byte{}), position: c.Position(), format: Format4}
	const batch = 500
	for done := 0; done < b.N; done += batch {
		b.StopTimer()
		entries := parts.next(batch)
		b.StartTimer()
		c.Apply(entries, func(Change) {})
		for c.NeedsSweep() {
			parts.position++
			c.Apply([]chain.Entry{{Position: parts.position, Term: 1 << 60, Command: Command{Op: OpSweep}.Entry(Format4)}}, func(Change) {})
		}
		if c.Store().Unsaved() > 0 && c.Store().Flush() != nil {
			b.Fatal("the flush failed")
		}
	}
}
