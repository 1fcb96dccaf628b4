package trash

import (
	"errors"
	"fmt"

	"harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
)

const (
	limitPath = store.TrashIndexDir + "/limit"
	// limitFormat has one length, so that a new limit needs no room on the disk.
	limitFormat = "%19d bytes %19d inodes\n"
)

// SavedLimit is what SaveLimit was last given, or zero.
func (b *Bin) SavedLimit() (limit rules.Space) {
	text := fmt.Appendf(nil, limitFormat, 0, 0)
	if store.ReadFull(b.disk, limitPath, text, 0) != nil {
		return rules.Space{}
	}
	_, err := fmt.Sscanf(string(text), "%d bytes %d inodes\n", &limit.Bytes, &limit.Inodes)
	if err != nil {
		return rules.Space{}
	}
	return limit
}

// SaveLimit notes the limit that the trash goes by, for the next start.
func (b *Bin) SaveLimit(limit rules.Space) error {
	out, err := b.disk.Edit(limitPath)
	if err != nil {
		out, err = create(b.disk, limitPath)
	}
	if err != nil {
		return err
	}
	_, err = out.WriteAt(fmt.Appendf(nil, limitFormat, limit.Bytes, limit.Inodes), 0)
	return errors.Join(err, out.Sync(), out.Close(), b.disk.SyncDir(store.TrashIndexDir))
}
