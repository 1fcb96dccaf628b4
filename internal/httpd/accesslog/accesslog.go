// Package accesslog writes a line for each request, in the Combined Log Format or as JSON. A request never
// waits for the disk: when the disk falls behind, lines are dropped and counted.
package accesslog

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// The file is opened anew for each write, so it can be rotated by renaming it, with no signal.
	writeEvery = 100 * time.Millisecond
	// maxPendingBytes lets about 130,000 lines a second through, or half as many of JSON. As much again is held while it is being written.
	maxPendingBytes = 2 << 20
	// usualLineBytes keeps the making of most lines off the heap.
	usualLineBytes = 512
)

// A Format is that of a log's lines.
type Format string

// The empty Format is Combined.
const (
	Combined Format = "combined"
	JSON     Format = "json"
)

// A Log is one file.
type Log struct {
	path    string
	format  Format
	log     *slog.Logger
	dropped atomic.Uint64

	mu      sync.Mutex
	pending []byte
}

// Open checks that the file can be written.
func Open(path string, format Format, log *slog.Logger) (*Log, error) {
	l := &Log{path: path, format: format, log: log}
	return l, l.write(nil)
}

// Add logs a request that has just ended.
func (l *Log) Add(e Entry) {
	line := make([]byte, 0, usualLineBytes)
	if l.format == JSON {
		line = e.appendJSON(line, time.Now())
	} else {
		line = e.appendLine(line, time.Now())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.pending)+len(line) > maxPendingBytes {
		l.dropped.Add(1)
		return
	}
	l.pending = append(l.pending, line...)
}

// Dropped counts the lines that the disk was too slow for, or refused. It is zero for a nil Log.
func (l *Log) Dropped() uint64 {
	if l == nil {
		return 0
	}
	return l.dropped.Load()
}

// Run writes lines until ctx ends, and then those that are left.
func (l *Log) Run(ctx context.Context) error {
	var lines []byte
	var failing bool
	for running := true; running; {
		running = sleep.For(ctx, writeEvery)
		l.mu.Lock()
		lines, l.pending = l.pending, lines[:0]
		l.mu.Unlock()
		if len(lines) == 0 {
			continue
		}
		err := l.write(lines)
		if err != nil {
			l.dropped.Add(uint64(bytes.Count(lines, []byte("\n"))))
			if !failing {
				l.log.Warn("can't write the access log, and will drop its lines meanwhile", "err", err)
			}
		}
		failing = err != nil
	}
	return nil
}

func (l *Log) write(lines []byte) error {
	f, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o640)
	if err != nil {
		return err
	}
	_, err = f.Write(lines)
	return errors.Join(err, f.Close())
}
