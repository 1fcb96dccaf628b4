package service

import (
	"context"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/guest"
	"harborline.example/tidewater/internal/service/transact"
)

// readAheadFiles of a listing are fetched at once. Appends leave many small files, and one round trip for each would use up a call's time.
const readAheadFiles = 32

// This is the writable part of /objects. It goes by this box's catalogue however fresh that is, since the call is tested before it is answered.

// isTransactional reports whether the answer to a question may change with a write by a service.
func (f *files) isTransactional(q guest.FileQuestion) bool {
	if f.transaction == nil || q.Op == guest.Read {
		return false
	}
	folder := strings.TrimPrefix(q.Path+"/", "/")
	if q.Op == guest.List {
		return f.powers.IsWritable(folder) || f.powers.LeadsToWritable(folder)
	}
	return f.powers.IsWritable(q.Path) || f.powers.LeadsToWritable(folder) && !f.hasFile(object.Name(f.bucket+"/"+q.Path))
}

func (f *files) hasFile(name object.Name) bool {
	record, isKnown := f.newestRecord(name)
	return isKnown && !record.Deleted
}

func (f *files) answerInTransaction(ctx context.Context, q guest.FileQuestion) guest.FileAnswer {
	if !f.mayLookAt(object.Name(f.bucket + "/" + q.Path)) {
		return guest.FileAnswer{Failed: true}
	}
	find := f.findWritable
	if q.Op == guest.List {
		find = f.listWritable
	}
	answer, err := find(ctx, q)
	if err == nil {
		return answer
	}
	if ctx.Err() == nil && f.refusal == nil {
		f.refusal = err
	}
	return guest.FileAnswer{Failed: true}
}

func (f *files) look(ctx context.Context, key string, aspect object.Aspect) (transact.Found, error) {
	found, err := f.transaction.Look(ctx, object.Subject{Key: key, Aspect: aspect})
	f.listed += found.Listed
	if f.listed > transact.MaxListed {
		return found, transact.ErrListedTooMany
	}
	f.noteWritable(found.Newest)
	f.noteDoubt()
	return found, err
}

func (f *files) findWritable(ctx context.Context, q guest.FileQuestion) (guest.FileAnswer, error) {
	if !f.powers.IsWritable(q.Path) {
		return guest.FileAnswer{Dir: true}, nil
	}
	name, err := object.ParseName(f.bucket + "/" + q.Path)
	if err != nil {
		return guest.FileAnswer{Missing: true}, nil
	}
	file, err := f.look(ctx, q.Path, object.FileVersion)
	if err != nil {
		return guest.FileAnswer{}, err
	}
	switch {
	case !file.Exists || q.Op == guest.StatFolder:
		folder, err := f.look(ctx, q.Path+"/", object.FolderExists)
		isFolder := folder.Exists || f.powers.LeadsToWritable(q.Path+"/")
		return guest.FileAnswer{Dir: isFolder, Missing: !isFolder}, err
	case file.Version == 0: // it has no version to ask for the rest by
		return guest.FileAnswer{Version: file.Inode, ModifiedMs: file.Date.UnixMilli(), Size: int64(len(file.Bytes)), Window: file.Bytes}, nil
	}
	if q.Op == guest.Open {
		f.readAhead(name)
	}
	q.Version = uint64(file.Version)
	answer, err := f.read(ctx, name, q)
	if err != nil {
		return answer, f.errUnreadable(name, err)
	}
	return answer, nil
}

func (f *files) listWritable(ctx context.Context, q guest.FileQuestion) (guest.FileAnswer, error) {
	folder := strings.TrimPrefix(q.Path+"/", "/")
	f.basis.HasMore = true
	found, err := f.look(ctx, folder, object.FolderEntries)
	entries := slices.Clone(found.Entries)
	for _, prefix := range f.powers.Writable {
		below, isBelow := strings.CutPrefix(prefix, folder)
		if entry, isFolder := object.EntryOf(below); isFolder && isBelow {
			entries = append(entries, entry)
		}
	}
	slices.Sort(entries)
	answer := guest.FileAnswer{Dir: true}
	f.unread = nil
	f.hasOpenedListed = false
	for i, entry := range entries {
		file, isFolder := strings.CutSuffix(entry, "/")
		_, hasFile := slices.BinarySearch(entries, file)
		if file == "" || isFolder && hasFile || i > 0 && entry == entries[i-1] { // an object hides a folder
			continue
		}
		answer.Entries = append(answer.Entries, entry)
		if !isFolder {
			f.unread = append(f.unread, object.Name(f.bucket+"/"+folder+entry))
		}
	}
	return answer, err
}

// readAhead fetches the files that follow one in the last listing, once the guest has opened the first two in order.
func (f *files) readAhead(opened object.Name) {
	if len(f.unread) == 0 || f.unread[0] != opened {
		return
	}
	f.unread = f.unread[1:]
	f.fetchedAhead = max(f.fetchedAhead-1, 0)
	if !f.hasOpenedListed {
		f.hasOpenedListed = true
		f.fetchedAhead = 0
		return
	}
	for ; f.fetchedAhead < min(readAheadFiles, len(f.unread)); f.fetchedAhead++ {
		go f.services.prefetch(f.unread[f.fetchedAhead])
	}
}

func (s *Services) prefetchLastRead(h *hosted) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range h.lastRead {
		go s.prefetch(name)
	}
}

// prefetch brings a file's first window to this box. A call that needs it will try again.
func (s *Services) prefetch(name object.Name) {
	ctx, cancel := context.WithTimeout(s.alive, callTimeout)
	defer cancel()
	_, _ = (&files{services: s}).read(ctx, name, guest.FileQuestion{Op: guest.Open})
}
