package mux

import (
	"io"
	"time"

	"harborline.example/tidewater/internal/transport/peer"
)

// Streams opens a one-way stream that is scheduled in a class, and that no other stream's loss holds up.
type Streams func(peer.Class) (io.WriteCloser, error)

// SendByStreams has every frame from now on take a stream of its own.
func (c *Conn) SendByStreams(open Streams) {
	c.mu.Lock()
	c.streams = open
	c.mu.Unlock()
	c.resume()
}

// ReceiveStream reads one of the other box's streams to its end.
func (c *Conn) ReceiveStream(stream io.Reader) {
	c.wire.stirred.Store(true)
	if err := c.read(new(Wire), stream); err != io.EOF {
		c.Close(err)
	}
}

// Done is closed when the connection has ended.
func (c *Conn) Done() <-chan struct{} { return c.life.Done() }

func (c *Conn) streamAllLocked() {
	for class := range peer.Class(classes) {
		for c.queue.lists[class].head != nil {
			p := c.takeLocked(class, pieceBytes)
			stream, err := c.streams(class)
			if err != nil {
				c.Close(err)
				return
			}
			go func() {
				defer stream.Close()
				if _, err := stream.Write(append(p.appendHeader(nil, false), p.bytes...)); err != nil {
					c.Close(err)
				}
			}()
		}
	}
	c.moved = time.Now()
}
