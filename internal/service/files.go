package service

import (
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/guest"
	"harborline.example/tidewater/internal/service/sandbox"
	"harborline.example/tidewater/internal/service/transact"
)

const (
	// listPage is the most records that are taken from the catalogue at a time.
	listPage = 256
	// maxQuestions bounds a call's work in the box's own process, where it competes with reads. It allows for reading a gigabyte.
	maxQuestions = 4096
	// originWait is how long into a call its files may wait for an origin. The waits count against the call's time, and it may open many.
	originWait = time.Second
	// catchUpWait is how long a listing waits for entries that its client has seen. It is as long as a read does.
	catchUpWait = 700 * time.Millisecond
)

// files is /objects for one run of a call. Its reads are ordinary reads at this box, on the client's behalf.
type files struct {
	services *Services
	bucket   string
	call     *call
	// jar is all that the client has seen. Its Shown is what this call has come across.
	jar  session.Jar
	lost session.Lost
	// told is the part of that which the client may know of, by its right to the service and by mayReadAll.
	told       session.Versions
	service    object.Name
	mayReadAll bool
	// hasUsedHidden is set once the call has looked for or written any other name, whatever it found.
	hasUsedHidden bool
	stale         bool
	// refreshBy is when the call stops waiting for its bucket's origin.
	refreshBy time.Time
	// newest is the highest version that the call has come across, deletions included.
	newest object.Version
	// opened is the first few files that the call opened.
	opened []object.Name
	// prefetchUsual begins to read what the service's last call opened. It is nil once that has been done.
	prefetchUsual func()
	// refusal is set when an object exists but could not be read.
	refusal                    error
	questions, listed, fetches int
	basis                      basis

	// powers are the bucket's. transaction is nil unless those include writing.
	powers      *object.Powers
	transaction *transact.Call
	// secrets are the values that the run has been given.
	secrets []string
	// unread are the files of the last writable listing that follow those opened. The first fetchedAhead are on their way.
	unread          []object.Name
	fetchedAhead    int
	hasOpenedListed bool
}

// subfolder is the name under which a listing's entry is noted. It counts as in the folder above, so that the
// entry is missed if all the names below it are given up. No object has it, since names are UTF-8.
func subfolder(path string) object.Name { return object.Name(strings.TrimSuffix(path, "/") + "\xff") }

func (f *files) answer(ctx context.Context, q guest.FileQuestion) guest.FileAnswer {
	f.questions++
	if f.questions > maxQuestions {
		f.refusal = object.Refuse(object.ServiceFailed, "the service passed its limit of %d reads of /objects", maxQuestions)
		return guest.FileAnswer{Failed: true}
	}
	if q.AtRoot {
		return f.answerAtRoot(ctx, q)
	}
	if f.isTransactional(q) {
		return f.answerInTransaction(ctx, q)
	}
	// The guest chose the path. A valid name has no "..", so it can't leave the bucket.
	name, err := object.ParseName(f.bucket + "/" + q.Path)
	switch {
	case q.Op == guest.List && q.Path == "":
		return f.list(ctx, f.bucket+"/", transact.MaxListed)
	case err != nil:
		return guest.FileAnswer{Missing: true}
	case q.Op == guest.List:
		return f.list(ctx, string(name)+"/", transact.MaxListed)
	}
	if q.Op != guest.Read {
		q.Version = 0
	}
	if !f.isHidden(name) {
		f.basis.add(name)
	}
	if !f.mayLookAt(name) {
		return guest.FileAnswer{Failed: true}
	}
	answer, err := f.readBesideUsual(ctx, name, q)
	if err == nil {
		return answer
	}
	refusal := object.AsRefusal(err)
	if refusal.Reason == object.NotNow && q.Op != guest.Read && f.isOnlyAFolder(ctx, name) {
		f.stale = true // an object may have come to hide it
		return guest.FileAnswer{Dir: true}
	}
	if refusal.Reason != object.NotFound || q.Op == guest.Read {
		if ctx.Err() == nil {
			f.refusal = f.errUnreadable(name, err)
		}
		return guest.FileAnswer{Failed: true}
	}
	f.note(name, refusal.Version)
	f.stale = f.stale || refusal.Stale
	if q.Op == guest.Open && !f.mayBeAFolder(name) {
		return guest.FileAnswer{Missing: true}
	}
	dir := f.isAFolder(ctx, name)
	return guest.FileAnswer{Dir: dir, Missing: !dir}
}

