// Package logbook keeps the end of a box's log, across its restarts, for an operator who has no shell on it.
package logbook

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"strings"
	"sync"
	"time"

	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// keptBytes is some two thousand lines, which one message holds. A Book has from three quarters of it to all.
	keptBytes = 384 << 10
	// maxLineBytes holds the top of a stack.
	maxLineBytes = 4 << 10
	// saveEvery bounds the writes to the disk, and is what a kill may lose.
	saveEvery = 5 * time.Second
)

// A Book is a box's latest lines. Logging never waits for the disk.
type Book struct {
	changed chan struct{}
	path    string
	anchor  durable.Anchor

	mu   sync.Mutex
	text []byte
}

// Beside makes a Book, and a logger that writes both to it and to another, at the same level.
func Beside(log *slog.Logger) (*Book, *slog.Logger) {
	b := &Book{changed: make(chan struct{}, 1)}
	level := slog.LevelDebug
	for level < slog.LevelInfo && !log.Enabled(context.Background(), level) {
		level++
	}
	own := slog.NewTextHandler(Redacted(b), &slog.HandlerOptions{Level: level})
	return b, slog.New(slog.NewMultiHandler(log.Handler(), own))
}

// Write adds one line.
func (b *Book) Write(line []byte) (int, error) {
	kept := bytes.TrimSuffix(line[:min(len(line), maxLineBytes)], []byte("\n"))
	b.mu.Lock()
	defer b.mu.Unlock()
	b.text = trimmed(append(append(b.text, kept...), '\n'))
	select {
	case b.changed <- struct{}{}:
	default:
	}
	return len(line), nil
}

// trimmed drops the oldest lines of a text that has grown too long.
func trimmed(text []byte) []byte {
	if len(text) <= keptBytes {
		return text
	}
	_, rest, _ := bytes.Cut(text[len(text)-keptBytes*3/4:], []byte("\n"))
	return bytes.Clone(rest)
}

// Keep has the Book kept in a file, and begins it with the lines that an earlier run left there. Call it before Run.
func (b *Book) Keep(path string) {
	var earlier []byte
	file, err := os.Open(path)
	if err == nil { // a log that can't be read is no reason not to start
		earlier, _ = io.ReadAll(io.LimitReader(file, keptBytes))
		file.Close()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.text = trimmed(append(earlier[:bytes.LastIndexByte(earlier, '\n')+1], b.text...))
	b.path = path
	b.anchor = durable.AnchorOf(path)
}

// Run saves new lines until ctx ends, and then the last.
func (b *Book) Run(ctx context.Context) error {
	for {
		select {
		case <-b.changed:
			sleep.For(ctx, saveEvery)
		case <-ctx.Done():
		}
		isLast := ctx.Err() != nil
		b.save()
		if isLast {
			return nil
		}
	}
}

// save writes the Book to its file, if it can. A log is worth no sync, and the box reports a sick disk by other means.
func (b *Book) save() {
	b.mu.Lock()
	text := b.text // which is only ever added to
	b.mu.Unlock()
	if b.anchor.Check() == nil && os.WriteFile(b.path+".new", text, 0o600) == nil {
		_ = os.Rename(b.path+".new", b.path)
	}
}

// since gives the lines from the first that was written after a moment. Those after it all count, though the clock be set back.
func (b *Book) since(moment time.Time) string {
	b.mu.Lock()
	text := string(b.text)
	b.mu.Unlock()
	for line := range strings.Lines(text) {
		field, _, _ := strings.Cut(line, " ")
		written, _ := time.Parse(time.RFC3339, strings.TrimPrefix(field, slog.TimeKey+"="))
		if !written.Before(moment) {
			break
		}
		text = text[len(line):]
	}
	return text
}
