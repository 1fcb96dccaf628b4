package packets

import (
	"cmp"
	"encoding/binary"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"harborline.example/tidewater/lab/bench/packets/frame"
)

const (
	// batchFrames are moved by one system call.
	batchFrames = 32
	// tapBytes can wait for a carrier on one cable, if net.core.rmem_max allows.
	tapBytes = 16 << 20
	// packetType is where a socket filter finds whom a frame is addressed to: SKF_AD_OFF + SKF_AD_PKTTYPE.
	packetType = 0xfffff000 + 4
	// destination is where it finds the IP address, after the Ethernet header.
	destination = 14 + 16
)

// ipv4 is that EtherType, as a sockaddr holds it.
func ipv4() uint16 {
	return binary.NativeEndian.Uint16([]byte{unix.ETH_P_IP >> 8, unix.ETH_P_IP & 0xff})
}

// openSocket gives a packet socket that can send on any cable, and as yet receives nothing.
func openSocket() (int, error) {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return -1, err
	}
	return fd, cmp.Or(unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, tapBytes))
}

// tap makes a socket receive what a cable brings for other hosts, each frame stamped with the time that it was sent.
// Taps can divide a cable among them, by destination: this one takes that part of so many.
func tap(fd, device, part, parts int) error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: packetType},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.PACKET_OTHERHOST, Jf: 4},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: destination},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(parts)},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(part), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: frame.MaxBytes},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
	}
	return cmp.Or(
		unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, tapBytes),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: ipv4(), Ifindex: device}))
}

// overflowed is how many frames a tap has had no room for, since the last time that it was asked.
func overflowed(fd int) int64 {
	stats, err := unix.GetsockoptTpacketStats(fd, unix.SOL_PACKET, unix.PACKET_STATISTICS)
	if err != nil {
		return 0
	}
	return int64(stats.Drops)
}

// A message is the kernel's mmsghdr.
type message struct {
	header unix.Msghdr
	length uint32
}

// An inbox takes a batch of frames from a tap.
type inbox struct {
	messages [batchFrames]message
	vectors  [batchFrames]unix.Iovec
	stamps   [batchFrames]struct {
		_    unix.Cmsghdr
		sent unix.Timespec
	}
	frames [batchFrames][frame.MaxBytes]byte
}

func newInbox() *inbox {
	in := &inbox{}
	for i := range in.messages {
		in.vectors[i].Base = &in.frames[i][0]
		in.vectors[i].SetLen(frame.MaxBytes)
		in.messages[i].header = unix.Msghdr{Iov: &in.vectors[i], Iovlen: 1, Control: (*byte)(unsafe.Pointer(&in.stamps[i]))}
		in.messages[i].header.SetControllen(int(unsafe.Sizeof(in.stamps[i])))
	}
	return in
}

// fill returns how many frames it took. It never blocks, so Go's scheduler need not hear of it.
func (in *inbox) fill(fd int) int {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&in.messages)), batchFrames, 0, 0, 0)
	if errno != 0 {
		return 0
	}
	return int(n)
}

func (in *inbox) frame(i int) (bytes []byte, sent time.Time) {
	return in.frames[i][:in.messages[i].length], time.Unix(in.stamps[i].sent.Unix())
}

// An outbox gathers a batch of frames for any cables.
type outbox struct {
	count    int
	messages [batchFrames]message
	vectors  [batchFrames]unix.Iovec
	cables   [batchFrames]unix.RawSockaddrLinklayer
}

func (out *outbox) add(bytes []byte, device int) {
	i := out.count
	out.count++
	out.vectors[i].Base = &bytes[0]
	out.vectors[i].SetLen(len(bytes))
	out.cables[i] = unix.RawSockaddrLinklayer{Family: unix.AF_PACKET, Protocol: ipv4(), Ifindex: int32(device)}
	out.messages[i].header = unix.Msghdr{
		Iov:     &out.vectors[i],
		Iovlen:  1,
		Name:    (*byte)(unsafe.Pointer(&out.cables[i])),
		Namelen: unix.SizeofSockaddrLinklayer,
	}
}

// send empties the outbox, and returns how many frames the kernel refused.
func (out *outbox) send(fd int) (refused int64) {
	for sent := 0; sent < out.count; {
		n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(fd), uintptr(unsafe.Pointer(&out.messages[sent])), uintptr(out.count-sent), 0, 0, 0)
		if errno != 0 {
			n = 1
			refused++
		}
		sent += int(n)
	}
	out.count = 0
	return refused
}

// briefWait is the longest that Go's scheduler is not told of. Telling it of each of thousands
// of waits a second keeps the runtime's monitor thread spinning.
const briefWait = 2 * time.Millisecond

// await returns when one of the files has something to read, or after timeout, or at a signal.
func await(files []unix.PollFd, timeout time.Duration) {
	span := unix.NsecToTimespec(int64(max(0, timeout)))
	if timeout > briefWait {
		unix.Ppoll(files, &span, nil)
		return
	}
	unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(files))), uintptr(len(files)), uintptr(unsafe.Pointer(&span)), 0, 0, 0)
}
