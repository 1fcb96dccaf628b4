package catalog

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A site is a catalogue, and a publisher of its bucket "app". A file's size stands for its bytes.
type site struct {
	*Catalog
	t       *testing.T
	changes []Change
	// entries are all that order has applied.
	entries []chain.Entry
}

func (s *site) order(c Command) Result {
	c.ID = NewRequestID()
	c.Until = s.Summary().Tick
	s.changes = nil
	s.entries = append(s.entries, chain.Entry{Position: s.Position() + 1, Command: wire.Encode(c)})
	s.Apply(s.entries[len(s.entries)-1:], func(c Change) { s.changes = append(s.changes, c) })
	result, _ := s.Result(c.Until, c.Request())
	return result
}

func (s *site) stage(key string, size int64) object.Version {
	return s.order(Command{Op: OpStage, Record: object.Record{Name: "app/" + object.Name(key), Size: size}}).Position
}

func (s *site) deploy(files ...object.Version) Result {
	return s.order(Command{Op: OpDeploy, Key: "app", Files: FilesOf(files)})
}

func (s *site) rollback(request string) Result {
	return s.order(Command{Op: OpRollback, Key: "app", Value: []byte(request)})
}

func (s *site) release(key string, v object.Version) Result {
	return s.order(Command{Op: OpErase, Record: object.Record{Name: "app/" + object.Name(key), Version: v}})
}

func (s *site) wait(d time.Duration) {
	s.order(Command{Op: OpTick, Time: Time{ElapsedMs: d.Milliseconds()}})
}

// serves checks every name that can be read, here and on a box that starts from a snapshot.
func (s *site) serves(want map[string]int64) {
	s.t.Helper()
	for _, c := range []*Catalog{s.Catalog, copyOf(s.t, s.Catalog)} {
		got := map[string]int64{}
		for _, listed := range c.List("app/", "", 100) {
			if r, _ := c.Newest(listed.Name); !r.Deleted {
				bytes, _ := c.Lookup(r.Variant(object.Plain))
				got[r.Name.Key()] = bytes.Size
			}
		}
		if !reflect.DeepEqual(got, want) {
			s.t.Fatalf("it serves %v, want %v", got, want)
		}
	}
}

func (s *site) sizeOf(v object.Version) int64 {
	r, _ := s.Lookup(v)
	return r.Size
}

func (s *site) keeps(records int64) {
	s.t.Helper()
	if got := s.Summary().Records; got != records {
		s.t.Fatalf("it keeps %d records, want %d", got, records)
	}
}

func TestAReleaseChangesItsNamesAtOnceAndARollbackGoesForwardToTheOldBytes(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	page := s.stage("index.html", 1)
	logo := s.stage("logo.png", 2)
	script := s.stage("main-Ab3dEf_1.js", 3)
	s.serves(map[string]int64{})
	if _, readable := s.At("app/index.html", page); readable {
		t.Fatal("a staged file can be read by its number")
	}
	first := s.deploy(page, logo, script).Position
	if s.rollback("").Refused != object.NotFound {
		t.Fatal("the first release was rolled back")
	}
	newPage := s.stage("index.html", 4)
	newScript := s.stage("main-x-9Zq2Lm.js", 5)
	s.serves(map[string]int64{"index.html": 1, "logo.png": 2, "main-Ab3dEf_1.js": 3})

	second := s.deploy(newPage, logo, newScript).Position
	if !slices.ContainsFunc(s.changes, func(c Change) bool { return c.Successor.Version == newScript && c.Previous.Version == script }) {
		t.Errorf("the new script does not succeed the old: %+v", s.changes)
	}
	s.serves(map[string]int64{"index.html": 4, "logo.png": 2, "main-Ab3dEf_1.js": 3, "main-x-9Zq2Lm.js": 5})
	if r, _ := s.Newest("app/logo.png"); r.Version != first {
		t.Errorf("an unchanged file has become version %d", r.Version)
	}

	third := s.rollback("once").Position
	if again := s.rollback("once"); again.Previous != third || s.Bucket("app").Release != third {
		t.Errorf("a repeated request gave %+v", again)
	}
	if r, _ := s.Newest("app/index.html"); r.Version != third || r.Previous != second || r.Stored != page {
		t.Errorf("after the rollback the page is %+v", r)
	}
	if r, _ := s.At("app/index.html", second); r.Stored != newPage {
		t.Errorf("the version that was rolled back is %+v", r)
	}
}

