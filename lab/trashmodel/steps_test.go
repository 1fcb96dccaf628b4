package trashmodel

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

const (
	// mostFiles is how many one upload or deploy has.
	mostFiles = 8
	// mostReadable keeps all that is published within the disks, so that each version has its two copies.
	mostReadable = diskBytes / 100 * 55
	// sweptIn is the time by which a rule has erased all that it will.
	sweptIn = 30 * time.Second
	// settledIn is some turns of every loop that looks after the trash.
	settledIn = 4 * time.Second
)

// A player takes steps that a seed draws.
type player struct {
	*model
	random *rand.Rand
	// unfinished are the large uploads and deploys that are open.
	unfinished []*upload
	stagings   int
}

type upload struct {
	object.Staging
	files []*file
}

func (p *player) anyBox() *box { return p.trusted()[p.random.IntN(trustedBoxes)] }

func (p *player) anyName(bucket string) object.Name {
	return object.Name(fmt.Sprintf("%s/%d", bucket, p.random.IntN(3)))
}

func (p *player) noise(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(p.random.Uint32()), byte(len(p.files)), byte(len(p.files) >> 8)}).Read(content) // can't fail
	return content
}

// save is nil if there was no room. It fails the test if every disk had plenty.
func (p *player) save(u api.Upload, content []byte) *file {
	hasPlenty := !slices.ContainsFunc(p.boxes, func(b *box) bool {
		usage := b.budget.Usage()
		return usage.Floor+usage.Kept+int64(len(content)) > diskBytes/2
	})
	u.Size = int64(len(content))
	u.Body = bytes.NewReader(content)
	rec, err := p.boxes[0].Publisher.Publish(p.t.Context(), u)
	if err != nil && object.AsRefusal(err).Reason == object.NoRoom && !hasPlenty {
		return nil
	}
	p.must(err)
	f := &file{rec: rec, content: content, state: uploading, version: rec.Version}
	p.files[rec.Upload] = f
	return f
}

func (p *player) hasRoomToRead(more int64) bool {
	for _, f := range p.files {
		if f.state == readable {
			more += f.rec.Size
		}
	}
	return more <= mostReadable
}

func (p *player) publishSmall() {
	for range 1 + p.random.IntN(mostFiles) {
		size := 1 + p.random.IntN(1000<<p.random.IntN(7))
		if p.hasRoomToRead(int64(size)) {
			p.save(api.Upload{Name: p.anyName("docs")}, p.noise(size))
			p.follow(given)
		}
	}
}

func (p *player) open(name object.Name, kind object.StagingKind) *upload {
	p.stagings++
	u := &upload{Staging: object.Staging{ID: object.StagingID(fmt.Sprint("upload", p.stagings)), Name: name, Kind: kind}}
	p.must(p.boxes[0].ledger.OpenStaging(p.t.Context(), u.Staging))
	p.unfinished = append(p.unfinished, u)
	return u
}

// beginLarge saves the parts of a large version, or as many as fit.
func (p *player) beginLarge() *upload {
	u := p.open(p.anyName("docs"), object.StagingMultipart)
	partBytes := 10_000 + p.random.IntN(90_000)
	for piece := range 2 + p.random.IntN(mostFiles-1) {
		place := object.PartPlace{Piece: piece + 1}
		part := api.Upload{Name: u.Name.Part(place), Staged: true, Slot: object.Slot{Staging: u.ID, Label: place.String()}, Parts: 1}
		f := p.save(part, p.noise(partBytes))
		if f == nil {
			break
		}
		u.files = append(u.files, f)
	}
	return u
}

// beginDeploy uploads a site's files.
func (p *player) beginDeploy() *upload {
	u := p.open("site/", object.StagingDeploy)
	for page := range 1 + p.random.IntN(mostFiles) {
		key := fmt.Sprint(page)
		staged := api.Upload{Name: object.Name("site/" + key), Staged: true, Slot: object.Slot{Staging: u.ID, Label: key}}
		if f := p.save(staged, p.noise(1+p.random.IntN(30_000))); f != nil {
			u.files = append(u.files, f)
		}
	}
	return u
}

// commit makes a version of a large upload. A deploy's files are released by another, and it stays open, as after an interruption.
func (p *player) commit(u *upload) {
	files := slices.DeleteFunc(slices.Clone(u.files), func(f *file) bool { return f.state != uploading })
	var records []object.Record
	var parts []object.Part
	var versions []object.Version
	var size int64
	for _, f := range files {
		records = append(records, f.rec)
		parts = append(parts, object.Part{Version: f.rec.Version, Size: f.rec.Size})
		versions = append(versions, f.rec.Version)
		size += f.rec.Size
	}
	switch {
	case len(files) == 0 || !p.hasRoomToRead(size):
		p.abort(u)
	case u.Kind == object.StagingDeploy:
		_, err := p.boxes[0].ledger.Deploy(p.t.Context(), "site", versions, object.SiteRules{}, "", 0)
		p.must(err)
	default:
		joined := &api.Joined{Manifest: object.ManifestOf(parts), Root: object.RootOfParts(records)}
		rec, err := p.boxes[0].Publisher.Publish(p.t.Context(), api.Upload{Name: u.Name, Size: size, Joined: joined, Slot: object.Slot{Staging: u.ID}})
		p.must(err)
		for _, f := range files {
			f.version = rec.Version
		}
		p.close(u)
	}
}

