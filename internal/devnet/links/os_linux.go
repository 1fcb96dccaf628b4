package links

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A poller waits for sockets, or for an alarm. Go's own timers are no use here: in a
// process that is otherwise idle they round up to the millisecond.
type poller struct {
	epoll, timer int
	events       [256]unix.EpollEvent
	ready        []readiness
}

func newPoller() (*poller, error) {
	epoll, err := unix.EpollCreate1(0)
	if err != nil {
		return nil, err
	}
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	p := &poller{epoll: epoll, timer: timer}
	return p, p.add(timer)
}

func (p *poller) add(fd int) error {
	const changes = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: changes, Fd: int32(fd)})
}

// setAlarm replaces the last alarm. It may be called during a wait.
func (p *poller) setAlarm(after time.Duration) {
	unix.TimerfdSettime(p.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(after))}, nil)
}

// wait's result is good until the next call.
func (p *poller) wait(block bool) ([]readiness, error) {
	timeoutMs := 0
	if block {
		timeoutMs = briefWaitMs
	}
	n, err := p.waitBriefly(timeoutMs)
	if block && n == 0 && err == nil {
		n, err = unix.EpollWait(p.epoll, p.events[:], -1)
	}
	if err == unix.EINTR {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	p.ready = p.ready[:0]
	for _, e := range p.events[:n] {
		if int(e.Fd) != p.timer {
			hungUp := e.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
			p.ready = append(p.ready, readiness{
				fd:       int(e.Fd),
				readable: hungUp || e.Events&unix.EPOLLIN != 0,
				writable: hungUp || e.Events&unix.EPOLLOUT != 0,
				hungUp:   hungUp,
			})
		}
	}
	return p.ready, nil
}

// briefWaitMs is how long a relay must be idle before Go's scheduler is told that it is waiting. Being
// told of every wait kept the runtime's monitor thread spinning, which was a quarter of the relay's CPU.
const briefWaitMs = 20

func (p *poller) waitBriefly(timeoutMs int) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), uintptr(timeoutMs), 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// doze sleeps for a moment, unknown to Go's scheduler. A signal ends it early.
func doze(d time.Duration) {
	span := unix.NsecToTimespec(int64(d))
	unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&span)), 0, 0)
}

// readNow and writeNow never block, so Go's scheduler need not hear of them.
func readNow(fd int, b []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, b, 0) }

func writeNow(fd int, b []byte) (int, error) {
	return transfer(unix.SYS_SENDTO, fd, b, unix.MSG_NOSIGNAL)
}

func transfer(call uintptr, fd int, b []byte, flags uintptr) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// sharedMemory is a file with no disk behind it. The kernel would write a disk's pages back now and then,
// and a shard's next store to one would wait for the file system.
func sharedMemory() (*os.File, error) {
	fd, err := unix.MemfdCreate(shardName, unix.MFD_CLOEXEC)
	return os.NewFile(uintptr(fd), shardName), err
}

// ownBinary is right even if the file has since been rebuilt or removed.
func ownBinary() (string, error) { return "/proc/self/exe", nil }