// mayBeAFolder reports whether the box has anything below a name, or the client may have read something there that the box lacks.
// A cookie doesn't tell what is below a name, so that is any client that is ahead of the box, and the listing refuses it.
func (f *files) mayBeAFolder(name object.Name) bool {
	prefix := string(name) + "/"
	catalog := f.services.Catalog
	isAhead := f.highest() > catalog.Position()
	return isAhead || f.lost.MayHideEntries() || len(catalog.List(prefix, "", 1)) > 0
}

func (f *files) isAFolder(ctx context.Context, name object.Name) bool {
	return f.list(ctx, string(name)+"/", 1).Dir
}

// newestRecord is what the box knows of a name. It may be a deletion.
func (f *files) newestRecord(name object.Name) (object.Record, bool) {
	first := f.services.Catalog.List(string(name), "", 1)
	if len(first) == 0 || first[0].Name != name {
		return object.Record{}, false
	}
	return first[0], true
}

// isOnlyAFolder reports whether there are objects below a name, and neither the box nor the client knows of one that hides them.
// A box that is out of touch can't say that a name doesn't exist, but can serve the folder that it has.
func (f *files) isOnlyAFolder(ctx context.Context, name object.Name) bool {
	bounds := api.Query{Name: name}
	f.lost.Bound(&bounds) // list sees to the rest of what the client has seen
	if bounds.MinVersion != 0 {
		return false
	}
	_, hasRecord := f.newestRecord(name)
	return !hasRecord && f.isAFolder(ctx, name)
}

// readBesideUsual is read, but one that is slow has the service's other files read meanwhile. In a cut each may wait
// for its own holders to stay silent, and one after another they would outlast the call.
func (f *files) readBesideUsual(ctx context.Context, name object.Name, q guest.FileQuestion) (guest.FileAnswer, error) {
	if f.prefetchUsual == nil {
		return f.read(ctx, name, q)
	}
	slow := time.AfterFunc(sandbox.SlowRead, f.prefetchUsual)
	answer, err := f.read(ctx, name, q)
	if !slow.Stop() {
		f.prefetchUsual = nil
	}
	return answer, err
}

func (f *files) read(ctx context.Context, name object.Name, q guest.FileQuestion) (guest.FileAnswer, error) {
	query := api.Query{
		Name:      name,
		RefreshBy: f.refreshBy,
		Peek:      q.Op == guest.Stat,
		Span: func(r object.Record) object.Span {
			offset := min(max(q.Offset, 0), r.Size)
			return object.Span{Offset: offset, Length: min(guest.WindowBytes, r.Size-offset)}
		},
	}
	if q.Version != 0 {
		query.Version = object.Version(q.Version)
	} else {
		f.jar.Bound(&query)
		f.lost.Bound(&query)
		if f.services.Gate.IsPrivate(name) {
			f.jar.BoundPrivate(&query)
		}
	}
	answer, err := f.services.Reader.Open(ctx, query)
	if err != nil {
		return guest.FileAnswer{}, err
	}
	window, err := readAll(answer)
	if err != nil {
		return guest.FileAnswer{}, err
	}
	record := answer.Record
	found := guest.FileAnswer{Version: uint64(record.Version), Size: record.Size, ModifiedMs: record.PublishedUnixMs, Window: window}
	if f.powers.IsWritable(name.Key()) {
		return found, nil // the transaction has chosen it
	}
	f.noteRecord(&record)
	if q.Op == guest.Open && len(f.opened) < maxUsualFiles && !slices.Contains(f.opened, name) {
		f.opened = append(f.opened, name)
	}
	f.stale = f.stale || answer.Stale
	return found, nil
}

// noteDoubt follows a look at the catalogue itself, which no reader has marked. Any name may lack what a recovery gave up.
func (f *files) noteDoubt() { f.stale = f.stale || f.services.Catalog.IsUnconfirmed(1) }

