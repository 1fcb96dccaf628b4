package h2

import (
	"errors"
	"net"
	"slices"
	"time"

	"golang.org/x/net/http2"
)

const (
	errProtocol = http2.ConnectionError(http2.ErrCodeProtocol)
	errOverflow = http2.ConnectionError(http2.ErrCodeFlowControl)
	errFlood    = http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)

	// usualFrameBytes of the framer's buffer are part of any connection's charge.
	usualFrameBytes = 1 << 10
)

// readFrame takes in one frame. An error is the end of the connection.
func (c *conn) readFrame() error {
	frame, err := c.parseFrame()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isClosed || c.wire.Slot.Kept.Err() != nil { // one record that TLS has in hand may open hundreds more streams
		return net.ErrClosed
	}
	if err == nil {
		err = c.applyLocked(frame)
	}
	if fault, isLocal := err.(http2.StreamError); isLocal {
		c.refuseLocked(fault)
		err = nil
	}
	if err == nil && c.budget.isSpent(time.Now) {
		return errFlood
	}
	if err == nil {
		c.awaitRoomLocked()
	}
	return err
}

func (c *conn) parseFrame() (http2.Frame, error) {
	head, err := c.framer.ReadFrameHeader()
	switch {
	case errors.Is(err, http2.ErrFrameTooLarge):
		return nil, http2.ConnectionError(http2.ErrCodeFrameSize)
	case err != nil:
		return nil, err
	case !c.isGreeted && head.Type != http2.FrameSettings:
		return nil, errProtocol
	}
	c.isInBurst = head.Type == http2.FrameHeaders
	grown := int(head.Length) - max(c.largestFrame, usualFrameBytes)
	if grown > 0 {
		c.largestFrame = int(head.Length)
		c.wire.Slot.Hold(grown)
	}
	frame, err := c.framer.ReadFrameForHeader(head)
	if _, isLocal := err.(http2.StreamError); isLocal && head.Type == http2.FrameHeaders { // HPACK has missed its block
		return nil, errProtocol
	}
	return frame, err
}

func (c *conn) applyLocked(frame http2.Frame) error {
	switch f := frame.(type) {
	case *http2.HeadersFrame:
		return c.beginBlockLocked(f)
	case *http2.DataFrame:
		return c.receiveLocked(f)
	case *http2.WindowUpdateFrame:
		return c.widenLocked(f)
	case *http2.PingFrame:
		c.takePingLocked(f)
		return nil
	case *http2.RSTStreamFrame:
		c.budget.spend(streamCost)
		c.forgetBodyLocked(f.StreamID)
		s, err := c.findLocked(f.StreamID)
		if s != nil {
			s.abortLocked(errStreamClosed)
		}
		return err
	}
	c.budget.spend(frameCost)
	switch f := frame.(type) {
	case *http2.ContinuationFrame:
		return c.continueBlockLocked(f.HeaderBlockFragment(), f.HeadersEnded())
	case *http2.SettingsFrame:
		return c.settleLocked(f)
	case *http2.PriorityFrame:
		if f.StreamDep == f.StreamID {
			return http2.StreamError{StreamID: f.StreamID, Code: http2.ErrCodeProtocol}
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

// findLocked gives nil for a stream that has closed, and an error for one that was never opened.
func (c *conn) findLocked(id uint32) (*stream, error) {
	if id > c.lastID || id%2 == 0 {
		return nil, errProtocol
	}
	return c.streams[id], nil
}

func (c *conn) refuseLocked(fault http2.StreamError) {
	c.budget.spend(streamCost)
	s := c.streams[fault.StreamID]
	if s != nil {
		s.resetLocked(fault.Code)
	} else {
		c.appendWordsLocked(http2.FrameRSTStream, fault.StreamID, uint32(fault.Code))
	}
}

func (c *conn) widenLocked(f *http2.WindowUpdateFrame) error {
	more := int64(f.Increment)
	c.budget.noteUpdate(more)
	c.wire.Slot.AskedForMore()
	if f.StreamID == 0 {
		c.sendWindow += more
		if c.sendWindow > maxWindow {
			return errOverflow
		}
		return nil
	}
	s, err := c.findLocked(f.StreamID)
	if s == nil {
		return err
	}
	wasShut := s.window <= 0
	s.window += more
	if s.window > maxWindow {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	}
	s.enqueueLocked()
	if wasShut && !s.isBegun && c.sendWindow > 0 { // the client wants this one, though it leaves others stuck
		s.preferLocked()
	}
	return nil
}

// preferLocked begins a stream that is ready. During a send, which may be waiting for the client, it only makes it the next.
func (s *stream) preferLocked() {
	c := s.conn
	if c.isSending {
		s.unreadyLocked()
		c.ready = slices.Insert(c.ready, 0, s)
		return
	}
	s.beginLocked()
	c.stacks.Go(s.run)
}

func (c *conn) settleLocked(f *http2.SettingsFrame) error {
	if f.IsAck() {
		return nil
	}
	c.budget.spend(frameCost * f.NumSettings())
	err := f.ForeachSetting(c.setLocked)
	if err == nil {
		c.appendFrameLocked(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
	}
	return err
}

func (c *conn) setLocked(setting http2.Setting) error {
	err := setting.Valid()
	if err != nil {
		return err
	}
	switch setting.ID {
	case http2.SettingHeaderTableSize:
		c.owesTableSize = true
	case http2.SettingInitialWindowSize:
		more := int64(setting.Val) - c.streamWindow
		c.streamWindow += more
		for _, s := range c.streams {
			s.window += more
			if s.window > maxWindow {
				return errOverflow
			}
			s.enqueueLocked()
		}
	}
	return nil
}
