//go:build measure

package train_test

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"time"
)

const (
	// speedUp is how many times faster than life the picture plays.
	speedUp = 4
	// rest is how long the last frame stays before the picture starts again, in the journey's own time.
	rest = 8 * time.Second

	// The rest are in pixels. Each station has a column, which is also its stretch of the plot's time axis.
	width       = 820
	height      = 340
	left        = 60
	columnWidth = 106
	trackY      = 96
	boxesY      = 116
	boxSide     = 22
	boxPitch    = 27
	legendY     = 170
	plotTop     = 218
	plotHeight  = 110

	// The plot's axis is logarithmic, between these waits.
	leastWaitMs = 0.4
	mostWaitMs  = 150

	floorColour  = "#0b4f8a"
	demandColour = "#f0a020"
	emptyColour  = "#e4e8ec"
	trainColour  = "#00876c"
)

// A canvas is an SVG document, moved by SMIL since an image may run no script.
type canvas struct{ bytes.Buffer }

func draw(r recording) []byte {
	var c canvas
	c.printf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" role="img" font-family="sans-serif" font-size="13" fill="#444">`, width, height)
	c.printf(`<title>Copies of a map follow a train along a line of stations</title>`)
	c.printf(`<rect width="100%%" height="100%%" rx="8" fill="#fff"/>`)
	c.printf(`<text x="%d" y="28" font-size="16" fill="#111">Riders on a train keep reading one map. Nobody tells the boxes where to keep it.</text>`, left)
	c.line()
	c.train()
	for i, changes := range r.held {
		c.box(i, changes)
	}
	c.legend()
	c.waits(r.reads)
	c.printf(`</svg>`)
	return c.Bytes()
}

func (c *canvas) printf(format string, args ...any) { fmt.Fprintf(c, format+"\n", args...) }

func stationX(station int) int { return left + station*columnWidth + columnWidth/2 }

func (c *canvas) line() {
	c.printf(`<path d="M%d %dH%d" stroke="#9aa5ae" stroke-width="4"/>`, stationX(0), trackY, stationX(stations-1))
	for station := range stations {
		c.printf(`<circle cx="%d" cy="%d" r="7" fill="#fff" stroke="#66737e" stroke-width="3"/>`, stationX(station), trackY)
	}
}

// train draws the train at the station where the reads are being made. It slides there in the moments before.
func (c *canvas) train() {
	const slide = 2 * time.Second
	var moves timeline
	for station := range stations {
		arrival := time.Duration(station) * dwell
		moves.add(arrival, fmt.Sprint(stationX(station)))
		moves.add(arrival+dwell-slide, fmt.Sprint(stationX(station)))
	}
	moves.add(journey+rest, fmt.Sprint(stationX(stations-1)))
	c.printf(`<g transform="translate(%d)"><animateTransform attributeName="transform" type="translate" %s/>`, stationX(0), moves)
	c.printf(`<g transform="translate(0 %d)"><path d="M-38-40h58q14 0 20 24h-78z" fill="%s"/>`, trackY, trainColour)
	c.printf(`<path d="M-31-30h52" stroke="#fff" stroke-width="9" stroke-dasharray="10 4"/>`)
	c.printf(`<path d="M-24-14h0M22-14h0" stroke="#333" stroke-width="9" stroke-linecap="round"/></g></g>`)
}

func (c *canvas) box(index int, changes []change) {
	colours := map[string]string{"floor": floorColour, "demand": demandColour, "": emptyColour}
	var fills timeline
	for _, change := range changes {
		fills.add(change.at, colours[change.kind])
	}
	firstX := stationX(index/boxesEach) - ((boxesEach-1)*boxPitch+boxSide)/2
	c.square(firstX+index%boxesEach*boxPitch, boxesY, boxSide, colours[changes[0].kind])
	if len(changes) > 1 {
		c.printf(`<animate attributeName="fill" calcMode="discrete" %s/>`, fills)
	}
	c.printf(`</rect>`)
}

// square opens a rect, which the caller closes.
func (c *canvas) square(x, y, side int, colour string) {
	c.printf(`<rect x="%d" y="%d" width="%d" height="%[3]d" rx="3" fill="%s">`, x, y, side, colour)
}

func (c *canvas) legend() {
	const side = 13
	for _, entry := range []struct {
		x            int
		colour, text string
	}{
		{x: left, colour: emptyColour, text: "a box with no copy"},
		{x: left + 180, colour: floorColour, text: "a durable copy: never fewer than three"},
		{x: left + 490, colour: demandColour, text: "a copy kept while it is read"},
	} {
		c.square(entry.x, legendY-side+2, side, entry.colour)
		c.printf(`</rect><text x="%d" y="%d">%s</text>`, entry.x+side+6, legendY, entry.text)
	}
}

// waits plots a dot for each read, under the station at which it was made. A white sheet slides off them as time passes.
func (c *canvas) waits(reads []read) {
	const plotWidth = stations * columnWidth
	c.printf(`<text x="%d" y="%d">Each read's wait. Recorded from %d real processes, and played at %d times the speed.</text>`,
		left, plotTop-14, stations*boxesEach, speedUp)
	var dots strings.Builder
	for _, r := range reads {
		fmt.Fprintf(&dots, "M%.0f %.0fh0", left+plotWidth*r.at.Seconds()/journey.Seconds(), waitY(r.wait.Seconds()*1000))
	}
	c.printf(`<path d="%s" stroke="%s" stroke-width="4" stroke-linecap="round"/>`, &dots, trainColour)

	var edges timeline
	edges.add(0, fmt.Sprint(left-2))
	edges.add(journey, fmt.Sprint(left+plotWidth+2))
	edges.add(journey+rest, fmt.Sprint(left+plotWidth+2))
	c.printf(`<rect x="%d" y="%d" width="%[1]d" height="%[3]d" fill="#fff"><animate attributeName="x" %s/></rect>`, width, plotTop-4, plotHeight+8, edges)
	for _, ms := range []float64{1, 10, 100} {
		c.printf(`<path d="M%d %.0fh%d" stroke="#000" opacity=".12"/>`, left, waitY(ms), plotWidth)
		c.printf(`<text x="%d" y="%.0f" font-size="11" text-anchor="end">%g ms</text>`, left-8, waitY(ms)+4, ms)
	}
}

func waitY(ms float64) float64 {
	ms = min(max(ms, leastWaitMs), mostWaitMs)
	return plotTop + plotHeight*math.Log(mostWaitMs/ms)/math.Log(mostWaitMs/leastWaitMs)
}

// A timeline is the values that an attribute takes, and when. It prints as the attributes of an animation that loops.
type timeline struct{ shares, values []string }

func (l *timeline) add(at time.Duration, value string) {
	l.shares = append(l.shares, fmt.Sprintf("%.3g", at.Seconds()/(journey+rest).Seconds()))
	l.values = append(l.values, value)
}

func (l timeline) String() string {
	return fmt.Sprintf(`dur="%gs" repeatCount="indefinite" keyTimes="%s" values="%s"`,
		(journey+rest).Seconds()/speedUp, strings.Join(l.shares, ";"), strings.Join(l.values, ";"))
}
