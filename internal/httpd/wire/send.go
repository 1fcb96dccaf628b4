package wire

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// BufferBytes holds a chunk, some headers, and what HTTP/2 and TLS add to them.
	BufferBytes = 80 << 10
	// recordBytes is the most that TLS seals at once.
	recordBytes = 16 << 10
	// maxInterjectedBytes is how much TLS may have to say of its own, such as new keys, behind a send that waits.
	maxInterjectedBytes = 1 << 10
)

var errUnreadRecords = errors.New("the client asks TLS for answers that it does not read")

var buffers = sync.Pool{New: func() any { return new([BufferBytes]byte) }}

// Buffer lends room for one send. An idle connection holds none.
func Buffer() []byte { return buffers.Get().(*[BufferBytes]byte)[:0] }

// Recycle takes back what Buffer lent, and ignores a slice of any other capacity.
func Recycle(b []byte) {
	if cap(b) == BufferBytes {
		buffers.Put((*[BufferBytes]byte)(b[:BufferBytes]))
	}
}

// output is the sending half of a Conn under TLS, which left alone would make a system call of each record.
type output struct {
	// mu guards the next three against the reading goroutine, in which TLS may write too.
	mu sync.Mutex
	// While isSending, records are gathered.
	isSending, isSealing bool
	gathered             []byte
	// offered is the records of the send in progress, of which the kernel has had takenBytes.
	offered    []byte
	takenBytes int
}

// Send writes head and then body. Nearly always they fit the kernel's buffer, and need no deadline.
func (c *Conn) Send(head, body []byte) error {
	if c.secure == nil {
		return c.sendPlain(head, body)
	}
	isSent, err := c.Offer(head, body)
	if isSent || err != nil {
		return err
	}
	c.Slot.Hold(len(body)) // which the caller keeps while its sealed copy waits
	defer c.Slot.Hold(-len(body))
	return c.Finish()
}

// Offer is the part of a Send under TLS that never waits. It keeps neither slice. Unless it sends all or fails, Finish must follow.
func (c *Conn) Offer(head, body []byte) (isSent bool, err error) {
	c.mu.Lock()
	c.isSending = true
	c.isSealing = true
	c.gathered = Buffer()
	c.mu.Unlock()
	err = c.seal(head, body)
	if !c.takeGathered() || err != nil {
		return err == nil, err
	}
	c.takenBytes = c.Socket.Offer(c.offered, nil)
	c.Slot.Moved(c.takenBytes)
	return c.takenBytes == len(c.offered) && !c.takeGathered(), nil
}

// Finish waits until the kernel has what Offer left.
func (c *Conn) Finish() error {
	for {
		err := c.await(net.Buffers{c.offered[c.takenBytes:]}, cap(c.offered))
		if !c.takeGathered() || err != nil {
			return err
		}
	}
}

// seal has the head share a record with the start of the body.
func (c *Conn) seal(head, body []byte) error {
	if len(head) > 0 {
		shared := min(len(body), max(recordBytes-len(head), 0))
		first := append(append(Buffer(), head...), body[:shared]...)
		_, err := c.secure.Write(first)
		Recycle(first)
		body = body[shared:]
		if err != nil || len(body) == 0 {
			return err
		}
	}
	_, err := c.secure.Write(body)
	return err
}

// takeGathered makes the gathered records the next to be sent. If there are none, the send is over.
func (c *Conn) takeGathered() (found bool) {
	Recycle(c.offered)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.offered = c.gathered
	c.takenBytes = 0
	c.gathered = nil
	c.isSealing = false
	c.isSending = len(c.offered) > 0
	return c.isSending
}

func (c *Conn) writeRecords(p []byte) error {
	c.mu.Lock()
	if !c.isSending {
		c.mu.Unlock()
		return c.sendPlain(p, nil) // TLS holds its own lock, so no send can pass this one
	}
	defer c.mu.Unlock()
	if !c.isSealing && len(c.gathered) > maxInterjectedBytes {
		return errUnreadRecords
	}
	c.gathered = append(c.gathered, p...)
	return nil
}

func (c *Conn) sendPlain(head, body []byte) error {
	n := c.Socket.Offer(head, body)
	c.Slot.Moved(n)
	if n == len(head)+len(body) {
		return nil
	}
	return c.await(net.Buffers{head[min(n, len(head)):], body[max(0, n-len(head)):]}, len(head)+len(body))
}

// await writes what the kernel had no room for, which keeps heldBytes of memory meanwhile.
func (c *Conn) await(rest net.Buffers, heldBytes int) error {
	_ = c.Socket.SetWriteDeadline(time.Now().Add(c.stallTimeout)) // if the socket is closed, the write says so
	c.Slot.AwaitClient(heldBytes)
	n, err := rest.WriteTo(c.Socket.TCPConn)
	c.Slot.Moved(int(n))
	c.Slot.Resume(heldBytes)
	c.Slot.WaitsForBox(true)
	_ = c.Socket.SetWriteDeadline(time.Time{})
	if c.isPublisher.Load() && (errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET)) {
		return nil
	}
	return err
}
