package exchange

import (
	"maps"
	"net/http"
	"net/textproto"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

// A Head is an answer's status and header.
type Head struct {
	Status int
	// Fields are valid, and have none that is about the connection or the body's framing.
	Fields []Field
	// Length is the Content-Length, if HasLength.
	Length    int64
	HasLength bool
}

func (h *Head) add(name, value string) {
	if name == "Content-Length" {
		length, err := strconv.ParseUint(value, 10, 63)
		h.Length = int64(length)
		h.HasLength = err == nil
		return
	}
	h.Fields = append(h.Fields, Field{Name: name, Value: oneLine(value)})
}

func (h *Head) addAll(header http.Header) {
	for _, name := range slices.Sorted(maps.Keys(header)) {
		f := Field{Name: name}
		if !httpguts.ValidHeaderFieldName(name) || f.IsHopByHop() {
			continue
		}
		for _, value := range header[name] {
			h.add(name, value)
		}
	}
}

func (h *Head) allowsBody() bool {
	return h.Status != http.StatusNoContent && h.Status != http.StatusNotModified
}

// oneLine makes spaces of control characters, so that a value can't start another header.
func oneLine(value string) string {
	if !IsValidValue(value) {
		text := []byte(value)
		for i := range text {
			if !IsValidValue(value[i : i+1]) {
				text[i] = ' '
			}
		}
		value = string(text)
	}
	return textproto.TrimString(value)
}

type date struct {
	unix int64
	text string
}

var lastDate atomic.Pointer[date]

// today is the Date header, which is formatted once a second.
func today(now time.Time) string {
	last := lastDate.Load()
	if last == nil || last.unix != now.Unix() {
		last = &date{unix: now.Unix(), text: now.UTC().Format(http.TimeFormat)}
		lastDate.Store(last)
	}
	return last.text
}
