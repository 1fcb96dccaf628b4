// Package meeting keeps the machines of one run in step. Each reports to a chair, which is one of
// them, and hears when to start, whether to stop, and what is left of the uplinks that it shares.
//
//	chair, collapse  the chair's rules
//	meeting          a machine's end, and the chair's port
package meeting

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	reportEvery = 500 * time.Millisecond
	// reportTimeout allows for a chair on a machine that is short of CPU.
	reportTimeout   = 5 * time.Second
	mostReportBytes = 1 << 20
	// adjournWithin is how long the chair stays for machines that have yet to hear its last news.
	adjournWithin = 3 * time.Second
	awaitPoll     = 20 * time.Millisecond
)

// Config says how a machine takes part.
type Config struct {
	// Addr is the chair's host and port, and Host is this machine's name.
	Addr, Host string
	// Publishes has every machine, and whether it has a box that takes publishes.
	Publishes map[string]bool
}

// A Meeting is one machine's part. Its methods may be called concurrently.
type Meeting struct {
	Config
	client *http.Client
	stop   func()

	mu      sync.Mutex
	report  Report
	news    News
	heardAt time.Time // zero until the chair has answered
	// chair and server are nil on every machine but one.
	chair  *chair
	server *http.Server
}

// Join starts to report, and on the chair's machine to listen. The caller must Leave.
func Join(config Config) (*Meeting, error) {
	host, port, err := net.SplitHostPort(config.Addr)
	if err != nil {
		return nil, fmt.Errorf("the meeting place: %w", err)
	}
	if _, known := config.Publishes[host]; !known {
		return nil, fmt.Errorf("the meeting place %s is not at a host of the plan", config.Addr)
	}
	m := &Meeting{
		Config: config,
		client: &http.Client{Timeout: reportTimeout, Transport: new(http.Transport)},
		report: Report{Host: config.Host},
	}
	if host == config.Host {
		listener, err := net.Listen("tcp", ":"+port)
		if err != nil {
			return nil, fmt.Errorf("opening the meeting place: %w", err)
		}
		m.chair = newChair(config.Publishes, time.Now())
		m.server = &http.Server{Handler: http.HandlerFunc(m.answer), ReadTimeout: reportTimeout}
		go m.server.Serve(listener)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var reporting sync.WaitGroup
	reporting.Go(func() { m.keepReporting(ctx) })
	m.stop = func() {
		cancel()
		reporting.Wait()
	}
	return m, nil
}

func (m *Meeting) answer(w http.ResponseWriter, request *http.Request) {
	var r Report
	err := json.NewDecoder(http.MaxBytesReader(w, request.Body, mostReportBytes)).Decode(&r)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	m.mu.Lock()
	news := m.chair.hear(r, time.Now())
	m.mu.Unlock()
	_ = json.NewEncoder(w).Encode(news) // the machine will ask again
}

func (m *Meeting) keepReporting(ctx context.Context) {
	began := time.Now()
	for ; ctx.Err() == nil; sleep.For(ctx, reportEvery) {
		err := m.exchange(ctx)
		m.mu.Lock()
		isGone := time.Since(m.heardAt) > silentFor && (!m.heardAt.IsZero() || time.Since(began) > arriveWithin)
		if err != nil && isGone && m.news.Start.IsZero() && m.news.CalledOff == "" {
			m.news.CalledOff = fmt.Sprintf("the chair is silent: %v", err)
		}
		m.mu.Unlock()
	}
}

func (m *Meeting) exchange(ctx context.Context) error {
	m.mu.Lock()
	body, err := json.Marshal(m.report)
	m.mu.Unlock()
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+m.Addr, bytes.NewReader(body))
	if err != nil {
		return err
	}
	answer, err := m.client.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	var news News
	err = json.NewDecoder(answer.Body).Decode(&news)
	if err != nil {
		return fmt.Errorf("reading the chair's answer (%s): %w", answer.Status, err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.news = news
	m.heardAt = time.Now()
	return nil
}

// Tell sets what the next reports say of this machine's load.
func (m *Meeting) Tell(counts Counts, uplinks map[string]Flow) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.report.Counts = counts
	m.report.Uplinks = uplinks
}

// News is the chair's latest.
func (m *Meeting) News() News {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.news
}

// Reach says that this machine has reached a stage, and waits until it may go on.
func (m *Meeting) Reach(ctx context.Context, stage Stage) error {
	m.mu.Lock()
	m.report.Stage = stage
	m.mu.Unlock()
	return m.Await(ctx, func(news News) bool { return news.Passed >= stage })
}

// Await waits for some news. It fails if the run is called off.
func (m *Meeting) Await(ctx context.Context, isAwaited func(News) bool) error {
	for ; ctx.Err() == nil; sleep.For(ctx, awaitPoll) {
		news := m.News()
		if news.CalledOff != "" {
			return errors.New("the run was called off: " + news.CalledOff)
		}
		if isAwaited(news) {
			return nil
		}
	}
	return context.Cause(ctx)
}

// Leave ends this machine's part. A failure before the start calls the run off for all.
func (m *Meeting) Leave(failure error) {
	m.stop()
	m.mu.Lock()
	m.report.Stage = Left
	m.report.Uplinks = nil
	if failure != nil {
		m.report.Failure = failure.Error()
	}
	m.mu.Unlock()
	_ = m.exchange(context.Background()) // silence says the same, more slowly
	m.client.CloseIdleConnections()
	if m.server == nil {
		return
	}
	for end := time.Now().Add(adjournWithin); time.Now().Before(end) && !m.haveAllLeft(); {
		time.Sleep(awaitPoll)
	}
	m.server.Close()
}

func (m *Meeting) haveAllLeft() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.chair.behind(Left, time.Now())) == 0
}
