package dev

import (
	"bytes"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"harborline.example/tidewater/internal/devnet/links"
)

const controlTimeout = 10 * time.Second

// serveControl serves the console, and takes cuts and cables from other processes. A cut with no sites heals.
func serveControl(c *console) (*http.Server, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("/", c.handler())
	mux.Handle("PUT /cut", c.order(func(r *http.Request) error { return c.cut(r.URL.Query()["site"]) }))
	mux.Handle("PUT /cable/{box}", c.order(func(r *http.Request) error {
		var cable links.Cable
		if err := json.NewDecoder(r.Body).Decode(&cable); err != nil {
			return err
		}
		return c.network.Links().SetCable(r.PathValue("box"), cable)
	}))
	server := &http.Server{Addr: listener.Addr().String(), Handler: mux, ReadHeaderTimeout: controlTimeout}
	go server.Serve(listener)
	return server, nil
}

// order carries out a request that has the network's token.
func (c *console) order(obey func(*http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+c.network.Token())) != 1 {
			http.Error(w, "that is not this network's token", http.StatusUnauthorized)
		} else if err := obey(r); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	}
}

// Heal ends the cut in the network that is running in dir.
func Heal(ctx context.Context, dir string) error { return Cut(ctx, dir, nil) }

// Cut parts some sites from the rest of the network that is running in dir.
func Cut(ctx context.Context, dir string, sites []string) error {
	return sendOrder(ctx, dir, "/cut?"+url.Values{"site": sites}.Encode(), nil)
}

// SetCable gives another cable to a box of the network that is running in dir.
func SetCable(dir, box string, cable links.Cable) error {
	body, err := json.Marshal(cable)
	if err != nil {
		return err
	}
	return sendOrder(context.Background(), dir, "/cable/"+url.PathEscape(box), body)
}

func sendOrder(ctx context.Context, dir, target string, body []byte) error {
	notRunning := func(err error) error {
		return fmt.Errorf("no network is running in %s; check --dir, or start one with `tidewater dev` (%w)", dir, err)
	}
	var c cluster
	if err := readJSON(filepath.Join(dir, clusterFile), &c); err != nil {
		return notRunning(err)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, c.Control+target, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := (&http.Client{Timeout: controlTimeout}).Do(request)
	if err != nil {
		return notRunning(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(response.Body)
		return errors.New(strings.TrimSpace(string(why)))
	}
	return nil
}
