// Code generated from client/marks.go. DO NOT EDIT.

package client

import (
	"crypto/rand"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

const (
	// headerWriteID is the same in every try of a write, so that one which a proxy repeats gets the first answer.
	headerWriteID = "Tidewater-Write-Id"
	// headerGivenUp has the IDs of the name's writes that are in doubt. None of those takes effect after this one, whatever a proxy hides.
	headerGivenUp = "Tidewater-Given-Up"
	// mostGivenUp is as many as a box takes.
	mostGivenUp = 32
)

// A mark tells one write from others of its name.
type mark struct {
	id      string
	givenUp []string
	// note is nil unless the write is noted in Config.DoubtsDir.
	note *writeNote
}

// newMark is for a write that goes first to a box, and follows a doubt, which may be nil. It must be followed by end.
func (c *Client) newMark(name string, box *url.URL, earlier *doubt) mark {
	m := mark{id: rand.Text()}
	if c.cfg.DoubtsDir != "" {
		m.note = noteWrite(c.cfg.DoubtsDir, m.id, noteText{Name: name, Box: box.String(), TokenHash: shortHash(c.cfg.Token)})
	}
	if m.note != nil {
		m.givenUp = m.note.givenUp
	} else if earlier != nil {
		m.givenUp = earlier.ids
	}
	return m
}

func (m mark) set(header http.Header) {
	header.Set(headerWriteID, m.id)
	if len(m.givenUp) > 0 {
		header.Set(headerGivenUp, strings.Join(m.givenUp, ", "))
	}
}

// end follows a write's outcome.
func (m mark) end(isConfirmed, isInDoubt bool) {
	if m.note != nil {
		m.note.end(isConfirmed, isInDoubt)
	}
}

// latestIDs gives as many of the last as one write can name.
func latestIDs(ids []string) []string { return slices.Clip(ids[max(0, len(ids)-mostGivenUp):]) }
