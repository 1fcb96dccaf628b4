package keep

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/trash"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/turn"
)

const (
	keptDir = "kept"
	// incomingPrefix begins the name of a file on its way in. Those are cleared at every start.
	incomingPrefix = "incoming-"
	// hashLists is how many versions' chunk hashes are remembered. Kept copies are seldom read, and
	// hashing one again costs only a pass over it.
	hashLists = 64
	// maxHashing is how many may be hashed for readers at once.
	maxHashing = 2
)

// A Shelf is a trusted box's kept copies: one plain file each, under kept/. It decides nothing.
// An ordinary box's is nil, and has no copies.
type Shelf struct {
	disk     store.Disk
	budget   *store.Budget
	trash    *trash.Bin
	incoming atomic.Uint64 // numbers the files on their way in
	hashes   *lru.Cache[object.UploadID, object.ChunkHashes]
	hashing  singleflight.Group
	// hashers are slots for that, since any box may ask for a chunk of any copy.
	hashers chan struct{}
	losses  *lossLog
	// rotted and sought have the versions whose copies were found bad, and those that a reader came
	// here for.
	rotted, sought chan object.Version

	// leftovers has the bytes reserved for each incoming file that could not be removed, by its
	// path.
	leftovers sync.Map
	// changing is taken while a file is renamed or removed, and the index changed to match.
	changing turn.Turn

	mu          sync.Mutex // never held across I/O
	copies      map[object.UploadID]*keptCopy
	generations uint32
}

// A keptCopy's fields are guarded by Shelf.mu.
type keptCopy struct {
	size int64
	// place is the version's in the history that it was kept for. The file's name has it, unless it
	// is zero.
	place ledger.Place
	// orphaned is since when the ledger has had neither its record, nor proof that it may go.
	orphaned time.Time
	// version is zero from the start until a sweep of the catalogue has met the record.
	version object.Version
	// made is when it was written, if that was since the start. seen is when its record was last
	// known to be there.
	made, seen time.Time
	// bad is set while the file is corrupt or unreadable, and steppedBack while the box is about to
	// let it go. It then doesn't count.
	bad, steppedBack bool
	// moving counts the renames and removals of its file that are under way. generation changes
	// as each ends, and tells this copy from any other of the upload.
	moving     uint8
	generation uint32
	// tried is when it was last picked to make way.
	tried time.Time
}

// OpenShelf finds the kept copies on a disk, and charges them to the budget. On a disk that fails,
// it finds none.
func OpenShelf(disk store.Disk, budget *store.Budget) *Shelf {
	const queued = 256 // what overflows is found again, by a sweep or by the next reader
	s := &Shelf{
		disk:     store.Watch(disk),
		budget:   budget,
		losses:   newLossLog(),
		rotted:   make(chan object.Version, queued),
		sought:   make(chan object.Version, queued),
		hashers:  make(chan struct{}, maxHashing),
		changing: turn.New(),
		copies:   map[object.UploadID]*keptCopy{},
	}
	s.hashes, _ = lru.New[object.UploadID, object.ChunkHashes](hashLists) // fails only for a size below one
	names, _ := store.ListAtStart(s.disk, keptDir)
	// The last process may have died between a rename and its sync, and this one will vouch for the
	// file.
	unsynced := len(names) > 0 && s.disk.SyncDir(keptDir) != nil
	for _, name := range names {
		upload, c, ok := parseKeptName(name)
		if ok {
			c.bad = unsynced
			s.copies[upload] = &c
			budget.AddKept(budget.Footprint(c.size))
		} else if strings.HasPrefix(name, incomingPrefix) {
			_ = s.disk.Remove(keptDir + "/" + name) // if it stays, its name is used again
		}
	}
	store.OnUnsyncedReplay(s.disk, func(path string) {
		if upload, _, isKept := parseKeptName(strings.TrimPrefix(path, keptDir+"/")); isKept {
			s.edit(upload, func(c *keptCopy) { c.bad = true })
		}
	})
	s.trash = trash.Open(s.disk, budget)
	return s
}

// fileName has the size, so that a start need not look at a million files.
func fileName(upload object.UploadID, size int64) string { return fmt.Sprintf("%x.%d", upload, size) }

// placeFormat follows the upload in a kept copy's name, if its place is known.
const placeFormat = "%d-%x"

func (c keptCopy) path(upload object.UploadID) string {
	if c.place.HistoryID == 0 {
		return keptDir + "/" + fileName(upload, c.size)
	}
	return fmt.Sprintf("%s/%x@"+placeFormat+".%d", keptDir, upload, c.place.Position, c.place.HistoryID, c.size)
}

func (s *Shelf) pathOf(upload object.UploadID) string {
	c, _ := s.look(upload)
	return c.path(upload)
}

func parseKeptName(name string) (upload object.UploadID, c keptCopy, ok bool) {
	stem, size, _ := strings.Cut(name, ".")
	id, place, _ := strings.Cut(stem, "@")
	upload, c.size, ok = parseFileName(id + "." + size)
	_, _ = fmt.Sscanf(place, placeFormat, &c.place.Position, &c.place.HistoryID) // the comparison shows any fault
	return upload, c, ok && c.path(upload) == keptDir+"/"+name
}

