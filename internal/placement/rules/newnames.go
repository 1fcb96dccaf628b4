package rules

import "time"

// A name that has just been published may be a live segment, which is read within moments, or one more
// in a catalogue. The forecast learns which, from its age, its size and its kin, as it does for any other piece.

const (
	// A folder's new names are entered until maxUnreadNames have come with no read there. So a new
	// folder, such as a story's, is tried, and a bulk upload doesn't crowd the table.
	maxUnreadNames = 16
	// arrivalFolders is how many folders' counts are remembered.
	arrivalFolders = 2048
)

// An arrivalCount is how many names are new in a folder since it was last read.
type arrivalCount struct{ Folder, Unread uint16 }

type arrivals [arrivalFolders]arrivalCount

// read notes a read in a folder.
func (as *arrivals) read(folder uint16) {
	if a := &as[folder%arrivalFolders]; a.Folder == folder {
		a.Unread = 0
	}
}

// EnterNewName enters the start of a name that has just been published, and reports true, unless its folder has no readers here.
func (t *Table) EnterNewName(f Facts, now time.Duration) bool {
	folder := f.Kin[inFolder]
	a := &t.arrivals[folder%arrivalFolders]
	if a.Folder != folder {
		*a = arrivalCount{Folder: folder}
	}
	if a.Unread == maxUnreadNames {
		return false
	}
	a.Unread++
	t.enter(f, now).isNewName = true
	return true
}
