package harness

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// A FileSystem is a small ext4 that holds one box's data. It is mounted in a shell's own mount namespace, and reached
// through that shell's /proc/PID/root, so it can't fill the machine's disk or outlive the test.
type FileSystem struct {
	t       testing.TB
	root    string
	orders  io.Writer
	answers *bufio.Reader
}

// Mount makes a FileSystem, or skips the test if it can't. Call it before starting the network, so that it ends last.
func Mount(t testing.TB, megabytes int) *FileSystem {
	t.Helper()
	dir := t.TempDir()
	shell := exec.Command("unshare", "--mount", "sh")
	shell.Dir = dir
	orders, _ := shell.StdinPipe() // these fail only after Start
	answers, _ := shell.StdoutPipe()
	if err := shell.Start(); err != nil {
		t.Skipf("needs a mount namespace: %v", err)
	}
	t.Cleanup(func() {
		orders.Close()
		shell.Wait()
	})
	f := &FileSystem{
		t:       t,
		root:    fmt.Sprintf("/proc/%d/root%s/mounted", shell.Process.Pid, dir),
		orders:  orders,
		answers: bufio.NewReader(answers),
	}
	if err := f.run(fmt.Sprintf("mkdir mounted && truncate -s %dM image && mkfs.ext4 -q -m0 -b4096 image && %s", megabytes, mountImage)); err != nil {
		t.Skipf("needs root, mkfs.ext4 and a loop device: %v", err)
	}
	return f
}

// Take moves a dead box's data here.
func (f *FileSystem) Take(b *Box) {
	t := f.t
	data := filepath.Join(f.root, "data")
	t.Helper()
	Must(t, os.CopyFS(data, os.DirFS(b.DataDir)))
	Must(t, f.run("sync -f mounted")) // or LosePower would take what the box had synced before
	Must(t, os.RemoveAll(b.DataDir))
	Must(t, os.Symlink(data, b.DataDir))
}

const mountImage = "mount -o loop,errors=remount-ro image mounted"

func (f *FileSystem) run(command string) error {
	fmt.Fprintf(f.orders, "{ %s; } </dev/null >said 2>&1; echo $? $(cat said)\n", command)
	if answer, _ := f.answers.ReadString('\n'); !strings.HasPrefix(answer, "0") {
		return fmt.Errorf("%s: %s", command, answer)
	}
	return nil
}

// Fill has a stranger take all the room that is free now, down to the last block.
func (f *FileSystem) Fill() {
	f.t.Helper()
	file, err := os.OpenFile(filepath.Join(f.root, "stranger"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	Must(f.t, err)
	defer file.Close()
	for _, block := range [][]byte{make([]byte, 1<<20), make([]byte, 4096)} {
		for err = nil; err == nil; {
			_, err = file.Write(block)
		}
		file.Sync() // ext4 then gives back what it had set aside for writes
	}
}

// Free takes away what Fill wrote.
func (f *FileSystem) Free() {
	f.t.Helper()
	Must(f.t, os.Remove(filepath.Join(f.root, "stranger")))
}

// Seal has every attempt to make a file in one of the box's folders fail, until Unseal.
func (f *FileSystem) Seal(folder string) {
	f.t.Helper()
	Must(f.t, f.run("chattr +i mounted/data/"+folder))
}

// Unseal undoes Seal.
func (f *FileSystem) Unseal(folder string) {
	f.t.Helper()
	Must(f.t, f.run("chattr -i mounted/data/"+folder))
}

// Abort does what ext4 does when it meets an error: from now on it refuses every write, even to an open file.
func (f *FileSystem) Abort() {
	f.t.Helper()
	Must(f.t, f.run("mount -o remount,abort mounted"))
}

// Remount undoes Abort. The box must be dead.
func (f *FileSystem) Remount() {
	f.t.Helper()
	Within(f.t, patience, "it is unmounted", func() error { return f.run("umount mounted") })
	Must(f.t, f.run(mountImage))
}

// LosePower leaves the file system with only what had reached its device. The box must be dead.
func (f *FileSystem) LosePower() {
	f.t.Helper()
	Must(f.t, f.run("cp image reached")) // first, since unmounting writes the rest
	Within(f.t, patience, "it is unmounted", func() error { return f.run("umount mounted") })
	Must(f.t, f.run("mv reached image && "+mountImage))
}

// Hang has every call on one of the box's folders wait, with no error, until release. It mounts a file system
// with no server there. That ends by itself with the shell, as a frozen disk would not.
func (f *FileSystem) Hang(folder string) (release func()) {
	f.t.Helper()
	at := "mounted/data/" + folder
	const options = "fd=3,rootmode=40000,user_id=0,group_id=0"
	if err := f.run(fmt.Sprintf("test -w /dev/fuse && exec 3<>/dev/fuse && mount -cin -t fuse -o %s hung %s", options, at)); err != nil {
		f.t.Skipf("needs FUSE: %v", err)
	}
	release = sync.OnceFunc(func() { Must(f.t, f.run("exec 3>&- && umount -cinl "+at)) })
	f.t.Cleanup(release) // ahead of the network's end, which would wait for the box
	return release
}

// StartInAnotherBoot starts a dead box, and shows it another boot of the kernel, with none of its notes in memory, as after a power cut.
func (b *Box) StartInAnotherBoot() {
	bootID := filepath.Join(b.t.TempDir(), "boot_id")
	Must(b.t, os.WriteFile(bootID, fmt.Appendf(nil, "00000000-0000-4000-8000-%012x\n", time.Now().UnixMicro()%(1<<48)), 0o644))
	const script = `mount --bind "$0" /proc/sys/kernel/random/boot_id && mount -t tmpfs -o mode=700 none "/dev/shm/tidewater-$(id -u)" && exec "$@"`
	if b.Argv[0] == "unshare" && b.Argv[4] == script {
		b.Argv[5] = bootID
	} else {
		b.Argv = append([]string{"unshare", "--mount", "sh", "-c", script, bootID}, b.Argv...)
	}
	b.Start()
}
