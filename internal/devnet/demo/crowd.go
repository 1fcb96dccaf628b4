package demo

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	// A crowd grows to fifty times the train's rate in crowdRise, and leaves after crowdStay.
	crowdPeakPerSecond = 50 * float64(time.Second/readInterval)
	crowdRise          = 10 * time.Second
	crowdStay          = 40 * time.Second
	crowdTick          = 10 * time.Millisecond
	// crowdReaders bounds its reads in progress, so a large object makes for a slower crowd and not a stalled machine.
	crowdReaders = 48
	// crowdRange is as much of a large object as one member of the crowd watches.
	crowdRange = "bytes=0-255999"
)

// Crowd is a flash crowd for one name, at a site or, for "", at every stop. It calls a service, and reads anything else.
func (d *Demo) Crowd(ctx context.Context, site, name string) {
	if strings.HasSuffix(name, ".wasm") {
		name = "-/run/" + name
	}
	ctx, cancel := context.WithTimeout(ctx, crowdStay)
	defer cancel()
	arrivals := make(chan string)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(arrivals)
	for range crowdReaders {
		readers.Go(func() {
			for at := range arrivals {
				d.do(ctx, http.MethodGet, at, name, http.Header{"Range": {crowdRange}}, nil)
			}
		})
	}
	stops := d.stops
	if d.urls[site] != nil {
		stops = []string{site}
	}
	ticks := time.NewTicker(crowdTick)
	defer ticks.Stop()
	for began, due := time.Now(), 0.0; ctx.Err() == nil; <-ticks.C {
		due += crowdPeakPerSecond * crowdTick.Seconds() * min(1, time.Since(began).Seconds()/crowdRise.Seconds())
		for ; due >= 1; due-- {
			select {
			case arrivals <- pick(stops):
			default:
			}
		}
	}
}
