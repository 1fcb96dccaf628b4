package poll

import (
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// batch is how many events are taken from the kernel's list at a time.
const batch = 64

// kernel is an epoll instance, for which the runtime's poller waits. No call on it blocks, so the scheduler is not told of
// them: that would wake the runtime's monitor thread.
type kernel struct {
	epoll *os.File
	raw   syscall.RawConn
}

func (k *kernel) start(fire func(ticket uint64)) error {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return fmt.Errorf("create an epoll instance: %w", err)
	}
	err = unix.SetNonblock(fd, true) // so that the runtime's poller takes it
	if err != nil {
		unix.Close(fd)
		return fmt.Errorf("make an epoll instance non-blocking: %w", err)
	}
	k.epoll = os.NewFile(uintptr(fd), "poller")
	k.raw, _ = k.epoll.SyscallConn() // fails only for a nil file
	go k.run(fire)
	return nil
}

// Close ends the Poller. Watches that are armed still heed Fire.
func (k *kernel) Close() { k.epoll.Close() }

// run fires watches in the order in which their sockets became readable.
func (k *kernel) run(fire func(ticket uint64)) {
	var events [batch]unix.EpollEvent
	_ = k.raw.Read(func(fd uintptr) (done bool) { // which ends only at Close
		for {
			ready, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&events)), batch, 0, 0, 0)
			if errno == unix.EINTR {
				continue
			}
			if errno != 0 {
				return false
			}
			for _, event := range events[:ready] {
				fire(uint64(uint32(event.Pad))<<32 | uint64(uint32(event.Fd)))
			}
			if ready < batch {
				return false
			}
		}
	})
}

// listenOnce has the kernel give a ticket back once, when a socket can be read.
func (k *kernel) listenOnce(socket syscall.RawConn, ticket uint64) (isListening bool) {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(ticket), Pad: int32(ticket >> 32)}
	_ = socket.Control(func(fd uintptr) { // neither function is called if its descriptor is closed
		_ = k.raw.Control(func(epoll uintptr) {
			isListening = unix.EpollCtl(int(epoll), unix.EPOLL_CTL_MOD, int(fd), &event) == nil ||
				unix.EpollCtl(int(epoll), unix.EPOLL_CTL_ADD, int(fd), &event) == nil
		})
	})
	return isListening
}
