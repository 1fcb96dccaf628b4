// Package byterange reads the Range header of RFC 9110, section 14.
package byterange

import (
	"math"
	"net/http"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// An Outcome is what a Range header means for one object.
type Outcome uint8

const (
	Whole         Outcome = iota // send everything, with 200
	Partial                      // send the span, with 206
	Unsatisfiable                // send nothing, with 416
)

// Status is the HTTP status that goes with the outcome.
func (o Outcome) Status() int {
	return [...]int{Whole: http.StatusOK, Partial: http.StatusPartialContent, Unsatisfiable: http.StatusRequestedRangeNotSatisfiable}[o]
}

// Select applies a Range header, which may be empty, to an object of size bytes.
// Several satisfiable ranges get the whole object, as the RFC allows: players don't ask for them.
func Select(header string, size int64) (object.Span, Outcome) {
	whole := object.Span{Length: size}
	unit, set, ok := strings.Cut(header, "=")
	if !ok || !strings.EqualFold(unit, "bytes") {
		return whole, Whole
	}
	var chosen object.Span
	satisfiable := 0
	for spec := range strings.SplitSeq(set, ",") {
		spec = strings.Trim(spec, " \t")
		if spec == "" {
			continue
		}
		span, outcome, valid := selectOne(spec, size)
		if !valid {
			return object.Span{}, Unsatisfiable
		}
		if outcome != Unsatisfiable {
			chosen = span
			satisfiable++
		}
	}
	switch {
	case satisfiable == 0:
		return object.Span{}, Unsatisfiable
	case satisfiable > 1 || size == 0: // no Content-Range can describe an empty object
		return whole, Whole
	}
	return chosen, Partial
}

// selectOne reads one range: "first-last", "first-" or "-length".
func selectOne(spec string, size int64) (span object.Span, outcome Outcome, valid bool) {
	from, to, hasDash := strings.Cut(spec, "-")
	if !hasDash {
		return span, Unsatisfiable, false
	}
	if from == "" {
		return selectSuffix(to, size)
	}
	first, firstOK := number(from)
	last, lastOK := number(to)
	if to == "" {
		last = math.MaxInt64
		lastOK = true
	}
	if !firstOK || !lastOK || last < first {
		return span, Unsatisfiable, false
	}
	if first >= size {
		return span, Unsatisfiable, true
	}
	return object.Span{Offset: first, Length: min(last, size-1) - first + 1}, Partial, true
}

// selectSuffix gives the last so many bytes.
func selectSuffix(digits string, size int64) (span object.Span, outcome Outcome, valid bool) {
	length, valid := number(digits)
	if !valid || length == 0 {
		return span, Unsatisfiable, valid
	}
	length = min(length, size)
	return object.Span{Offset: size - length, Length: length}, Partial, true
}

// number reads digits. One too large to hold is simply past the end of any object.
func number(digits string) (int64, bool) {
	if digits == "" || strings.Trim(digits, "0123456789") != "" {
		return 0, false
	}
	n, _ := strconv.ParseInt(digits, 10, 64) // saturates
	return n, true
}

// ContentRange is the header for a span of an object. An empty span gives the form for 416.
func ContentRange(span object.Span, size int64) string {
	const usualBytes = 64 // which keeps it off the heap
	text := append(make([]byte, 0, usualBytes), "bytes "...)
	if span.Length == 0 {
		text = append(text, '*')
	} else {
		text = append(strconv.AppendInt(text, span.Offset, 10), '-')
		text = strconv.AppendInt(text, span.End()-1, 10)
	}
	return string(strconv.AppendInt(append(text, '/'), size, 10))
}
