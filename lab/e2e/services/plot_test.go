//go:build measure

package services_test

import (
	"bytes"
	"fmt"
	"time"
)

const (
	plotStep = 500 * time.Millisecond
	plotEnds = journeyEnds + idleAfter + 2*time.Second
)

// plot draws where the callers and the service were, above how long the calls took.
func plot(free, pinned []shot, running [][stops]int) []byte {
	const (
		left        = 70.0
		width       = 800.0
		top         = 62
		row         = 30
		chartTop    = 262.0
		chartHeight = 150.0
		mostMs      = 150.0
	)
	x := func(at time.Duration) float64 { return left + width*at.Seconds()/plotEnds.Seconds() }
	y := func(ms float64) float64 { return chartTop + chartHeight*(1-min(ms, mostMs)/mostMs) }
	var svg bytes.Buffer
	draw := func(format string, args ...any) { fmt.Fprintf(&svg, format+"\n", args...) }
	draw(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 890 450" font-family="sans-serif" font-size="13" fill="#234"><rect width="890" height="450" fill="white"/>`)
	draw(`<text x="%g" y="24" font-size="16" font-weight="bold">A service follows its callers along a line of sites, %v apart</text>`, left, apart)
	draw(`<text x="%g" y="48"><tspan fill="#c77c00">■ callers (thick: the surge, 50 times as many)</tspan><tspan dx="16" fill="#0a9488">■ a worker is there</tspan></text>`, left)
	for site := range stops {
		at := top + site*row
		draw(`<text x="30" y="%d">s%d</text><rect x="%g" y="%d" width="%g" height="%d" fill="#f1f5f7"/>`, at+17, site, left, at, width, row-4)
		draw(`<path stroke="#0a9488" stroke-width="12" d="`)
		for i, workers := range running {
			if workers[site] > 0 {
				fmt.Fprintf(&svg, "M%.1f %dh%.1f", x(time.Duration(i)*plotStep), at+19, x(plotStep)-left+0.3)
			}
		}
		draw(`"/>`)
		for from := time.Duration(0); from < journeyEnds; from += stay {
			calls := 0
			for _, s := range free {
				if s.site == site && s.due >= from && s.due < from+stay {
					calls++
				}
			}
			if calls > 0 {
				draw(`<path stroke="#f0a020" stroke-width="%d" d="M%.1f %dH%.1f"/>`, min(3+calls/200, 10), x(from), at+6, x(from+stay))
			}
		}
	}
	draw(`<text x="%g" y="%g">p99 of each two seconds:<tspan dx="16" fill="#0a9488">■ placing itself</tspan><tspan dx="16" fill="#777">■ pinned to s0</tspan></text>`, left, chartTop-14)
	for ms := 0.0; ms <= mostMs; ms += 50 {
		draw(`<path stroke="#dde" d="M%g %gh%g"/><text x="%g" y="%g" text-anchor="end">%g ms</text>`, left, y(ms), width, left-6, y(ms)+4, ms)
	}
	for at := time.Duration(0); at < plotEnds; at += stay {
		draw(`<text x="%.1f" y="434" text-anchor="middle">%g s</text>`, x(at), at.Seconds())
	}
	for i, shots := range [][]shot{pinned, free} {
		draw(`<polyline fill="none" stroke="%s" stroke-width="2" points="`, []string{"#888", "#0a9488"}[i])
		for from := time.Duration(0); from < journeyEnds; from += 2 * time.Second {
			fmt.Fprintf(&svg, "%.1f,%.1f ", x(from+time.Second), y(percentile(shots, 99, func(s shot) bool { return s.due >= from && s.due < from+2*time.Second })))
		}
		draw(`"/>`)
	}
	draw(`</svg>`)
	return svg.Bytes()
}
