//go:build !linux

package socket

import (
	"net"
	"time"
)

// Elsewhere than on Linux, a socket makes only the ordinary calls, and a waiting read runs to its own bound.
type calls struct{}

// New wraps a connection.
func New(tcp *net.TCPConn) (*Conn, error) { return &Conn{TCPConn: tcp}, nil }

func (calls) Offer(head, body []byte) int { return 0 }

func (calls) SinceData() time.Duration { return time.Hour } // as if none had come

func (calls) Delivered() (int64, time.Duration, bool) { return 0, 0, false }

func (calls) Received() int64 { return 0 }

func (calls) RoundTrip() time.Duration { return 0 }

func (calls) IsWindowOpen() bool { return false }

func (calls) Unread() int { return 0 }

func (calls) HungUp() bool { return false }

func (calls) AskForBBR() Settings { return Settings{} }

func (calls) SuitRadioLink() {}

func (calls) LimitUnsent(int) {}

func (calls) BreakAfter(time.Duration) {}

func (calls) Window() Window { return Window{} }

func (calls) Expect(int) {}

func (calls) KeepWritesApart(bool) {}
