package audit

import (
	"path/filepath"
	"syscall"

	"harborline.example/tidewater/lab/bench/history"
)

// An objectFile is a file that holds object bytes.
type objectFile struct {
	path  string
	size  int64
	inode uint64
}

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

// walk appends the files under dir. Any that vanish meanwhile are left out.
func walk(files []objectFile, dir string) []objectFile {
	names, _ := list(dir)
	for _, name := range names {
		switch f, kind := stat(dir + "/" + name); kind {
		case syscall.S_IFDIR:
			files = walk(files, f.path)
		case syscall.S_IFREG:
			files = append(files, f)
		}
	}
	return files
}

// stat gives a kind of zero if there is no such file.
func stat(path string) (f objectFile, kind uint32) {
	var s syscall.Stat_t
	syscall.Lstat(path, &s)
	return objectFile{path: path, size: s.Size, inode: s.Ino}, uint32(s.Mode) & syscall.S_IFMT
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
		if now, kind := stat(before.path); kind != 0 && now.inode == before.inode && !counted[now.inode] {
			counted[now.inode] = true
			count++
			bytes += min(before.size, now.size)
		}
	}
	return count, bytes
}
