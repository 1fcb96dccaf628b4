// Ticket admits each ticket once, however many gates scan it together: POST /SEAT/SIGNATURE.
// The signature is the seat's HMAC-SHA256, in hexadecimal, under a key that the box office has too.
//
//	GOOS=wasip1 GOARCH=wasm go build -o ticket.wasm ./examples/ticket
//	tidewater bucket gates --writable used/
//	printf %s "$KEY" | tidewater secret gates/ticket-key
package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net/http"
	"net/http/cgi"
	"os"
	"time"
)

func main() {
	http.HandleFunc("POST /{seat}/{signature}", admit)
	must(cgi.Serve(nil))
}

func admit(w http.ResponseWriter, r *http.Request) {
	key, err := os.ReadFile("/secrets/ticket-key")
	must(err)
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(r.PathValue("seat")))
	signature := hex.EncodeToString(mac.Sum(nil))
	if !hmac.Equal([]byte(signature), []byte(r.PathValue("signature"))) {
		http.Error(w, "not a ticket", http.StatusForbidden)
		return
	}

	// No lock is needed. If another call makes this file first, this one is run again, and finds it.
	mark := "/objects/used/" + signature
	use, err := os.ReadFile(mark)
	if !errors.Is(err, fs.ErrNotExist) {
		must(err)
		http.Error(w, "already used "+string(use), http.StatusGone)
		return
	}
	use = fmt.Appendf(nil, "at %s, %s", os.Getenv("TIDEWATER_SITE"), time.Now().UTC().Format(time.DateTime))
	must(os.WriteFile(mark, use, 0o644))
	fmt.Fprintln(w, "welcome")
}

// must exits with 1, so the caller gets 502 and nothing is written.
func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
