package links

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A poller waits for sockets, or for an alarm.
type poller struct {
	queue  int
	events [256]unix.Kevent_t
	ready  []readiness
}

func newPoller() (*poller, error) {
	queue, err := unix.Kqueue()
	return &poller{queue: queue}, err
}

func (p *poller) add(fd int) error {
	_, err := unix.Kevent(p.queue, []unix.Kevent_t{
		{Ident: uint64(fd), Filter: unix.EVFILT_READ, Flags: unix.EV_ADD | unix.EV_CLEAR},
		{Ident: uint64(fd), Filter: unix.EVFILT_WRITE, Flags: unix.EV_ADD | unix.EV_CLEAR},
	}, nil, nil)
	return err
}

// setAlarm replaces the last alarm. It may be called during a wait.
func (p *poller) setAlarm(after time.Duration) {
	unix.Kevent(p.queue, []unix.Kevent_t{{
		Filter: unix.EVFILT_TIMER, Flags: unix.EV_ADD | unix.EV_ONESHOT,
		Fflags: unix.NOTE_NSECONDS | unix.NOTE_CRITICAL, Data: int64(after),
	}}, nil, nil)
}

// wait's result is good until the next call.
func (p *poller) wait(block bool) ([]readiness, error) {
	var timeout *unix.Timespec
	if !block {
		timeout = new(unix.Timespec)
	}
	n, err := unix.Kevent(p.queue, nil, p.events[:], timeout)
	if err == unix.EINTR {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	p.ready = p.ready[:0]
	for _, e := range p.events[:n] {
		if e.Filter != unix.EVFILT_TIMER {
			read := e.Filter == unix.EVFILT_READ
			p.ready = append(p.ready, readiness{
				fd:       int(e.Ident),
				readable: read,
				writable: !read,
				hungUp:   read && e.Flags&unix.EV_EOF != 0,
			})
		}
	}
	return p.ready, nil
}

func readNow(fd int, b []byte) (int, error)  { return unix.Read(fd, b) }
func writeNow(fd int, b []byte) (int, error) { return unix.Write(fd, b) }

func doze(d time.Duration) { time.Sleep(d) }

func sharedMemory() (*os.File, error) {
	file, err := os.CreateTemp("", shardName)
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

func ownBinary() (string, error) { return os.Executable() }
