package sim

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// ledgerFiles knows how much of each of the ledger's logs was synced. They are real files that only grow, so a cut of
// power is a truncation. Only the tame runtime reports syncs; it never preempts, so there is no lock here.
type ledgerFiles struct{ synced []stub }

// A stub is the first so many bytes of a file, whatever it is called by now.
type stub struct {
	file  fs.FileInfo
	bytes int64
}

func newLedgerFiles() *ledgerFiles {
	l := new(ledgerFiles)
	onSync(func(f *os.File) {
		if info, err := f.Stat(); err == nil && !info.IsDir() {
			l.find(info).bytes = info.Size()
		}
	})
	return l
}

func (l *ledgerFiles) find(file fs.FileInfo) *stub {
	at := slices.IndexFunc(l.synced, func(s stub) bool { return os.SameFile(s.file, file) })
	if at < 0 {
		at = len(l.synced)
		l.synced = append(l.synced, stub{file: file})
	}
	return &l.synced[at]
}

// eachFile visits a ledger's files, on the tame runtime.
func eachFile(dir string, visit func(path string, info fs.FileInfo)) {
	if !tame {
		return
	}
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error { // a box may have no files yet
		if err == nil && !info.IsDir() {
			visit(path, info)
		}
		return nil
	})
}

// isLog leaves out the catalogue, whose safety from a cut of power is bbolt's business.
func isLog(info fs.FileInfo) bool { return !strings.Contains(info.Name(), ".db") }

// opened allows for the torn ends that a start cuts off.
func (l *ledgerFiles) opened(dir string) {
	eachFile(dir, func(_ string, info fs.FileInfo) { l.find(info).bytes = min(l.find(info).bytes, info.Size()) })
}

// A leftFile is one of a ledger's files at the moment that its process died.
type leftFile struct {
	path    string
	content []byte
	synced  int64
}

// remains copies a ledger's files at the moment of a kill, because its goroutines may go on writing while they wind down.
func (l *ledgerFiles) remains(dir string) (left []leftFile) {
	eachFile(dir, func(path string, info fs.FileInfo) {
		content, _ := os.ReadFile(path) // nothing else has run since it was listed
		r := leftFile{path: path, content: content, synced: info.Size()}
		if isLog(info) {
			r.synced = l.find(info).bytes
		}
		left = append(left, r)
	})
	return left
}

// losePower leaves of each file just what was synced, or else a torn part of the rest too.
func losePower(left []leftFile, random *rand.Rand) {
	for i := range left {
		r := &left[i]
		if unsynced := int64(len(r.content)) - r.synced; unsynced > 0 {
			r.synced += random.Int64N(2) * random.Int64N(unsynced)
			r.content = r.content[:r.synced]
		}
	}
}

// restore puts the remains back, once the ledger has closed its files.
func (l *ledgerFiles) restore(dir string, left []leftFile) (err error) {
	eachFile(dir, func(path string, _ fs.FileInfo) { err = errors.Join(err, os.Remove(path)) })
	for _, r := range left {
		err = errors.Join(err, os.WriteFile(r.path, r.content, 0o600))
		if info, err := os.Stat(r.path); err == nil {
			l.find(info).bytes = r.synced
		}
	}
	return err
}

// ledgerIsFull reports whether a file is that of a running box whose disk is full.
func (s *sim) ledgerIsFull(f *os.File) bool {
	return slices.ContainsFunc(s.boxes, func(b *box) bool {
		return !b.dead && time.Now().Before(b.fullUntil) && strings.HasPrefix(f.Name(), b.ledgerDir+string(filepath.Separator))
	})
}

// rotLog flips one bit in one of a stopped ledger's logs.
func rotLog(dir string, random *rand.Rand) error {
	var paths []string
	eachFile(dir, func(path string, info fs.FileInfo) {
		if isLog(info) && info.Size() > 0 {
			paths = append(paths, path)
		}
	})
	if len(paths) == 0 {
		return nil
	}
	path := pick(random, paths)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[random.IntN(len(content))] ^= 1
	return os.WriteFile(path, content, 0o600)
}

// replace puts a copy of one folder, all synced, in place of another. With no original it leaves nothing.
func (l *ledgerFiles) replace(dir, original string) error {
	if err := os.RemoveAll(dir); err != nil || original == "" {
		return err
	}
	err := os.CopyFS(dir, os.DirFS(original))
	eachFile(dir, func(_ string, info fs.FileInfo) { l.find(info).bytes = info.Size() })
	return err
}