func (p *player) close(u *upload) {
	p.unfinished = slices.DeleteFunc(p.unfinished, func(other *upload) bool { return other == u })
}

func (p *player) abort(u *upload) {
	p.must(p.boxes[0].ledger.AbortStaging(p.t.Context(), u.Name.Bucket(), u.ID))
	p.close(u)
	for _, f := range u.files {
		if f.state == uploading {
			f.state = given
		}
	}
}

// endUnfinished commits or aborts one.
func (p *player) endUnfinished() {
	if len(p.unfinished) == 0 {
		return
	}
	u := p.unfinished[p.random.IntN(len(p.unfinished))]
	if p.random.IntN(2) == 0 {
		p.commit(u)
	} else {
		p.abort(u)
	}
}

// erase is a publisher's erasure of a name's newest version. As an undo, it first publishes the one before again.
func (p *player) erase(name object.Name, isUndo bool) {
	versions := slices.Collect(p.versionsOf(name))
	if len(versions) == 0 {
		return
	}
	if isUndo && len(versions) > 1 && !versions[1].IsLarge() && versions[1].Multipart == "" && versions[0].Multipart == "" {
		p.save(api.Upload{Name: name, Multipart: object.RepeatMark(versions[1].Version)}, p.filesOf(versions[1])[0].content)
	}
	_, err := p.boxes[0].Publisher.Erase(p.t.Context(), name, versions[0].Version)
	p.must(err)
}

// applyRule has a rule erase a bucket's older versions, and lifts it. A box may be off meanwhile.
func (p *player) applyRule(bucket string, off *box) {
	set := func(value []byte) {
		p.await(func() error { return p.boxes[0].ledger.Set(p.t.Context(), ledger.RetentionKey(bucket), value) })
	}
	// A box that lost power in the second after an erasure might lack its note, so the rule begins just after a tick.
	age := func() time.Duration { return p.boxes[0].ledger.Age(object.Record{}) }
	for was := age(); age() == was; {
		time.Sleep(time.Second)
	}
	set(fmt.Appendf(nil, `{"keep_versions": %d}`, 1+p.random.IntN(2)))
	if off != nil {
		p.stop(off)
		p.wasOff = off
	}
	time.Sleep(sweptIn)
	if off != nil {
		p.start(off, diskBytes)
		p.awaitVoters()
	}
	set(nil)
	p.follow(byRule)
}

// restart may first run a box for a while with a tenth of its limit.
func (p *player) restart(b *box, isMistyped bool) {
	if isMistyped {
		p.stop(b)
		p.start(b, diskBytes/10)
		time.Sleep(settledIn)
	}
	p.stop(b)
	p.start(b, diskBytes)
	p.awaitVoters()
}

// fillDisk has another program fill a box's file system, for as long as a rule takes.
func (p *player) fillDisk(b *box) {
	b.budget.Fit(-diskBytes / 2)
	p.applyRule("docs", nil)
	b.budget.Fit(diskBytes)
	// Its kept copies may have made way before the rule came, and so have left the trash a larger share.
	clear(p.was[b].copies)
	if len(p.boxes) > trustedBoxes {
		p.mostBytes[b] = (diskBytes - demandBytes) / 2
	}
}

// step does one thing.
func (p *player) step() {
	steps := map[string]func(){
		"small uploads":               p.publishSmall,
		"more small uploads":          p.publishSmall,
		"a large version":             func() { p.commit(p.beginLarge()) },
		"a large upload, left open":   func() { p.beginLarge() },
		"a large upload, aborted":     p.abortLarge,
		"a deploy":                    func() { p.commit(p.beginDeploy()) },
		"the end of an open upload":   p.endUnfinished,
		"an erasure":                  func() { p.erase(p.anyName([]string{"docs", "site"}[p.random.IntN(2)]), false) },
		"an undo":                     func() { p.erase(p.anyName("docs"), true) },
		"a rule":                      func() { p.applyRule("docs", nil) },
		"a rule on the site":          func() { p.applyRule("site", nil) },
		"a rule, while a box is off":  func() { p.applyRule("docs", p.anyBox()) },
		"a rule, while a disk's full": func() { p.fillDisk(p.anyBox()) },
		"a restart":                   func() { p.restart(p.anyBox(), p.random.IntN(2) == 0) },
	}
	name := slices.Sorted(maps.Keys(steps))[p.random.IntN(len(steps))]
	p.t.Log(name)
	steps[name]()
	p.follow(given)
	time.Sleep(settledIn)
}

func (p *player) abortLarge() {
	u := p.beginLarge()
	time.Sleep(settledIn)
	p.abort(u)
}
