// Package chart draws line charts as SVG, for a page that needs no script and no network.
// Colours come from the page's style sheet: see the classes in SVG.
package chart

import (
	"fmt"
	"html"
	"math"
	"strings"
)

// The drawing's size and margins, in its own units. The page scales it.
const (
	width  = 560.0
	height = 290.0
	left   = 52.0
	right  = 20.0
	top    = 24.0
	bottom = 40.0
	// labelWidth is about the room that one character of a label takes.
	labelWidth      = 5.6
	legendRowHeight = 14
)

// A Chart is lines over two axes.
type Chart struct {
	X, Y  Axis
	Lines []Line
	// Bands shade stretches of X, Rules divide it, and Marks point at moments on it.
	Bands        []Band
	Rules, Marks []Mark
	// Legend names the lines' colours, inside the drawing.
	Legend []Key
}

// A Key says whose lines have a colour.
type Key struct {
	Name   string
	Colour int
}

// A Line is one series. A Y that is NaN leaves a gap, and one that is infinite is drawn at the top.
type Line struct {
	Name   string
	Colour int
	Dashed bool
	Points []Point
}

// A Point is in the axes' units.
type Point struct{ X, Y float64 }

// A Band is a stretch of the X axis.
type Band struct {
	From, To float64
	Name     string
}

// A Mark is a moment on the X axis.
type Mark struct {
	At   float64
	Name string
}

// SVG draws the chart.
func (c Chart) SVG() string {
	var xs, ys []float64
	for _, line := range c.Lines {
		for _, p := range line.Points {
			xs = append(xs, p.X)
			ys = append(ys, p.Y)
		}
	}
	x := c.X.fit(xs, left, width-right, false)
	y := c.Y.fit(ys, height-bottom, top, true)
	var svg strings.Builder
	draw := func(format string, args ...any) {
		for i, arg := range args {
			if text, ok := arg.(string); ok {
				args[i] = html.EscapeString(text)
			}
		}
		fmt.Fprintf(&svg, format+"\n", args...)
	}
	draw(`<svg viewBox="0 0 %.0f %.0f" role="img" aria-label="%s against %s">`, width, height, c.Y.Label, c.X.Label)
	for _, b := range c.Bands {
		draw(`<rect class="band" x="%.1f" y="%.1f" width="%.1f" height="%.1f"><title>%s</title></rect>`,
			x.place(b.From), top, x.place(b.To)-x.place(b.From), height-bottom-top, b.Name)
	}
	for _, t := range y.ticks {
		draw(`<path class="grid" d="M%.1f %.1fH%.1f"/><text x="%.1f" y="%.1f" text-anchor="end">%s</text>`,
			left, y.place(t.At), width-right, left-6, y.place(t.At)+4, t.Name)
	}
	for _, t := range x.ticks {
		draw(`<text x="%.1f" y="%.1f" text-anchor="middle">%s</text>`, x.place(t.At), height-bottom+18, t.Name)
	}
	draw(`<text x="%.1f" y="%.1f" text-anchor="middle">%s</text>`, (left+width-right)/2, height-4, c.X.Label)
	draw(`<text transform="rotate(-90)" x="%.1f" y="11" text-anchor="middle">%s</text>`, -(top+height-bottom)/2, c.Y.Label)
	for i, r := range c.Rules {
		room := width - x.place(r.At)
		if i+1 < len(c.Rules) {
			room = x.place(c.Rules[i+1].At) - x.place(r.At)
		}
		name := []rune(r.Name)
		draw(`<path class="rule" d="M%.1f 8V%.1f"/><text x="%.1f" y="17">%s<title>%s</title></text>`,
			x.place(r.At), height-bottom, x.place(r.At)+3, string(name[:min(len(name), max(0, int((room-3)/labelWidth)))]), r.Name)
	}
	for _, line := range c.Lines {
		class := fmt.Sprintf("line c%d", line.Colour)
		if line.Dashed {
			class += " dashed"
		}
		draw(`<path class="%s" d="%s"><title>%s</title></path>`, class, trace(line.Points, x, y), line.Name)
	}
	for _, m := range c.Marks {
		draw(`<path class="mark" d="M%.1f %.1fl-4 7h8z"><title>%s</title></path>`, x.place(m.At), height-bottom, m.Name)
	}
	for i, key := range c.Legend {
		row := top + float64(i+1)*legendRowHeight
		draw(`<path class="line c%d" d="M%.1f %.1fh16"/><text x="%.1f" y="%.1f">%s</text>`, key.Colour, left+10, row-4, left+30, row, key.Name)
	}
	svg.WriteString("</svg>")
	return svg.String()
}

func trace(points []Point, x, y scale) string {
	var path strings.Builder
	joined := false
	for _, p := range points {
		switch {
		case math.IsNaN(p.Y):
			joined = false
		case joined:
			fmt.Fprintf(&path, "L%.1f %.1f", x.place(p.X), y.place(p.Y))
		default:
			// The stroke of no length shows a lone point as a dot.
			fmt.Fprintf(&path, "M%.1f %.1fh0", x.place(p.X), y.place(p.Y))
			joined = true
		}
	}
	return path.String()
}
