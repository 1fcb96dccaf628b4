package audit

import (
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"harborline.example/tidewater/lab/bench/history"
)

// An objectFile is a file that holds object bytes.
type objectFile struct {
	dir, name string
	size      int64
	inode     uint64
}

func (f objectFile) path() string { return f.dir + "/" + f.name }

// otherFiles lists the box's object bytes that are neither floor copies nor kept.
func (d *disk) otherFiles() []objectFile {
	if d.Caches {
		return walk(nil, d.box.DataDir)
	}
	return walk(walk(nil, filepath.Join(d.box.DataDir, "staging")), filepath.Join(d.box.DataDir, "demand"))
}

func (d *disk) keptFiles() []objectFile {
	if d.Caches {
		return nil
	}
	return walk(walk(nil, filepath.Join(d.box.DataDir, "kept")), filepath.Join(d.box.DataDir, "released"))
}

func (d *disk) floorFiles() []objectFile {
	if d.Caches {
		return nil
	}
	return walk(nil, filepath.Join(d.box.DataDir, floorDir))
}

// walk appends the files under dir. Any that vanish meanwhile are left out. It looks each up from
// the open folder, since following the whole path again is most of what a file would cost.
func walk(files []objectFile, dir string) []objectFile {
	folder, err := os.Open(dir)
	if err != nil {
		return files
	}
	defer folder.Close()
	names, _ := folder.Readdirnames(-1)
	files = slices.Grow(files, len(names))
	from := int(folder.Fd())
	for _, name := range names {
		var s unix.Stat_t
		unix.Fstatat(from, name, &s, unix.AT_SYMLINK_NOFOLLOW)
		switch s.Mode & unix.S_IFMT {
		case unix.S_IFDIR:
			files = walk(files, dir+"/"+name)
		case unix.S_IFREG:
			files = append(files, objectFile{dir: dir, name: name, size: s.Size, inode: s.Ino})
		}
	}
	return files
}

// measure finds how full the disk is. A walk takes time, and may count both a file and the one
// that replaced it. So before reporting an excess it walks twice, and counts only the bytes that
// were there both times: those were all on the disk together.
func (d *disk) measure() history.DiskUse {
	use := history.DiskUse{At: d.Clock(), Box: d.box.Name}
	d.mu.Lock()
	use.FloorFiles = d.files
	use.FloorBytes = d.bytes
	d.mu.Unlock()
	for _, f := range d.otherFiles() {
		use.OtherFiles++
		use.OtherBytes += f.size
	}
	for _, f := range d.keptFiles() {
		use.KeptBytes += f.size
	}
	if use.FloorBytes+use.OtherBytes+use.KeptBytes > d.room {
		floor := d.floorFiles()
		other := d.otherFiles()
		kept := d.keptFiles()
		counted := map[uint64]bool{}
		use.FloorFiles, use.FloorBytes = stillThere(floor, counted)
		use.OtherFiles, use.OtherBytes = stillThere(other, counted)
		_, use.KeptBytes = stillThere(kept, counted)
	}
	return use
}

func stillThere(files []objectFile, counted map[uint64]bool) (count, bytes int64) {
	for _, before := range files {
		var now unix.Stat_t
		err := unix.Lstat(before.path(), &now)
		if err == nil && now.Ino == before.inode && !counted[now.Ino] {
			counted[now.Ino] = true
			count++
			bytes += min(before.size, now.Size)
		}
	}
	return count, bytes
}
