package demo

import (
	"bytes"
	"embed"
	"fmt"
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/examples/greeter"
)

const (
	// Host is the demo's own host name. Browsers take any that ends in .localhost for this machine.
	Host = "harborline.localhost"
	// FrontPage links to the rest of the demo.
	FrontPage = "harborline/index.html"
	// TrainObject is read only by the train's riders, so its copies follow the train.
	TrainObject = "harborline/clips/on-board.bin"

	bucket     = "harborline"
	lineMap    = "harborline/maps/line.svg"
	appBundle  = "harborline/app/bundle.bin"
	departures = "harborline/departures.json"
	// greeting is a service. The riders call it, so it too follows the train.
	greeting = "harborline/greeter.wasm"
	// visitorsClip is read only from the page.
	visitorsClip = "harborline/clips/yours.bin"
	// archive is never read, so it stays on the floor alone.
	archive = "harborline/clips/last-season.bin"
)

func menu(site string) string { return "harborline/menus/" + site + ".txt" }

type item struct {
	name, contentType string
	body              []byte
}

func catalogue(sites []string) []item {
	const binary = "application/octet-stream"
	items := []item{
		page("index.html"), page("app.js"), page("style.css"),
		{name: visitorsClip, contentType: binary, body: noise(4, 60_000)},
		{name: lineMap, contentType: "image/svg+xml", body: drawLine(sites)},
		{name: appBundle, contentType: binary, body: noise(1, 400_000)},
		{name: TrainObject, contentType: binary, body: noise(2, 1_000_000)},
		{name: archive, contentType: binary, body: noise(3, 2_000_000)},
		{name: greeting, contentType: "application/wasm", body: []byte(greeter.Module)},
		board(sites[0], time.Now()),
	}
	dishes := []string{"Fish and chips", "Clam chowder", "Crab roll", "Mussels", "Kelp salad"}
	for i, site := range sites {
		text := fmt.Sprintf("The kiosk at %s\n\n%-16s 9.50\n%-16s 2.80\n", site, dishes[i%len(dishes)], "Coffee")
		items = append(items, item{name: menu(site), contentType: "text/plain; charset=utf-8", body: []byte(text)})
	}
	return items
}

func board(trainAt string, now time.Time) item {
	return item{
		name:        departures,
		contentType: "application/json",
		body:        fmt.Appendf(nil, "{\"train_at\": %q, \"since\": %q}\n", trainAt, now.Format(time.RFC3339)),
	}
}

// pages make up the site, which a browser can open at Host or as FrontPage.
//
//go:embed site
var pages embed.FS

func page(file string) item {
	body, _ := pages.ReadFile("site/" + file) // it is embedded
	return item{name: bucket + "/" + file, body: body}
}

func drawLine(sites []string) []byte {
	const gap = 100
	var svg bytes.Buffer
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d 70" font-family="sans-serif" text-anchor="middle">`, gap*len(sites))
	fmt.Fprintf(&svg, `<path d="M%d 25h%d" stroke="teal" stroke-width="6"/>`, gap/2, gap*(len(sites)-1))
	for i, site := range sites {
		fmt.Fprintf(&svg, `<circle cx="%[1]d" cy="25" r="9" fill="white" stroke="teal" stroke-width="4"/><text x="%[1]d" y="58">%[2]s</text>`, gap*i+gap/2, site)
	}
	svg.WriteString("</svg>\n")
	return svg.Bytes()
}

// noise stands in for video and compiled code.
func noise(seed byte, size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}
