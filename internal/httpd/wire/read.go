package wire

import (
	"errors"
	"os"
	"sync/atomic"
)

// TLS keeps up to 256 KB of a handshake's message, during the handshake or after it, and makes more of what it parses.
const (
	// maxSealedBytes is how much it may read without giving a byte. The largest record fits, and so does any client's handshake.
	maxSealedBytes = 20 << 10
	// usualSealedBytes are part of any connection's charge. TLS's buffer grows to bufferCost for each byte more, and stays so.
	usualSealedBytes = 2 << 10
	bufferCost       = 2
	// Each byte of a handshake beyond usualHandshakeBytes takes up to parsedCost until that is over.
	usualHandshakeBytes = 4 << 10
	parsedCost          = 16
)

var errOnlyHandshake = errors.New("the client's TLS handshake is too long")

// errWouldWait is the one kind of error after which TLS can read on.
var errWouldWait = os.ErrDeadlineExceeded

// A reach is how far TLS may go for bytes.
type reach int

const (
	toClient reach = iota // and so wait
	toKernel
	toBuffer
)

// input is the reading half of a Conn.
type input struct {
	reach reach
	// next is a byte that has been looked at, if hasNext.
	next    [1]byte
	hasNext bool
	// reads counts the reads of the socket. readBytes is what they have given, and handled is how much that was when the last began.
	reads     uint64
	readBytes int64
	handled   atomic.Int64
	// sealedBytes is what TLS has read since it last gave a byte, and bufferBytes is the charge for the most that has been.
	sealedBytes, bufferBytes int
	handshakeBytes           int
	isShaken                 bool
}

// Read implements io.Reader.
func (c *Conn) Read(p []byte) (int, error) {
	if c.hasNext && len(p) > 0 {
		c.hasNext = false
		return copy(p, c.next[:]), nil
	}
	if c.secure == nil {
		return c.readSocket(p)
	}
	n, err := c.secure.Read(p)
	if n > 0 {
		c.sealedBytes = 0
		return n, nil // an error will come again
	}
	return 0, err
}

// Await returns when there is a byte to read.
func (c *Conn) Await() error { return c.look(toClient) }

// HasBuffered reports whether a TLS connection can give a byte without asking the kernel.
func (c *Conn) HasBuffered() bool { return c.look(toBuffer) == nil }

// ReadBuffered is Read, of only such bytes.
func (c *Conn) ReadBuffered(p []byte) int { return c.readWithin(toBuffer, p) }

// ReadArrived also takes those that the kernel has.
func (c *Conn) ReadArrived(p []byte) int { return c.readWithin(toKernel, p) }

func (c *Conn) readWithin(how reach, p []byte) int {
	c.reach = how
	n, _ := c.Read(p) // an error will come again
	c.reach = toClient
	return n
}

// SaidGoodbye reports whether the next thing to read is the end of TLS. It counts as a read, and does not wait.
func (c *Conn) SaidGoodbye() bool {
	if c.secure == nil {
		return false
	}
	err := c.look(toKernel)
	return err != nil && !errors.Is(err, errWouldWait)
}

func (c *Conn) look(how reach) error {
	if c.hasNext {
		return nil
	}
	c.reach = how
	n, err := c.Read(c.next[:])
	c.reach = toClient
	c.hasNext = n > 0
	return err
}

// Handled is how many of the client's bytes had been read when more were last asked for. Any goroutine may call it.
func (c *Conn) Handled() int64 { return c.handled.Load() }

func (c *Conn) readSocket(p []byte) (int, error) {
	c.reads++
	if c.reads == 2 { // the first read's bytes have been dealt with
		c.Slot.FirstBytesRead()
	}
	c.handled.Store(c.readBytes)
	n, err := c.Socket.Read(p)
	c.readBytes += int64(n)
	return n, err
}

func (c *Conn) readRecords(p []byte) (int, error) {
	if c.reach == toBuffer || c.reach == toKernel && c.Socket.Unread() == 0 {
		return 0, errWouldWait
	}
	if c.sealedBytes == maxSealedBytes {
		return 0, errOnlyHandshake
	}
	n, err := c.readSocket(p[:min(len(p), maxSealedBytes-c.sealedBytes)])
	c.sealedBytes += n
	c.raise(&c.bufferBytes, bufferCost*(c.sealedBytes-usualSealedBytes))
	if !c.isShaken {
		c.raise(&c.handshakeBytes, parsedCost*(c.sealedBytes-usualHandshakeBytes))
	}
	return n, err
}

// raise brings a charge up to so many bytes.
func (c *Conn) raise(charge *int, bytes int) {
	if bytes > *charge {
		c.Slot.Hold(bytes - *charge)
		*charge = bytes
	}
}

func (c *Conn) endHandshake() {
	c.isShaken = true
	c.sealedBytes = 0
	c.Slot.Hold(-c.handshakeBytes)
}