// label puts a place in the name of a copy that has none.
func (s *Shelf) label(upload object.UploadID, place ledger.Place) (isRenamed bool) {
	defer s.lockFiles()()
	defer s.beginMove(upload)()
	c, found := s.look(upload)
	labelled := keptCopy{size: c.size, place: place}
	isRenamed = found && c.place.HistoryID == 0 && place.HistoryID != 0 && s.disk.Rename(c.path(upload), labelled.path(upload)) == nil
	if isRenamed {
		s.edit(upload, func(c *keptCopy) { c.place = place })
	}
	return isRenamed
}

func parseFileName(name string) (upload object.UploadID, size int64, ok bool) {
	id, length, _ := strings.Cut(name, ".")
	decoded, _ := hex.DecodeString(id)
	copy(upload[:], decoded)
	size, _ = strconv.ParseInt(length, 10, 64)
	return upload, size, size > 0 && size <= object.MaxBytes && fileName(upload, size) == name
}

// look returns what is known of an upload's copy, good or bad.
func (s *Shelf) look(upload object.UploadID) (c keptCopy, found bool) {
	s.edit(upload, func(present *keptCopy) {
		c = *present
		found = true
	})
	return c, found
}

// edit does nothing if there is no such copy.
func (s *Shelf) edit(upload object.UploadID, change func(*keptCopy)) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.copies[upload]; c != nil {
		change(c)
	}
}

// Has reports whether there is a copy that is not known to be bad. It touches only memory.
func (s *Shelf) Has(rec object.Record) bool {
	c, found := s.look(rec.Upload)
	return found && !c.bad
}

// Seek is Has for a reader whom the floor has failed. The trusted holder then looks into that
// floor.
func (s *Shelf) Seek(rec object.Record) bool {
	has := s.Has(rec)
	if has {
		offer(s.sought, rec.Version)
	}
	return has
}

func offer(queue chan<- object.Version, v object.Version) {
	select {
	case queue <- v:
	default:
	}
}

// Count is how many kept copies there are.
func (s *Shelf) Count() int {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.copies)
}

// each visits every copy, with the lock held, until visit returns false.
func (s *Shelf) each(visit func(object.UploadID, *keptCopy) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for upload, c := range s.copies {
		if !visit(upload, c) {
			return
		}
	}
}

// versions has zero for each copy whose record no sweep has met.
func (s *Shelf) versions() (versions []object.Version) {
	s.each(func(_ object.UploadID, c *keptCopy) bool {
		versions = append(versions, c.version)
		return true
	})
	return versions
}

// room is how many more bytes could be kept. What a rule erased makes way for those.
func (s *Shelf) room() int64 { return s.budget.Trash() + s.budget.KeptRoom() }

func (s *Shelf) lockFiles() (unlock func()) { return s.changing.Take() }

// beginMove says that a copy's file is about to be renamed or removed, so that a reader who then
// misses it doesn't take that for rot.
func (s *Shelf) beginMove(upload object.UploadID) (end func()) {
	var moved *keptCopy
	s.edit(upload, func(c *keptCopy) {
		moved = c
		c.moving++
	})
	if moved == nil {
		return func() {}
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		moved.moving--
		moved.generation = s.nextGenerationLocked()
	}
}

func (s *Shelf) nextGenerationLocked() uint32 {
	s.generations++
	return s.generations
}

// remove deletes an upload's copy, if there is one, and returns the room that this frees.
// It doesn't sync: a file that a loss of power brings back is only a surplus.
func (s *Shelf) remove(upload object.UploadID) (freed int64) {
	defer s.lockFiles()()
	return s.removeLocked(upload)
}

// removeUnlessRenewed is remove for a copy that was made at a given time, and reports whether there
// is now none. It gives up if other removals have kept it waiting until its proof has lapsed.
func (s *Shelf) removeUnlessRenewed(upload object.UploadID, made time.Time) (isGone, hasLapsed bool) {
	proved := time.Now()
	defer s.lockFiles()()
	c, found := s.look(upload)
	if !found || c.made != made {
		return !found, false
	}
	if time.Since(proved) > custody.DeleteWithin {
		return false, true
	}
	return s.removeLocked(upload) > 0, false
}

// renew has an upload's copy count as just made. It first waits for any removal that is under way.
func (s *Shelf) renew(upload object.UploadID) {
	defer s.lockFiles()()
	s.edit(upload, func(c *keptCopy) { c.made = time.Now() })
}

func (s *Shelf) removeLocked(upload object.UploadID) (freed int64) {
	defer s.beginMove(upload)()
	c, found := s.look(upload)
	if !found || !s.removeFile(c.path(upload)) {
		return 0
	}
	s.forget(upload)
	freed = s.budget.Footprint(c.size)
	s.budget.AddKept(-freed)
	return freed
}

// removeFile reports whether the file has gone.
func (s *Shelf) removeFile(path string) bool {
	err := s.disk.Remove(path)
	return err == nil || errors.Is(err, fs.ErrNotExist)
}

func (s *Shelf) forget(upload object.UploadID) {
	s.hashes.Remove(upload)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.copies, upload)
}

// stepBack stops a copy from counting, until stepForward is called. That is nil if there is no
// copy, or it has stepped back already.
func (s *Shelf) stepBack(upload object.UploadID) (made time.Time, stepForward func()) {
	s.edit(upload, func(c *keptCopy) {
		if c.steppedBack {
			return
		}
		c.steppedBack = true
		made = c.made
		stepForward = func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			c.steppedBack = false
		}
	})
	return made, stepForward
}

// meet notes that a copy's record is in the catalogue.
func (s *Shelf) meet(rec object.Record) {
	s.edit(rec.Upload, func(c *keptCopy) {
		c.version = rec.Version
		c.seen = time.Now()
	})
}
