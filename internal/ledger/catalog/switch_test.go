package catalog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// manyFiles take three entries to settle.
const manyFiles = 2*sweepSteps + 100

func tileKey(i int) string { return fmt.Sprintf("tiles/%d.png", i) }

// amendTo opens a staging, and gives it a release's differences from the present one.
func (s *site) amendTo(id object.StagingID, files map[string]object.Version) {
	s.order(Command{Op: OpOpenStaging, Staging: &object.Staging{ID: id, Name: "app/", Kind: object.StagingDeploy}})
	var wanted []object.ReleaseFile
	for _, key := range slices.Sorted(maps.Keys(files)) {
		wanted = append(wanted, object.ReleaseFile{Key: key, Stored: files[key]})
	}
	c := Command{Op: OpAmend, Key: "app", Record: object.Record{Slot: object.Slot{Staging: id}}}
	var given []object.Version
	for change := range object.Differences(s.Manifest("app", id, object.KeyRange{}, anyCount), wanted) {
		if change.Stored == 0 {
			c.Keys = append(c.Keys, change.Key)
		} else {
			given = append(given, change.Stored)
		}
	}
	c.Files = FilesOf(given)
	if got := s.order(c); got.Refused != 0 || !slices.Equal(s.Manifest("app", id, object.KeyRange{}, anyCount), wanted) {
		s.t.Fatalf("the amendment got %+v, or gave other files", got)
	}
}

func (s *site) releaseOrder(id object.StagingID) Command {
	return Command{Op: OpRelease, Key: "app", Record: object.Record{Slot: object.Slot{Staging: id}}, Checked: Checked{Position: s.Position()}}
}

func (s *site) stageTiles(count int, size int64) map[string]object.Version {
	files := map[string]object.Version{}
	for i := range count {
		files[tileKey(i)] = s.stage(tileKey(i), size)
	}
	return files
}

// deployLarge leaves the switch unsettled.
func (s *site) deployLarge(files map[string]object.Version) object.Version {
	s.amendTo("up", files)
	got := s.order(s.releaseOrder("up"))
	if got.Refused != 0 {
		s.t.Fatalf("the release got %+v", got)
	}
	return got.Position
}

func (s *site) countServed() (count int) {
	for _, r := range s.List("app/", "", anyCount) {
		if !r.Deleted {
			count++
		}
	}
	return count
}

// A pair has one history in two catalogues. The first stays in format 5, whose releases write every link at once.
type pair struct {
	listed, switched *site
	random           *rand.Rand
	files            map[string]object.Version
	rules            object.SiteRules
}

func (p *pair) both(c Command) Result {
	for p.listed.Position() < p.switched.Position() {
		p.listed.order(Command{Op: OpDate})
	}
	want := p.listed.order(c)
	same(p.listed.t, "a result", p.switched.order(c), want)
	return want
}

func (p *pair) anyName() object.Name { return object.Name("app/" + tileKey(p.random.IntN(manyFiles))) }

// deploy changes some share of the files, and perhaps the rules.
func (p *pair) deploy(percent int) {
	p.switched.sweepAll()
	for i := range manyFiles {
		key := tileKey(i)
		_, isKept := p.listed.Lookup(p.files[key])
		switch {
		case isKept && p.random.IntN(100) >= percent:
		case p.random.IntN(4) == 0:
			delete(p.files, key)
		default:
			p.files[key] = p.both(Command{Op: OpStage, Record: object.Record{Name: object.Name("app/" + key), Size: 1 + p.random.Int64N(3)}}).Position
		}
	}
	if p.random.IntN(3) == 0 {
		p.rules.Headers += "#"
	}
	p.switched.amendTo("up", p.files)
	p.both(Command{Op: OpDate})
	order := p.switched.releaseOrder("up")
	order.Rules = p.rules
	listed := Command{Op: OpDeploy, Key: "app", Files: FilesOf(slices.Collect(maps.Values(p.files))), Rules: p.rules}
	same(p.listed.t, "a release's result", p.switched.order(order), p.listed.order(listed))
}