func TestAFirstTryThatComesAfterItsRetryAndALaterReleaseChangesNothing(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	s.deploy(s.stage("a", 1))
	s.deploy(s.stage("a", 2))
	retry := s.rollback("once").Position
	s.deploy(s.stage("a", 3))
	if late := s.rollback("once"); late.Previous != retry {
		t.Errorf("it gave %+v", late)
	}
	s.serves(map[string]int64{"a": 3})
}

func TestADroppedNameLastsADayUnlessItComesBack(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	a := s.stage("a", 1)
	b := s.stage("b", 2)
	c := s.stage("c", 3)
	s.order(Command{Op: OpPublish, Record: object.Record{Name: "app/by-hand", Size: 4}})
	s.deploy(a, b, c)
	s.wait(48 * time.Hour)
	s.deploy(a)
	s.wait(time.Hour)
	s.deploy(a, b)
	s.wait(23 * time.Hour)
	s.serves(map[string]int64{"a": 1, "b": 2, "c": 3, "by-hand": 4})
	s.wait(2 * time.Minute)
	s.serves(map[string]int64{"a": 1, "b": 2, "by-hand": 4})
	s.deploy(c)
	s.wait(25 * time.Hour)
	s.rollback("")
	s.serves(map[string]int64{"a": 1, "b": 2, "c": 3, "by-hand": 4})
}

func TestStagedBytesGoWithTheirLastReferenceOrAfterADayWithNone(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	small := s.stage("a", 1)
	old := s.order(Command{Op: OpStage, Record: object.Record{Name: "app/a", Size: 2, Encoded: object.Encoded{Brotli: small}}}).Position
	abandoned := s.stage("a", 3)
	first := s.deploy(old).Position
	if s.release("a", old).Refused == 0 || s.release("a", small).Refused == 0 {
		t.Fatal("a release's bytes were taken from under it")
	}
	s.wait(25 * time.Hour)
	s.keeps(2)
	if s.deploy(s.stage("b", 4), abandoned).Refused == 0 {
		t.Fatal("a release was made of a file that is gone")
	}
	s.serves(map[string]int64{"a": 2})

	s.deploy(s.stage("a", 5))
	third := s.rollback("").Position
	s.rollback("")
	s.release("a", first)
	s.keeps(4)
	s.release("a", third)
	s.keeps(2)
	if len(s.changes) != 2 || !s.changes[0].Erased || !s.changes[1].Erased {
		t.Errorf("the holders of the file and its variant heard %+v", s.changes)
	}
	if s.rollback("").Refused == 0 {
		t.Error("a rollback brought back a version that was released for good")
	}
	s.serves(map[string]int64{"a": 5})
}

func TestTheLargestReleaseFitsOneEntry(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	var files, scattered []object.Version
	for i := range object.MaxListedFiles {
		files = append(files, s.stage(fmt.Sprint("file-", i), 1))
		scattered = append(scattered, 1<<40+object.Version(i)*60_000)
	}
	if size := len(wire.Encode(Command{Files: FilesOf(scattered)})); size > 63<<10 {
		t.Errorf("it takes %d bytes", size)
	}
	for range 2 {
		began := time.Now()
		s.deploy(files...)
		t.Log("applied in", time.Since(began))
		if err := s.Flush(); err != nil {
			t.Fatal(err)
		}
	}
	if got := len(copyOf(t, s.Catalog).List("app/", "", 1<<20)); got != len(files) {
		t.Errorf("it has %d names", got)
	}
}

func TestAVersionsTagsGoWithItAndWithNoOtherOfItsRelease(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	v := s.deploy(s.stage("a", 1), s.stage("b", 2)).Position
	a := object.Record{Name: "app/a", Version: v}
	b := object.Record{Name: "app/b", Version: v}
	s.order(Command{Op: OpSet, Key: a.TagsKey(), Value: []byte("of=a")})
	s.order(Command{Op: OpSet, Key: b.TagsKey(), Value: []byte("of=b")})
	s.release("a", v)
	if left := s.Settings(""); len(left) != 1 || string(left[b.TagsKey()]) != "of=b" {
		t.Errorf("the settings left are %q", left)
	}
}

