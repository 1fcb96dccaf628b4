// Board shows a stop's live departures, GET /harbor, from an operator's API whose key riders must not see.
// Its answers are public for ten seconds, so the API's load does not grow with the riders.
//
//	GOOS=wasip1 GOARCH=wasm go build -o board.wasm ./examples/board
//	tidewater bucket live --allow-fetch https://api.example.com/departures
//	printf %s "$KEY" | tidewater secret live/api-key
//
// The object api-url, in the same bucket, has the URL to ask.
package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/cgi"
	"net/url"
	"os"
	"strings"
)

// fetch is an http.RoundTripper over /fetch. With it, any of Go's HTTP clients works in a service.
type fetch struct{}

func (fetch) RoundTrip(r *http.Request) (*http.Response, error) {
	file, err := os.OpenFile("/fetch", os.O_RDWR, 0) // it is closed when the call ends
	if err == nil {
		err = r.WriteProxy(file) // which writes the whole URL
	}
	if err != nil {
		return nil, err
	}
	return http.ReadResponse(bufio.NewReader(file), r)
}

func main() {
	http.DefaultTransport = fetch{}
	http.HandleFunc("GET /{stop}", func(w http.ResponseWriter, r *http.Request) {
		board, err := departures(r.PathValue("stop"))
		if err != nil {
			log.Print(err) // the publisher can read this at /-/stderr/…
			http.Error(w, "no live departures just now", http.StatusBadGateway)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "public, max-age=10")
		w.Write(board)
	})
	if err := cgi.Serve(nil); err != nil {
		log.Fatal(err)
	}
}

func departures(stop string) ([]byte, error) {
	api, noURL := os.ReadFile("/objects/api-url")
	key, noKey := os.ReadFile("/secrets/api-key")
	request, badURL := http.NewRequest(http.MethodGet, strings.TrimSpace(string(api))+"?stop="+url.QueryEscape(stop), nil)
	if err := errors.Join(noURL, noKey, badURL); err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(key)))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the API answered %s: %.200s", response.Status, body)
	}
	return body, err
}