// write changes a name as a publisher might.
func (p *pair) write() {
	name := p.anyName()
	newest, _ := p.listed.Newest(name)
	older, _ := p.listed.Before(name, newest.Version)
	switch p.random.IntN(5) {
	case 0:
		p.both(Command{Op: OpPublish, Record: object.Record{Name: name, Size: 9}, Condition: object.Condition{OneOf: []object.Version{newest.Version}}})
	case 1:
		p.both(Command{Op: OpPublish, Record: object.Record{Name: name, Deleted: true}})
	case 2:
		p.both(Command{Op: OpErase, Record: object.Record{Name: name, Version: newest.Version}})
	case 3:
		p.both(Command{Op: OpErase, Record: object.Record{Name: name, Version: older.Version}})
	default:
		p.both(Command{Op: OpPublish, Record: object.Record{Name: name + "-by-hand", Size: 8}})
	}
}

func (p *pair) compare(switched *Catalog) {
	t := p.listed.t
	t.Helper()
	want := p.listed.Versions("", "", 0, anyCount)
	if !reflect.DeepEqual(switched.Versions("", "", 0, anyCount), want) {
		t.Fatalf("at %d the versions differ", switched.Position())
	}
	same(t, "names", switched.Names("", anyCount), p.listed.Names("", anyCount))
	same(t, "records", switched.Summary().Records, p.listed.Summary().Records)
	for range 100 {
		r := want[p.random.IntN(len(want))]
		var got [2][]any
		for i, c := range []*Catalog{switched, p.listed.Catalog} {
			newest, _ := c.Newest(r.Name)
			at, _ := c.At(r.Name, r.Version)
			before, _ := c.Before(r.Name, r.Version)
			got[i] = []any{newest, at, before, c.IsInRelease(r.Name, r.Stored), c.List("app/", string(r.Name), 2), c.Versions("app/", r.Name, r.Version, 2)}
		}
		same(t, "what a name has", got[0], got[1])
	}
}

func (p *pair) compareEarlier() {
	got, gotErr := p.switched.Earlier("app")
	want, wantErr := p.listed.Earlier("app")
	if wantErr != nil { // a file that has been erased may be found so only as the rollback looks it up
		isErased := func(f object.ReleaseFile) bool { return p.switched.sizeOf(f.Stored) == 0 }
		if gotErr == nil && !slices.ContainsFunc(got.Files, isErased) {
			p.listed.t.Fatalf("a rollback is not refused with: %v", wantErr)
		}
		return
	}
	sizes := func(r object.Release) (sizes map[string]int64) {
		sizes = map[string]int64{}
		for _, file := range r.Files {
			sizes[file.Key] = p.listed.sizeOf(file.Stored)
		}
		return sizes
	}
	same(p.listed.t, "the earlier release", []any{gotErr, sizes(got), got.Rules}, []any{wantErr, sizes(want), want.Rules})
}

func TestAnUnsettledReleaseReadsAsIfEveryLinkHadBeenWritten(t *testing.T) {
	p := &pair{listed: newSiteOf(t, Format5), switched: newSiteOf(t, Format6), random: rand.New(rand.NewPCG(1, 2)), files: map[string]object.Version{}}
	unsettled := 0
	for round, percent := range []int{100, 100, 1, 70, 0, 100} {
		p.deploy(percent)
		for {
			p.compare(p.switched.Catalog)
			for range 40 * (round / 2) {
				p.write()
			}
			p.compare(copyOf(t, p.switched.Catalog))
			if p.switched.IsSettled("app") {
				break
			}
			unsettled++
			p.both(Command{Op: OpSweep})
		}
		p.compareEarlier()
		same(t, "links", p.switched.Usage("app"), p.listed.Usage("app"))
	}
	if unsettled < 6 {
		t.Errorf("only %d looks found a switch", unsettled)
	}
}

func TestNoEntryOfALargeReleaseWritesMoreThanASweepMay(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.deployLarge(s.stageTiles(manyFiles, 1))
	told := len(s.changes) - 1
	if !s.changes[told].Switched {
		t.Error("nobody is told that more names have changed")
	}
	if s.countServed() != manyFiles || told > sweepSteps {
		t.Fatalf("the release's own entry wrote %d links, and %d are served", told, s.countServed())
	}
	s.amendTo("next", map[string]object.Version{"a": s.stage("a", 1)})
	if got := s.order(s.releaseOrder("next")); got.Refused != object.NotNow {
		t.Errorf("a release during a switch got %+v", got)
	}
	for s.NeedsSweep() {
		s.order(Command{Op: OpSweep})
		told += len(s.changes)
	}
	if told != manyFiles {
		t.Errorf("placement was told of %d files of %d", told, manyFiles)
	}
}