func TestRulesComeAndGoWithTheirReleaseAndGiveEveryNameANewVersion(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	page := s.stage("index.html", 1)
	strict := object.SiteRules{RuleFiles: object.RuleFiles{Headers: "/*\n  X-Frame-Options: DENY"}}
	deployStrict := Command{Op: OpDeploy, Key: "app", Files: FilesOf([]object.Version{page}), Rules: strict}
	has := func(rules object.RuleFiles, pageVersion object.Version) {
		t.Helper()
		for _, c := range []*Catalog{s.Catalog, copyOf(t, s.Catalog)} {
			var got object.RuleFiles
			if c.Bucket("app").Rules != nil {
				got = c.Bucket("app").Rules.RuleFiles
			}
			newest, _ := c.Newest("app/index.html")
			if got != rules || newest.Version != pageVersion {
				t.Fatalf("the rules are %q and the page is at %d, want %q and %d", got, newest.Version, rules, pageVersion)
			}
		}
	}

	has(object.RuleFiles{}, s.deploy(page).Position)
	has(strict.RuleFiles, s.order(deployStrict).Position)
	has(object.RuleFiles{}, s.rollback("").Position)
	restored := s.rollback("").Position
	has(strict.RuleFiles, restored)
	s.order(deployStrict)
	has(strict.RuleFiles, restored)
}

// No leader takes such a key now, but the log of one that did must be replayed.
func TestAnIdempotencyKeyThatIsNotTextStopsNoBox(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	s.deploy(s.stage("a", 1))
	s.deploy(s.stage("a", 2))
	first := s.rollback("caf\xe9").Position
	s.deploy(s.stage("a", 3))
	if again := s.rollback("caf\xe9"); again.Previous != first {
		t.Errorf("its repeat gave %+v", again)
	}
	s.serves(map[string]int64{"a": 3})
	if (Command{Op: OpRollback, Key: "app", Value: []byte("caf\xe9")}).Check(roster.Member{Trusted: true}) == nil {
		t.Error("a leader would take the key, which a box of an earlier release can't read back")
	}
}

func TestAReleaseThatAnEarlierBuildMadeAndGaveAnExpiryIsNoOlderThanTheUpgrade(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	s.deploy(s.stage("logo", 1))
	s.order(Command{Op: OpConfigure, Key: "app", Bucket: object.BucketChange{ExpireAfterMs: new(time.Hour.Milliseconds())}})
	s.wait(time.Minute)
	undated := s.historyOf("app")
	undated.CarriedMs = nil // as that build wrote it
	s.store.Update(func(edit *tables.Edit) { edit.Put(releases, "app", wire.Encode(undated)) })

	s.order(BeginFormat(Format4, 0))
	s.wait(time.Hour)
	s.wait(time.Minute) // the first sweep of the bucket dates it
	s.wait(time.Hour)
	s.serves(map[string]int64{"logo": 1})
	s.wait(time.Minute)
	s.serves(map[string]int64{})
}

func TestTheHeadersOfEarlierReleasesAreKnownUntilTheRulesHaveChangedManyTimes(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	page := s.stage("index.html", 1)
	had := map[object.Version]string{}
	deploy := func(headers string) object.Version {
		rules := object.SiteRules{RuleFiles: object.RuleFiles{Headers: headers}}
		release := s.order(Command{Op: OpDeploy, Key: "app", Files: FilesOf([]object.Version{page}), Rules: rules}).Previous
		had[release] = headers
		return release
	}
	check := func(firstKnown object.Version) {
		t.Helper()
		for _, c := range []*Catalog{s.Catalog, copyOf(t, s.Catalog)} {
			for release, want := range had {
				got, known := c.HeadersOf("app", release)
				if known != (release >= firstKnown) || known && got != want {
					t.Errorf("release %d had %q, and is said to have had %q (known: %t)", release, want, got, known)
				}
			}
		}
	}
	for _, headers := range []string{"", "a", "a", "b"} {
		deploy(headers)
	}
	bare := deploy("")
	deploy("")
	check(0)

	for i := range maxFormerRules {
		deploy(fmt.Sprint(i))
	}
	check(bare)
}

func TestThereIsNoGoingBackToAReleaseThatAnEarlierBuildOnlyRepeated(t *testing.T) {
	s := &site{Catalog: open(t), t: t}
	s.deploy(s.stage("a", 1))
	s.deploy(s.stage("a", 2))
	s.deploy(s.stage("a", 2))
	written := s.historyOf("app")
	written.Unlike = nil // as that build wrote it
	s.store.Update(func(edit *tables.Edit) { edit.Put(releases, "app", wire.Encode(written)) })
	if earlier, err := s.Earlier("app"); err == nil {
		t.Errorf("a rollback would succeed, and change nothing: %+v", earlier)
	}
	s.deploy(s.stage("a", 3))
	if earlier, err := s.Earlier("app"); err != nil || s.sizeOf(earlier.Files[0].Stored) != 2 {
		t.Errorf("after the next deploy the earlier release is %+v: %v", earlier, err)
	}
}
