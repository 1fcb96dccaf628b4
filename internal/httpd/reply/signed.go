package reply

import "net/http"

// Signed tells the port that a key or a signed link has allowed a read, so that strangers can't have it evicted.
func Signed(w http.ResponseWriter) {
	if port, ok := w.(interface{ Signed() }); ok {
		port.Signed()
	}
}
