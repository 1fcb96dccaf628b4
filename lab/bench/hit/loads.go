package hit

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	floodThreads = 4
	// A box in a large network has about this many reads a second, on connections that are mostly idle.
	tricklePerSecond   = 30
	trickleConnections = 60
)

// flood is wrk, as fast as the server will go.
func flood(cores string, connections int) load {
	return func(ctx context.Context, url string, length time.Duration) (f figures, err error) {
		out, err := exec.CommandContext(ctx, "taskset", "-c", cores, "wrk", "--latency", "-t", strconv.Itoa(floodThreads),
			"-c", strconv.Itoa(connections), "-d", fmt.Sprintf("%.0fs", length.Seconds()), url).CombinedOutput()
		found := regexp.MustCompile(`(?s) 50% +(\S+).* 99% +(\S+)\s+(\d+) requests in [^\n]*\nRequests/sec: +(\S+)`).FindStringSubmatch(string(out))
		if err != nil || found == nil { // wrk puts any failures just before Requests/sec
			return f, fmt.Errorf("wrk did not end cleanly (%v):\n%s", err, out)
		}
		f.p50, _ = time.ParseDuration(found[1])
		f.p99, _ = time.ParseDuration(found[2])
		f.reads, _ = strconv.Atoi(found[3])
		f.perSecond, err = strconv.ParseFloat(found[4], 64)
		return f, err
	}
}

// rest makes no reads, but counts as many as trickle would. It shows how much of that row is background work.
func rest(ctx context.Context, _ string, length time.Duration) (figures, error) {
	sleep.For(ctx, length)
	return figures{reads: max(1, int(length.Seconds()*tricklePerSecond))}, ctx.Err()
}

// trickle makes one read at a time, so that each finds the server asleep.
func trickle(ctx context.Context, url string, length time.Duration) (f figures, err error) {
	request, err := http.NewRequest(http.MethodGet, url, nil)
	if err != nil {
		return f, err
	}
	var conns []*bufio.ReadWriter
	for range trickleConnections {
		conn, err := net.Dial("tcp", request.Host)
		if err != nil {
			return f, err
		}
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(length + startTimeout))
		conns = append(conns, bufio.NewReadWriter(bufio.NewReader(conn), bufio.NewWriter(conn)))
	}
	tick := time.NewTicker(time.Second / tricklePerSecond)
	defer tick.Stop()
	waits := make([]time.Duration, max(1, int(length.Seconds()*tricklePerSecond)))
	for i := range waits {
		select {
		case <-tick.C:
		case <-ctx.Done():
			return f, ctx.Err()
		}
		waits[i], err = timeRead(conns[i%len(conns)], request)
		if err != nil {
			return f, err
		}
	}
	slices.Sort(waits)
	n := len(waits)
	return figures{reads: n, perSecond: tricklePerSecond, p50: waits[(n-1)/2], p99: waits[(n*99+99)/100-1]}, nil
}

func timeRead(conn *bufio.ReadWriter, request *http.Request) (time.Duration, error) {
	request.Write(conn)
	began := time.Now()
	conn.Flush()
	answer, err := http.ReadResponse(conn.Reader, request)
	if err != nil {
		return 0, err
	} else if answer.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("a read got %s", answer.Status)
	}
	_, err = io.Copy(io.Discard, answer.Body)
	return time.Since(began), err
}
