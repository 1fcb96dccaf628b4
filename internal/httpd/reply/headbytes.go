package reply

import "net/http"

// HeaderBytes is the length in HTTP/1.1 of the headers that an answer has been given so far.
func HeaderBytes(w http.ResponseWriter) int {
	if port, ok := w.(interface{ HeaderBytes() int }); ok {
		return port.HeaderBytes()
	}
	return LengthOf(w.Header())
}

// LengthOf is the length of some headers in HTTP/1.1.
func LengthOf(header http.Header) (bytes int) {
	for name, values := range header {
		for _, value := range values {
			bytes += LineBytes(name, value)
		}
	}
	return bytes
}

// LineBytes is the length of one header in HTTP/1.1.
func LineBytes(name, value string) int { return len(name) + len(value) + len(": \r\n") }
