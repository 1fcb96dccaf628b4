// Package demo is Harborline in miniature: a few objects, and a train whose riders read
// them at one site after another. It is an ordinary HTTP client of the boxes.
package demo

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"harborline.example/tidewater/internal/devnet"
)

// IdleAfter is short enough that the copies which the train leaves behind are seen to dissolve.
const IdleAfter = 30 * time.Second

const (
	// maxStops keeps the demo small on a large network.
	maxStops = 12
	// dwell is long enough at a stop to watch copies arrive.
	dwell        = 20 * time.Second
	readInterval = 100 * time.Millisecond
	// maxReads bounds the reads in progress: a paused box must not stop the train.
	maxReads = 16
	timeout  = 15 * time.Second
)

// A Demo publishes and reads at a network's boxes.
type Demo struct {
	stops []string
	urls  map[string][]string // by site
	// trusted has the URLs that take publishes, by site, and all of them under "".
	trusted  map[string][]string
	adminURL string
	token    string
	client   *http.Client
}

// New makes a Demo for some boxes. token must allow publishing.
func New(boxes []devnet.Box, token string) *Demo {
	d := &Demo{urls: map[string][]string{}, trusted: map[string][]string{}, token: token, client: &http.Client{Timeout: timeout, Transport: &http.Transport{MaxIdleConnsPerHost: crowdReaders, IdleConnTimeout: timeout}}}
	for _, b := range boxes {
		if d.urls[b.Site] == nil && len(d.stops) < maxStops {
			d.stops = append(d.stops, b.Site)
		}
		d.urls[b.Site] = append(d.urls[b.Site], b.URL)
		if !b.Ordinary {
			d.trusted[b.Site] = append(d.trusted[b.Site], b.URL)
			d.trusted[""] = append(d.trusted[""], b.URL)
			d.adminURL = cmp.Or(d.adminURL, b.AdminURL)
		}
	}
	return d
}

// Publish publishes those of the demo's objects that an earlier run has not, and makes them a site.
func (d *Demo) Publish(ctx context.Context) (err error) {
	items := catalogue(d.stops)
	done := make(chan error, len(items))
	for _, it := range items {
		go func() {
			_, err := d.put(ctx, d.stops[0], it, http.Header{"If-None-Match": {"*"}})
			done <- err
		}()
	}
	_, err = d.send(ctx, http.MethodPatch, d.adminURL+"/v1/buckets/"+bucket, d.authorised(http.Header{}), fmt.Appendf(nil, `{"hosts": [%q]}`, Host))
	for range items {
		if failure := <-done; failure != nil {
			err = failure
		}
	}
	return err
}

// Ride runs the train up and down the line until ctx ends. Failures are ignored: killing
// boxes and cutting links is what the network is there for.
func (d *Demo) Ride(ctx context.Context) {
	reads := time.NewTicker(readInterval)
	calls := time.NewTicker(dwell)
	defer reads.Stop()
	defer calls.Stop()
	inProgress := make(chan struct{}, maxReads)
	for call := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-calls.C:
			call++
			go d.announce(ctx, d.stop(call))
		case <-reads.C:
			site, name := d.nextRead(d.stop(call))
			select {
			case inProgress <- struct{}{}:
				go func() {
					d.do(ctx, http.MethodGet, site, name, http.Header{}, nil)
					<-inProgress
				}()
			default:
			}
		}
	}
}

// stop is where the train makes its nth call, out and back.
func (d *Demo) stop(n int) string {
	round := max(1, 2*(len(d.stops)-1))
	return d.stops[min(n%round, round-n%round)]
}

// nextRead is mostly a rider's, and otherwise that of someone waiting at any stop.
func (d *Demo) nextRead(trainAt string) (site, name string) {
	const riderShare = 0.7
	if rand.Float64() < riderShare {
		return trainAt, pick([]string{TrainObject, TrainObject, lineMap, lineMap, appBundle, FrontPage, departures, "-/run/" + greeting})
	}
	site = pick(d.stops)
	return site, pick([]string{menu(site), menu(site), departures})
}

// announce publishes a new departure board, and releases the last so that boards don't pile up.
func (d *Demo) announce(ctx context.Context, trainAt string) {
	last, err := d.do(ctx, http.MethodHead, trainAt, departures, http.Header{}, nil)
	if err != nil {
		return
	}
	if _, err := d.put(ctx, trainAt, board(trainAt, time.Now()), http.Header{}); err == nil {
		d.do(ctx, http.MethodDelete, trainAt, departures+"?version="+last.Get("Tidewater-Version"), d.authorised(http.Header{}), nil)
	}
}

func (d *Demo) put(ctx context.Context, site string, it item, header http.Header) (http.Header, error) {
	if it.contentType != "" {
		header.Set("Content-Type", it.contentType)
	}
	return d.do(ctx, http.MethodPut, site, it.name, d.authorised(header), it.body)
}

func (d *Demo) authorised(header http.Header) http.Header {
	header.Set("Authorization", "Bearer "+d.token)
	return header
}

// do asks one of a site's boxes. A request with the token goes to a trusted one, elsewhere if need be.
func (d *Demo) do(ctx context.Context, method, site, name string, header http.Header, body []byte) (http.Header, error) {
	urls := d.urls[site]
	if header.Get("Authorization") != "" {
		urls = d.trusted[site]
	}
	if len(urls) == 0 {
		urls = d.trusted[""]
	}
	return d.send(ctx, method, pick(urls)+"/"+name, header, body)
}

// send makes a request. A condition that does not hold is no error.
func (d *Demo) send(ctx context.Context, method, url string, header http.Header, body []byte) (http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = header
	response, err := d.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode >= 400 && response.StatusCode != http.StatusPreconditionFailed {
		problem, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s %s: %s: %s", method, url, response.Status, bytes.TrimSpace(problem))
	}
	_, err = io.Copy(io.Discard, response.Body)
	return response.Header, err
}

func pick(from []string) string { return from[rand.IntN(len(from))] }
