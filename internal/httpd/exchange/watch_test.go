package exchange

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/httpd/connlimit"
)

// A quietClient keeps its connection open, and says nothing more.
type quietClient struct {
	Conn
	Stream
	slot *connlimit.Slot
}

func (c quietClient) Account() *connlimit.Slot { return c.slot }
func (quietClient) HungUp() bool               { return false }
func (quietClient) WillWait()                  {}

func TestAStopEndsAWaitOfTheClientsChoosingAtOnceAndNoOtherWait(t *testing.T) {
	// The steps are: the read says that it is patient, it waits, a poll passes, and the port stops.
	for steps, isDismissed := range map[string]bool{"pws": true, "wps": true, "pw.s": true, "psw": true, "spw": true, "wsp": true, "ws": false} {
		for _, isDirect := range []bool{true, false} {
			synctest.Test(t, func(t *testing.T) {
				serving, stop := context.WithCancel(t.Context())
				defer stop()
				socket, _ := net.Pipe()
				client := quietClient{slot: connlimit.New(connlimit.Limits{Connections: 1, Bytes: 1 << 20}).Admit(socket, time.Now(), 0)}
				defer client.slot.Close()
				x := new(Exchange)
				x.Open(NewPort(serving, Config{}), client, client, time.Time{}, time.Now())
				defer x.Close()
				x.isDirect = isDirect
				do := map[rune]func(){'p': x.parts.response.Speculative, 'w': func() { x.Done() }, '.': func() { time.Sleep(latePoll + earlyPoll) }, 's': stop}
				for _, step := range steps {
					do[step]()
					synctest.Wait()
				}
				if (x.Err() != nil) != isDismissed {
					t.Errorf("after %q the read's error is %v", steps, x.Err())
				}
			})
		}
	}
}
