package socket

import (
	"net"

	"golang.org/x/net/ipv4"

	"harborline.example/tidewater/internal/sys/tune"
)

// Datagrams is a UDP socket that tells of what is read from it in batches.
type Datagrams struct {
	*net.UDPConn
	batches *ipv4.PacketConn
	onRead  func(bytes int)
}

// NewDatagrams wraps a socket. onRead is called by the goroutine that reads it, and must not wait.
func NewDatagrams(udp *net.UDPConn, onRead func(bytes int)) *Datagrams {
	d := &Datagrams{UDPConn: udp, batches: ipv4.NewPacketConn(udp), onRead: onRead}
	d.SinceData() // the kernel notes arrivals only once it has been asked
	return d
}

// ReadBatch is that of ipv4.PacketConn, and serves IPv6 too.
func (d *Datagrams) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	n, err := d.batches.ReadBatch(messages, flags)
	tune.NoteWork()
	for i := range n {
		d.onRead(messages[i].N)
	}
	return n, err
}
