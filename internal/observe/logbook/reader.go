package logbook

import (
	"context"
	"strings"
	"time"
	"unicode"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// readTimeout allows for a whole Book over a metered uplink.
	readTimeout = 20 * time.Second
	// maxLines is more than a Book has, since each line has its time and level.
	maxLines = keptBytes / 32
)

// A Log is the end of one box's.
type Log struct {
	Box   roster.Box `json:"box"`
	Lines []string   `json:"lines"`
}

// A Reader gives its box's log to trusted boxes. On one of those it reads any other's.
type Reader struct {
	net    peer.Network
	roster func() *roster.Roster
}

// NewReader makes a Reader, and registers its handler. A log has the names of private objects, so no relay carries it.
func NewReader(book *Book, net peer.Network, members func() *roster.Roster) *Reader {
	wire.Handle(net, peer.KindLog, func(_ context.Context, from roster.Member, span time.Duration) ([]byte, error) {
		if !from.Trusted && from.Box != net.Self().Box {
			return nil, object.Refuse(object.Forbidden, "only a trusted box may read another's log")
		}
		if span <= 0 {
			return []byte(book.since(time.Time{})), nil
		}
		return []byte(book.since(time.Now().Add(-span))), nil
	})
	return &Reader{net: net, roster: members}
}

// Read gets what a box has logged in the last span by its own clock, or with zero all that it has.
// The box may be stolen, so its lines are bounded and printable, whatever it sent.
func (r *Reader) Read(ctx context.Context, box roster.Box, span time.Duration) (Log, error) {
	self := r.net.Self()
	_, isListed := r.roster().Lookup(box)
	switch {
	case box == self.Box:
	case !self.Trusted:
		return Log{}, object.Refuse(object.Forbidden, "%s is an ordinary box; ask a trusted one about the others", self.Box)
	case !isListed:
		return Log{}, object.Refuse(object.NotFound, "there is no box %q; see: tidewater status", box)
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	ctx, stop := peer.WhileAlive(ctx, r.net, box)
	defer stop()
	text, err := wire.Ask[[]byte](ctx, r.net, box, peer.KindLog, peer.Bulk, span)
	if err != nil {
		return Log{}, object.Refuse(object.ServiceFailed, "%s gave no log: it does not answer, or runs an earlier release; see: tidewater status", box)
	}
	log := Log{Box: box, Lines: []string{}}
	for line := range strings.Lines(string(text[:min(len(text), keptBytes)])) {
		if len(log.Lines) < maxLines {
			log.Lines = append(log.Lines, printable(line[:min(len(line), maxLineBytes)]))
		}
	}
	return log, nil
}

// printable leaves out escapes and marks of direction. An honest box has quoted any that it logged.
func printable(line string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsPrint(r) {
			return -1
		}
		return r
	}, line)
}