func TestARedeployOfOneFileIsSettledInItsOwnEntry(t *testing.T) {
	s := newSiteOf(t, Format6)
	files := s.stageTiles(manyFiles, 1)
	s.deployLarge(files)
	s.sweepAll()
	files[tileKey(7)] = s.stage(tileKey(7), 2)
	s.deployLarge(files)
	if !s.IsSettled("app") || len(s.changes) != 1 {
		t.Errorf("it made %d changes, and is settled: %v", len(s.changes), s.IsSettled("app"))
	}
}

func TestAReleaseIsRefusedIfWhatWasCheckedHasChanged(t *testing.T) {
	for name, change := range map[string]func(s *site, first object.Version){
		"the staging": func(s *site, _ object.Version) {
			s.amendTo("up", map[string]object.Version{"other": s.stage("other", 1)})
		},
		"the release": func(s *site, _ object.Version) { s.deploy(s.stage("other", 1)) },
		"a file":      func(s *site, first object.Version) { s.release("kept", first) },
		"the writable prefixes": func(s *site, _ object.Version) {
			s.configure(object.BucketChange{Writable: &[]string{"new/"}})
		},
	} {
		s := newSiteOf(t, Format6)
		kept := s.stage("kept", 1)
		first := s.deploy(kept).Position
		s.amendTo("up", map[string]object.Version{"kept": kept, "new/page": s.stage("new/page", 2)})
		order := s.releaseOrder("up")
		change(s, first)
		if got := s.order(order); got.Refused != object.ConditionFailed {
			t.Errorf("after a change of %s, it got %+v", name, got)
		}
	}
}

func TestALargeReleaseThatItsClientHasLeftUndoesNoLaterWrite(t *testing.T) {
	for key, isTurnedBack := range map[string]bool{"kept": true, "new": true, "other": false} {
		s := newSiteOf(t, Format6)
		kept := s.stage("kept", 1)
		s.deploy(kept)
		s.amendTo("up", map[string]object.Version{"kept": kept, "new": s.stage("new", 2)})
		order := s.releaseOrder("up")
		order.Fence = &object.Fence{Position: s.Position()}
		s.write(key, 0)
		if got := s.order(order); (got == Result{}) != isTurnedBack {
			t.Errorf("after a deletion of %s, it got %+v", key, got)
		}
	}
}

func TestALargeReleaseExpiresInOneStep(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.configure(object.BucketChange{ExpireAfterMs: new(time.Hour.Milliseconds())})
	s.deployLarge(s.stageTiles(manyFiles, 1))
	s.sweepAll()
	s.wait(2 * time.Hour)
	for ; s.NeedsSweep(); s.order(Command{Op: OpSweep}) {
		if served := s.countServed(); served != 0 {
			t.Fatalf("%d of its files are left", served)
		}
	}
	s.wait(time.Second)
	s.sweepAll()
	s.keeps(0)
}

func TestTheNamesThatALargeReleaseDropsGoAfterADay(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.deployLarge(s.stageTiles(manyFiles, 1))
	s.sweepAll()
	s.deploy(s.stage("a", 1))
	for _, c := range []struct {
		wait   time.Duration
		served int
	}{{23 * time.Hour, manyFiles + 1}, {2 * time.Hour, 1}} {
		s.wait(c.wait)
		s.sweepAll()
		if got := s.countServed(); got != c.served {
			t.Errorf("%d are served, want %d", got, c.served)
		}
	}
}

func TestFormat6KeepsThePresentAndEarlierReleasesOfFormat5(t *testing.T) {
	for _, isErased := range []bool{false, true} {
		s := newSiteOf(t, Format5)
		logo := s.stage("logo", 1)
		first := s.deploy(logo, s.stage("page", 2), s.stage("old", 3)).Position
		page := s.stage("page", 4)
		s.deploy(logo, page)
		s.write("logo", 0)
		if isErased {
			s.release("page", first)
		}
		want, wantErr := s.Earlier("app")
		s.order(Command{Op: OpFormat, Format: Format6})
		got, err := s.Earlier("app")
		got.AsOf = want.AsOf
		if err != wantErr || (err != nil) != isErased || err == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("the earlier release is %+v (%v), and was %+v (%v)", got, err, want, wantErr)
		}
		s.deploy(logo, page)
		s.serves(map[string]int64{"logo": 1, "page": 4, "old": 3})
	}
}