// reaches reports whether the box has got to a position, or does in a moment. A call that is to be refused anyway doesn't wait.
func (f *files) reaches(ctx context.Context, position object.Version) bool {
	if position <= f.services.Catalog.Position() {
		return true
	}
	ctx, cancel := f.services.Catalog.WithCatchUpTime(ctx, catchUpWait)
	defer cancel()
	return f.refusal == nil && f.services.Catalog.Await(ctx, position) == nil
}

// nextPage gives a listing up to limit more records. Once that has met many deletions, it passes over those that it can.
func (f *files) nextPage(ctx context.Context, prefix, after string, limit, deletions int) []object.Record {
	catalog := f.services.Catalog
	if deletions < transact.MaxDeletionsListed || ctx.Err() != nil {
		return catalog.List(prefix, after, limit)
	}
	record, ok, _ := catalog.FirstFile(prefix, after)
	f.noteBucket(catalog.Position()) // the latest deletion's own version could tell of a hidden name
	if !ok {
		return nil
	}
	return []object.Record{record}
}

// list finds up to limit names directly below prefix, as this box's catalogue has them. Dir says whether the folder exists,
// as it does if it has only the key by which S3 tools mark an empty one.
func (f *files) list(ctx context.Context, prefix string, limit int) guest.FileAnswer {
	f.basis.HasMore = true
	if !f.mayLookAt(object.Name(prefix)) {
		return guest.FileAnswer{Failed: true}
	}
	f.hasUsedHidden = f.hasUsedHidden || f.isHidden(object.Name(f.bucket+"/")) // a private prefix may lie below
	// The client may have seen any name that would be listed, so the box must have heard of all that it has.
	if !f.reaches(ctx, f.highest()) {
		f.refusal = object.Refuse(object.NotNow, "the service lists a folder, and this box has not yet heard of all that its client has seen")
		return guest.FileAnswer{Failed: true}
	}
	f.noteDoubt()
	var entries []string
	exists := false
	isFile := map[string]bool{}
	after := ""
	lost := f.lost
	pageRecords := 1
	deletions := 0
	for len(entries) < limit {
		page := f.nextPage(ctx, prefix, after, pageRecords, deletions)
		f.listed += len(page)
		if f.listed > transact.MaxListed {
			f.refusal = transact.ErrListedTooMany
			return guest.FileAnswer{Failed: true}
		}
		if len(page) == 0 && lost.MayHideEntries() {
			f.refusal = object.Refuse(object.NotNow, "the service lists a folder where this client may have seen a version that was given up when the ledger was recovered; it must read that name once it is published again, or forget its cookies")
			return guest.FileAnswer{Failed: true}
		}
		if len(page) == 0 {
			break
		}
		pageRecords = 0
		for _, record := range page {
			if string(record.Name) <= after {
				continue
			}
			pageRecords = min(pageRecords+2, listPage) // twice what is used, so that little is taken from a subfolder only to be skipped
			after = string(record.Name)
			lost = lost.After(record.Name, record.Version)
			entry, _, dir := strings.Cut(after[len(prefix):], "/")
			if !dir || record.Deleted || entry == "" { // of any other, the client is shown only the subfolder
				f.noteRecord(&record)
			}
			if dir && record.Deleted {
				lost = lost.After(subfolder(prefix+entry), record.Version)
			} else if dir {
				lost = lost.After(subfolder(prefix+entry), math.MaxUint64) // any name that exists keeps it in the listing
			}
			if record.Deleted {
				deletions++
			}
			exists = exists || !record.Deleted
			if record.Deleted || entry == "" {
				continue
			}
			isHidden := isFile[entry]
			isFile[entry] = !dir
			if dir {
				entry += "/"
				f.noteRecord(&object.Record{Name: subfolder(prefix + entry), Version: record.Version, Stored: record.Stored})
				after = prefix + entry + "\xff" // beyond everything in that directory, since names are UTF-8
			}
			if !isHidden {
				entries = append(entries, entry)
			}
		}
	}
	return guest.FileAnswer{Dir: exists, Entries: entries}
}
