package faults

import (
	"bytes"
	"encoding/binary"
	"errors"
	"syscall"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

// A watcher is one inotify queue for all the disks. The kernel queues each event before the call
// that caused it returns, so if one change led to another, on whichever box, they are in that order.
type watcher struct {
	fd    int
	boxes map[int]*harness.Box // by watch
}

const (
	came = syscall.IN_CREATE | syscall.IN_MOVED_TO
	went = syscall.IN_DELETE | syscall.IN_MOVED_FROM
)

func newWatcher(t *testing.T) *watcher {
	fd, err := syscall.InotifyInit1(syscall.IN_NONBLOCK | syscall.IN_CLOEXEC)
	harness.Must(t, err)
	t.Cleanup(func() { syscall.Close(fd) })
	return &watcher{fd, map[int]*harness.Box{}}
}

// watch follows a box's floor/ until that is removed. It reports false if there is none.
func (w *watcher) watch(b *harness.Box) bool {
	watch, err := syscall.InotifyAddWatch(w.fd, floorOf(b), came|went)
	if err == nil {
		w.boxes[watch] = b
	}
	return err == nil
}

// events empties the queue.
func (w *watcher) events() (events []event, err error) {
	buffer := make([]byte, 16<<10)
	for {
		n, err := syscall.Read(w.fd, buffer)
		if errors.Is(err, syscall.EAGAIN) {
			return events, nil
		} else if err != nil {
			return events, err
		}
		for rest := buffer[:n]; len(rest) > 0; {
			var e struct {
				Watch                int32
				Mask, Cookie, Length uint32
			}
			header, _ := binary.Decode(rest, binary.NativeEndian, &e) // the kernel gives only whole events
			name := bytes.TrimRight(rest[header:][:e.Length], "\x00")
			rest = rest[header+int(e.Length):]
			if e.Mask&syscall.IN_Q_OVERFLOW != 0 {
				return events, errors.New("the kernel's queue overflowed")
			} else if e.Mask&(came|went) != 0 {
				events = append(events, event{box: w.boxes[int(e.Watch)], name: string(name), came: e.Mask&came != 0})
			}
		}
	}
}
