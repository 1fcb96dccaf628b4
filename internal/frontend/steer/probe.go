package steer

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	// probeTimeout allows for a busy box's look.
	probeTimeout = 5 * time.Second
	// maxListBytes is many times the longest list of boxes.
	maxListBytes = 1 << 20
)

// LeadsTo reports whether a box answers at a base URL, and lists a site's. It sends no secret, and a certificate names no IP address, so any will do.
func LeadsTo(ctx context.Context, baseURL string, site roster.Site) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/-/boxes", nil)
	if err != nil {
		return false
	}
	client := http.Client{Timeout: probeTimeout, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	response, err := client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var list struct{ Boxes []Box }
	err = json.NewDecoder(io.LimitReader(response.Body, maxListBytes)).Decode(&list)
	return err == nil && slices.ContainsFunc(list.Boxes, func(b Box) bool { return b.Site == site })
}
