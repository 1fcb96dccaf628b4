package recovery

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/sys/durable"
)

// A bad sector is one reason why a ledger is set aside. Its copy lacks what the disk has lost, and the checksums then show that as they show rot.

// sectorBytes is as much as one bad sector spoils.
const sectorBytes = 4 << 10

// CopyOwnLedger is copyWhole for one of this box's own histories, whose record of progress shows what the copy lacks. It fails for any error that may pass.
func CopyOwnLedger(to, from string) error {
	disk := filepath.Dir(from)
	names := []string{replica.CatalogFile}
	for _, folder := range []string{tables.PacksOf(replica.CatalogFile), logDir} {
		var files []fs.DirEntry
		err := readUnlessLost(disk, func() (err error) {
			files, err = os.ReadDir(filepath.Join(from, folder))
			return err
		})
		if err != nil {
			return err
		}
		for _, file := range files {
			names = append(names, filepath.Join(folder, file.Name()))
		}
	}
	for _, name := range names {
		err := copyReadable(filepath.Join(to, name), filepath.Join(from, name), disk)
		if err != nil {
			return err
		}
	}
	return nil
}

// readUnlessLost gives no error for what is not there, or is shown to be damaged. disk is a folder on the same disk.
func readUnlessLost(disk string, read func() error) error {
	err := durable.Insist(disk, read)
	if errors.Is(err, durable.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func copyReadable(to, from, disk string) error {
	var in *os.File
	err := readUnlessLost(disk, func() (err error) {
		in, err = os.Open(from)
		return err
	})
	if in == nil {
		return err
	}
	defer in.Close()
	info, err := in.Stat()
	if err != nil {
		return err
	}
	err = os.MkdirAll(filepath.Dir(to), 0o700)
	if err != nil {
		return err
	}
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	err = copySectors(out, in, info.Size(), disk)
	return errors.Join(err, out.Truncate(info.Size()), out.Sync(), out.Close())
}

// copySectors leaves out those that fail at every try.
func copySectors(out io.WriterAt, in io.ReaderAt, size int64, disk string) error {
	var offsets []int64
	for offset := int64(0); offset < size; offset += sectorBytes {
		offsets = append(offsets, offset)
	}
	buffer := make([]byte, sectorBytes)
	return readUnlessLost(disk, func() (failure error) {
		left := offsets
		offsets = nil
		for _, offset := range left {
			sector := buffer[:min(sectorBytes, size-offset)]
			_, err := in.ReadAt(sector, offset)
			if durable.Damaged(err) {
				offsets = append(offsets, offset)
				failure = err
				continue
			}
			if err == nil {
				_, err = out.WriteAt(sector, offset)
			}
			if err != nil {
				return err
			}
		}
		return failure
	})
}
