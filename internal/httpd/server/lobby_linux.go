package server

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// lobbyBatch is how many connections are taken from the kernel's list at a time.
const lobbyBatch = 64

// A lobby keeps the connections that have yet to send a byte, with no goroutine or buffer for each. Were they begun at once,
// a crowd of them would use up the port's memory, and evict a rider whose request is only a lost packet behind.
type lobby struct {
	// spoke gives each connection back once there is something to read.
	spoke chan pendingConn

	epoll  *os.File
	raw    syscall.RawConn
	closed chan struct{}

	mu sync.Mutex
	// Tickets, and not descriptors, name the connections: an evicted one's descriptor is soon another's.
	waiting    map[int32]silentConn
	lastTicket int32
}

type silentConn struct {
	pendingConn
	timeout *time.Timer
	// unwatch calls off the clearing away that an eviction would need.
	unwatch func() bool
}

func newLobby() (*lobby, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	err = unix.SetNonblock(fd, true) // so that the runtime's poller waits for it, and no thread does
	if err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("make an epoll instance non-blocking: %w", err)
	}
	l := &lobby{
		spoke:   make(chan pendingConn, lobbyBatch),
		epoll:   os.NewFile(uintptr(fd), "lobby"),
		closed:  make(chan struct{}),
		waiting: map[int32]silentConn{},
	}
	l.raw, _ = l.epoll.SyscallConn() // fails only for a nil file
	go l.run()
	return l, nil
}

func (l *lobby) close() {
	close(l.closed)
	l.epoll.Close()
}

// keep takes a connection unless it can't be watched. It closes one that stays silent for headerTimeout.
func (l *lobby) keep(n pendingConn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastTicket++
	ticket := l.lastTicket
	if !l.control(unix.EPOLL_CTL_ADD, n.tcp, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: ticket}) {
		return false
	}
	l.waiting[ticket] = silentConn{
		pendingConn: n,
		timeout:     time.AfterFunc(headerTimeout, func() { n.slot.Close() }),
		unwatch:     context.AfterFunc(n.slot.Kept, func() { l.remove(ticket) }),
	}
	return true
}

func (l *lobby) remove(ticket int32) (n pendingConn, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	silent, found := l.waiting[ticket]
	if found {
		delete(l.waiting, ticket)
		silent.timeout.Stop()
		silent.unwatch()
	}
	return silent.pendingConn, found
}

// run hands connections back in the order in which they spoke, until the lobby is closed.
func (l *lobby) run() {
	events := make([]unix.EpollEvent, lobbyBatch)
	for {
		ready := 0
		err := l.raw.Read(func(fd uintptr) (done bool) {
			var err error
			ready, err = unix.EpollWait(int(fd), events, 0)
			return ready > 0 || err == unix.EINTR
		})
		if err != nil {
			return
		}
		for _, event := range events[:max(ready, 0)] {
			l.handBack(event.Fd)
		}
	}
}

func (l *lobby) handBack(ticket int32) {
	n, found := l.remove(ticket)
	if !found {
		return
	}
	l.control(unix.EPOLL_CTL_DEL, n.tcp, nil) // or the kernel would consult the lobby at each packet
	select {
	case l.spoke <- n:
	case <-l.closed:
		n.slot.Close()
	}
}

// control is epoll_ctl, while neither descriptor can be closed.
func (l *lobby) control(op int, tcp *net.TCPConn, event *unix.EpollEvent) (done bool) {
	withDescriptor(tcp, func(fd int) {
		_ = l.raw.Control(func(epoll uintptr) { done = unix.EpollCtl(int(epoll), op, fd, event) == nil })
	})
	return done
}

// peek gives the first bytes that have come, and leaves them to be read. A connection that has ended is not silent.
func peek(tcp *net.TCPConn, buffer []byte) (first []byte, isSilent bool) {
	withDescriptor(tcp, func(fd int) {
		n, _, err := unix.Recvfrom(fd, buffer, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		first = buffer[:max(n, 0)]
		isSilent = err == unix.EAGAIN
	})
	return first, isSilent
}

// withDescriptor does nothing if the connection is closed.
func withDescriptor(tcp *net.TCPConn, use func(fd int)) {
	raw, err := tcp.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}
