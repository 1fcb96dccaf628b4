package connlimit

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStoppingPortKeepsAConnectionWhoseClientGoesOnAskingForMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(Limits{Connections: 10, Bytes: 1 << 20})
		conn, _ := net.Pipe()
		slot := limiter.Admit(conn, time.Now(), 0)
		slot.Begin(true)
		slot.End()
		hasUnread := func(net.Conn) bool { return false }
		for range 10 {
			slot.AskedForMore()
			time.Sleep(grace / 2)
			if limiter.SendAway(hasUnread) != 1 {
				t.Fatal("it was closed")
			}
		}
		time.Sleep(grace)
		if limiter.SendAway(hasUnread) != 0 {
			t.Error("it is kept, though its client is silent")
		}
	})
}