func TestARecoveryGivesAnUnfinishedDeploysFilesToLostAndFound(t *testing.T) {
	s := newSiteOf(t, Format6)
	s.amendTo("up", s.stageTiles(manyFiles, 1))
	s.order(Command{Op: OpFound})
	s.order(FreezeErasures(1, 0))
	s.sweepAll()
	if found := s.List(object.LostFound+"/", "", anyCount); len(found) != manyFiles {
		t.Errorf("it has %d of %d", len(found), manyFiles)
	}
}

func TestARollbackDoesNotBringBackAnErasedFileThatAnUploadStillHolds(t *testing.T) {
	s := newSiteOf(t, Format6)
	secret := s.stage("page", 1)
	first := s.deploy(secret).Position
	s.deploy(s.stage("page", 2))
	s.amendTo("interrupted", map[string]object.Version{"page": secret})
	s.answers(s.release("page", first), 0)
	if _, err := s.Earlier("app"); err != object.ErrFileErased {
		t.Errorf("a rollback gets %v", err)
	}
}

func TestAnUnfinishedDeployKeepsNoFileWhoseLastVersionIsErased(t *testing.T) {
	s := newSiteOf(t, Format6)
	secret := s.stage("page", 1)
	first := s.deploy(secret).Position
	s.deploy(s.stage("page", 2))
	again := s.deploy(secret).Position
	s.deploy(s.stage("page", 3))
	s.amendTo("one", map[string]object.Version{"page": secret})
	s.amendTo("other", map[string]object.Version{"page": secret, "logo": s.stage("logo", 4)})
	before, _ := s.Staging("app", "other")

	s.answers(s.release("page", again), 0)
	if after, _ := s.Staging("app", "other"); after.Members != 2 {
		t.Errorf("while a version has the file, the deploy is %+v", after)
	}
	checked := s.releaseOrder("other")
	s.answers(s.release("page", first), 0)
	if _, isKept := s.Lookup(secret); isKept {
		t.Error("its bytes are kept")
	}
	if after, _ := s.Staging("app", "other"); after.Members != 1 || after.Bytes != 4 || after.Touched != before.Touched {
		t.Errorf("the deploy was %+v, and is %+v", before, after)
	}
	s.answers(s.order(checked), object.ConditionFailed)
	s.serves(map[string]int64{"page": 3})
}

func TestAnEndedDeployGivesLostAndFoundNoFileThatWasErasedMeanwhile(t *testing.T) {
	s := newSiteOf(t, Format6)
	secret := s.stage("zebra", 1)
	first := s.deploy(secret).Position
	s.deploy(s.stage("zebra", 2))
	files := s.stageTiles(manyFiles, 1)
	files["zebra"] = secret
	s.amendTo("up", files)
	s.order(Command{Op: OpFound})
	s.order(FreezeErasures(1, 0))
	s.answers(s.release("zebra", first), 0)
	s.sweepAll()
	if _, isKept := s.Lookup(secret); isKept {
		t.Error("its bytes are kept")
	}
}

func TestUnfinishedDeploysHaveRowsOnlyWithinTheQuota(t *testing.T) {
	const files = 10
	s := newSiteOf(t, Format6)
	earlier := s.stageTiles(files, 1)
	s.deployLarge(earlier)
	s.deployLarge(map[string]object.Version{"page": s.stage("page", 1)})
	s.configure(object.BucketChange{QuotaBytes: new(int64(1))}) // far below what the bucket has
	s.amendTo("first", earlier)
	s.amendTo("second", earlier)

	s.order(Command{Op: OpOpenStaging, Staging: &object.Staging{ID: "third", Name: "app/", Kind: object.StagingDeploy}})
	drop := Command{Op: OpAmend, Key: "app", Keys: []string{"page"}, Record: object.Record{Slot: object.Slot{Staging: "third"}}}
	s.answers(s.order(drop), object.NoRoom)
	repeat := drop
	repeat.Record.Slot.Staging = "second"
	s.answers(s.order(repeat), 0)

	s.abortStaging("first")
	s.answers(s.order(drop), 0)
	s.abortStaging("third")
	s.answers(s.order(s.releaseOrder("second")), 0)
	s.store.View(func(v *tables.View) {
		if row := v.Get(stagings, amendedKey("app")); row != nil {
			t.Errorf("with no deploy unfinished, %d rows are counted", decode[int64](row))
		}
	})
}
