package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"

	"harborline.example/tidewater/internal/httpd/connlimit"
)

func TestAPortThatIsOnlyPreparedAcceptsNobody(t *testing.T) {
	prepare := func(addr string) string {
		s, err := Prepare(addr, connlimit.Limits{}, nil, slog.Default())
		if err != nil {
			t.Fatal(err)
		}
		return s.Addr().String()
	}
	addr := prepare(fmt.Sprintf("127.77.%d.1:7477", os.Getpid()%256)) // no other test listens there, and no dial is given so low a port
	ctx, stop := context.WithCancel(t.Context())
	var dialling sync.WaitGroup
	defer dialling.Wait()
	defer stop()
	dialling.Go(func() {
		for ctx.Err() == nil {
			conn, err := net.Dial("tcp", addr)
			if err == nil {
				conn.Close()
			}
			if !errors.Is(err, syscall.ECONNREFUSED) {
				stop()
			}
		}
	})
	for range 2000 {
		prepare(addr)
	}
	if ctx.Err() != nil {
		t.Error("a client was accepted, to be reset")
	}
}

func TestAPortThatIsPreparedWithNoHostHasTheUnspecifiedAddress(t *testing.T) {
	s, err := Prepare(":0", connlimit.Limits{}, nil, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	if at := s.Addr().(*net.TCPAddr); !at.IP.IsUnspecified() || at.Port == 0 {
		t.Errorf("it has %v", at)
	}
}
