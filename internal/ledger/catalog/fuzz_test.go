package catalog

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// FuzzHistory plays a script of entries, flushes, restarts and snapshots. An entry that panicked would stop every box, at
// every start. It also holds a box that goes through all of that to the same rows as one that only applies the entries.
//
//	go test ./internal/ledger/catalog -run '^$' -fuzz FuzzHistory -fuzztime 10m -fuzzminimizetime 1x
func FuzzHistory(f *testing.F) {
	for seed := range byte(16) {
		random := make([]byte, 2000)
		rand.NewChaCha8([32]byte{seed}).Read(random)
		f.Add(random)
	}
	for seed := range byte(4) {
		f.Add(scriptOfEveryOp(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		playScript(t, data, math.MaxUint64)
		playScript(t, data, object.Version(len(data)%64))
	})
}

// playScript begins Format6 at a position, if it gets that far.
func playScript(t *testing.T, data []byte, format6At object.Version) {
	plain := open(t)
	troubled := open(t)
	s := &script{data: data, catalog: plain}
	for len(s.data) > 0 {
		troubled = s.trouble(t, troubled)
		entry := []chain.Entry{{Position: plain.Position() + 1, Term: uint64(s.byte() / 250), Command: s.entry()}}
		if plain.Position() == format6At {
			entry[0].Command = wire.Encode(Command{Op: OpFormat, Format: Format6})
		}
		plain.Apply(entry, func(Change) {})
		troubled.Apply(entry, func(Change) {})
	}
	readEverything(t, troubled)
	if !slices.Equal(troubled.Roster().Members(), plain.Roster().Members()) {
		t.Error("the same entries gave two rosters")
	}
	if !bytes.Equal(pagesOf(t, plain), pagesOf(t, troubled)) {
		t.Error("the same entries gave two catalogues")
	}
}

// scriptOfEveryOp has many of the entries that change the roster and the voters, which a random script seldom has.
func scriptOfEveryOp(seed byte) (data []byte) {
	const (
		anyOp      = 13 // entry's last choice
		choices    = 9  // what it draws for such an entry
		usualBytes = 31 // below which text draws no more than two
	)
	random := rand.New(rand.NewChaCha8([32]byte{seed}))
	ops := []Op{OpEnrol, OpEnrol, OpEnrol, OpAnnounce, OpDrain, OpRemove, OpRevoke, OpAllow, OpUninvite, OpFound, OpSeat, OpUnseat, OpLead}
	for range 100 {
		trouble := byte(random.Uint32())
		op := ops[random.IntN(len(ops))]
		data = append(data, trouble, 0, anyOp, byte(op), 0) // with the usual term and ticket
		for range choices {
			data = append(data, byte(random.IntN(usualBytes)))
		}
	}
	return data
}

// A script makes choices from a fuzzer's bytes. It draws on few names and recent versions, so that its entries meet.
type script struct {
	data    []byte
	catalog *Catalog
}

func (s *script) byte() byte {
	if len(s.data) == 0 {
		return 0
	}
	b := s.data[0]
	s.data = s.data[1:]
	return b
}

func oneOf[T any](s *script, choices ...T) T { return choices[int(s.byte())%len(choices)] }

func (s *script) rarely() bool { return s.byte()%8 == 7 }

func (s *script) bytes(most int) []byte {
	n := min(int(s.byte())%(most+1), len(s.data))
	taken := s.data[:n]
	s.data = s.data[n:]
	return slices.Clone(taken)
}

// text is one of some usual strings, and now and then anything at all.
func (s *script) text(usual ...string) string {
	if s.byte()%32 == 31 {
		return string(s.bytes(12))
	}
	return oneOf(s, usual...)
}

func (s *script) number() int64 {
	return oneOf[int64](s, 0, 1, 300, 5000, 20_000, 0, 1, 300, 5000, graceMs, graceMs, -1, math.MaxInt64, math.MinInt64)
}

func (s *script) version() object.Version {
	return s.catalog.Position() + 1 - object.Version(s.byte()%24)
}

// trouble now and then flushes a catalogue, restarts it, or replaces it by way of a snapshot.
func (s *script) trouble(t *testing.T, c *Catalog) *Catalog {
	const (
		flush = iota + 253
		restart
		snapshot
	)
	choice := s.byte()
	if choice == snapshot {
		defer c.Close()
		return copyOf(t, c)
	}
	if choice >= flush {
		if err := c.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	if choice != restart {
		return c
	}
	c.Close()
	again, err := Open(c.path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { again.Close() })
	return again
}

// entry is not held to Command.Check, since an earlier release may have checked less.
func (s *script) entry() []byte {
	c := Command{Op: oneOf(s, OpPublish, OpStage, OpDeploy, OpRollback, OpErase, OpTick, OpStage, OpDeploy, OpConfigure, OpPublish, OpForget, OpPurge, OpName, 0)}
	if c.Op == 0 {
		c.Op = Op(s.byte() % 48)
	}
	copy(c.ID[:], numberKey(s.catalog.Position()))
	c.Until = s.catalog.Summary().Tick
	if s.rarely() {
		c.ID = RequestID{s.byte()}
		c.Until += uint64(s.number())
	}
	switch c.Op {
	case 0:
		return s.bytes(255)
	case OpPublish, OpStage:
		c.Record = s.record()
		c.Condition = object.Condition{Absent: s.rarely(), Present: s.rarely()}
		c.DefaultQuota = s.number()
	case OpErase, OpForget:
		c.Record = s.record()
		c.Record.Version = s.version()
		if newest, ok := s.catalog.Newest(c.Record.Name); ok && !s.rarely() {
			c.Record.Version = oneOf(s, newest.Version, newest.Previous)
		}
	case OpDeploy, OpRollback:
		c.Key = s.text("a", "a", "a", "b")
		c.Value = []byte(oneOf(s, "", "once", "caf\xe9", s.text("twice")))
		c.Files = s.files(c.Key)
		c.Rules = object.SiteRules{RuleFiles: object.RuleFiles{Headers: s.text("", "", "/*")}, HasNotFoundPage: s.rarely()}
	case OpConfigure:
		c.Key = s.text("a", "b")
		c.Bucket = object.BucketChange{
			Origin:        oneOf(s, nil, new("http://origin"), new("")),
			QuotaBytes:    oneOf(s, nil, new(s.number())),
			ExpireAfterMs: oneOf(s, nil, new(s.number())),
			Hosts:         oneOf(s, nil, &[]string{s.text("a.example", "")}),
		}
	case OpPurge, OpSet:
		c.Key = s.text("a", "b")
		c.Value = []byte(s.text("", "x", "\xff"))
	case OpName:
		c.Namings = []Naming{{Version: s.version(), Box: s.box(), Sponsor: s.box(), Seen: s.version()}}
	case OpTick, OpDate:
		c.Time = Time{ElapsedMs: s.number(), UnixMs: s.number()}
	default:
		c.Member = roster.Member{Box: s.box(), Site: roster.Site(s.text("north", "south")), Trusted: s.rarely(), Draining: s.rarely(), DiskBytes: s.number()}
		c.Seat = Seat{ID: uint64(s.byte() % 4), Box: c.Member.Box, Learner: s.rarely()}
		// These take no bytes of the script, so that the saved ones keep their meaning.
		c.Key = string(c.Member.Site)
		c.Admission = roster.Admission{Token: c.Key, Boxes: int(c.Seat.ID), DiskBytes: c.Member.DiskBytes / 2}
		if c.Seat.Learner {
			c.Premise = Premise{Setting: "a", Value: []byte("x")}
		}
		c = s.catalog.Vet(c)
	}
	if c.isRelease() && s.byte()%2 == 0 {
		c = s.catalog.Vet(c)
	}
	return wire.Encode(c)
}

func (s *script) box() roster.Box { return roster.Box(s.text("one", "two", "three", "")) }

func (s *script) record() object.Record {
	r := object.Record{
		Name:    object.Name(s.text("a/x", "a/x", "a/x/y", "a/main-Ab3dEf_1.js", "a/main-x-9Zq2Lm.js", "b/x")),
		Size:    s.number(),
		Deleted: s.rarely(),
		Holders: []roster.Box{"one"},
	}
	if s.byte()%4 == 3 {
		r.Origin = &object.Origin{EncodedBytes: s.number()}
	}
	if s.rarely() {
		r.Upload = object.UploadID{15: s.byte()}.AsEncoded()
	}
	if s.rarely() {
		r.Encoded = object.Encoded{Brotli: s.version(), Gzip: s.version()}
	}
	if s.rarely() {
		r.Stored = s.version()
		r.Meta = map[string]string{s.text("k"): s.text("v")}
	}
	return r
}

// files are mostly ones that a deploy would take.
func (s *script) files(bucket string) Files {
	byName := map[object.Name]object.Version{}
	for _, r := range s.catalog.Scan(0, 1000) {
		if r.Staged && !r.Upload.IsEncoded() && r.Name.Bucket() == bucket && s.byte()%2 == 0 {
			byName[r.Name] = r.Version
		}
	}
	var versions []object.Version
	for _, v := range byName {
		versions = append(versions, v)
	}
	if s.rarely() {
		versions = append(versions, s.version())
	}
	return FilesOf(versions)
}

// readEverything decodes each row as a box's readers would, and checks the count of records.
func readEverything(t *testing.T, c *Catalog) {
	records := c.Scan(0, math.MaxInt)
	same(t, "the count of records", c.Summary().Records, int64(len(records)))
	for _, r := range slices.Concat(records, c.Versions("", "", 0, math.MaxInt), c.List("", "", math.MaxInt)) {
		c.Newest(r.Name)
		c.At(r.Name, r.Version)
		c.Staged(r.Name)
		c.Usage(r.Name.Bucket())
		c.Forgotten(r.Name.Bucket())
		_, _ = c.Earlier(r.Name.Bucket())
	}
	c.Names("", math.MaxInt)
	c.store.View(func(v *tables.View) { indexBuckets(v) })
}

func pagesOf(t *testing.T, c *Catalog) (all []byte) {
	_, err := c.Export(func(page []byte) error {
		all = append(all, page...)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}
