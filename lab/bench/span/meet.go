package span

import (
	"context"
	"fmt"
	"net"
	"time"

	"harborline.example/tidewater/internal/devnet"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// meetRetry is how often a machine tries the meeting place, until that is open.
	meetRetry = 250 * time.Millisecond
	// greetWithin keeps a stranger's connection from holding the meeting up.
	greetWithin = 5 * time.Second
)

// Meet waits until every machine of the plan has called it, and gives them all one start time, at least notice away.
// Each sends its name to addr, where the machine of that name answers with the time in Unix seconds.
func Meet(ctx context.Context, addr string, share *devnet.Share, notice time.Duration) (time.Time, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return time.Time{}, fmt.Errorf("the meeting place: %w", err)
	}
	awaited := map[string]bool{}
	for _, place := range share.Places {
		awaited[place.Host] = true
	}
	if !awaited[host] {
		return time.Time{}, fmt.Errorf("the meeting place %s is not at a host of the plan", addr)
	} else if host != share.Host {
		return attend(ctx, addr, share.Host)
	}
	delete(awaited, host)
	return convene(ctx, port, awaited, notice)
}

func convene(ctx context.Context, port string, awaited map[string]bool, notice time.Duration) (time.Time, error) {
	listener, err := net.Listen("tcp", ":"+port)
	if err != nil {
		return time.Time{}, fmt.Errorf("opening the meeting place: %w", err)
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var guests []net.Conn
	for len(awaited) > 0 {
		guest, err := listener.Accept()
		if err != nil {
			return time.Time{}, fmt.Errorf("waiting for %d more machines: %w", len(awaited), err)
		}
		var name string
		guest.SetReadDeadline(time.Now().Add(greetWithin))
		fmt.Fscanln(guest, &name) // a failure leaves no name
		if !awaited[name] {
			guest.Close()
			continue
		}
		defer guest.Close()
		delete(awaited, name)
		guests = append(guests, guest)
	}
	seconds := time.Now().Add(notice).Unix() + 1
	for _, guest := range guests {
		fmt.Fprintln(guest, seconds) // one that has gone leaves no record, which merge reports
	}
	return time.Unix(seconds, 0), nil
}

func attend(ctx context.Context, addr, name string) (time.Time, error) {
	for ; ctx.Err() == nil; sleep.For(ctx, meetRetry) {
		seconds, err := ask(ctx, addr, name)
		if err == nil {
			return time.Unix(seconds, 0), nil
		}
	}
	return time.Time{}, ctx.Err()
}

func ask(ctx context.Context, addr, name string) (seconds int64, err error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return 0, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	fmt.Fprintln(conn, name) // the read fails too
	_, err = fmt.Fscanln(conn, &seconds)
	return seconds, err
}
