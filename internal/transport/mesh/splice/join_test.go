package splice

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

func TestASpliceCarriesEveryByteEachWayThoughOneEndFinishesFirst(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var outer, inner [2]net.Conn
	for i := range outer {
		outer[i], err = net.Dial("tcp", listener.Addr().String())
		if err == nil {
			inner[i], err = listener.Accept()
		}
		if err != nil {
			t.Fatal(err)
		}
		defer outer[i].Close()
	}
	var carried atomic.Int64
	var running sync.WaitGroup
	running.Go(func() { Join(t.Context(), inner[0], inner[1], &carried) })
	sent := [2][]byte{make([]byte, idleBytes), make([]byte, 3*busyBytes+1)}
	rand.Read(sent[0])
	rand.Read(sent[1])
	for i, conn := range outer {
		running.Go(func() {
			conn.Write(sent[i])
			conn.(*net.TCPConn).CloseWrite()
		})
		running.Go(func() {
			if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, sent[1-i]) {
				t.Errorf("end %d got %d bytes: %v", i, len(got), err)
			}
		})
	}
	running.Wait()
	if want := len(sent[0]) + len(sent[1]); int(carried.Load()) != want {
		t.Errorf("it counted %d bytes of %d", carried.Load(), want)
	}
}
