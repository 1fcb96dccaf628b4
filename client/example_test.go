package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"

	"harborline.example/tidewater/client"
)

// A read goes on to the next box when one is down.
func Example() {
	// These stand in for two boxes. With `tidewater dev`, use the URLs in .tidewater/cluster.json.
	down := httptest.NewServer(nil)
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Tidewater-Version", "42")
		io.WriteString(w, "soup of the day")
	}))
	defer up.Close()
	down.Close()

	c, err := client.New(client.Config{Boxes: []string{down.URL, up.URL}, NoDiscovery: true})
	if err != nil {
		log.Fatal(err)
	}
	menu, info, err := c.Get(context.Background(), "menus/north.txt", client.ReadOptions{})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("version %d: %s\n", info.Version, menu)
	// Output: version 42: soup of the day
}

// IfMatch makes a change safe against a rival publisher, and safe to repeat.
func ExampleClient_Put() {
	ctx := context.Background()
	c, err := client.New(client.Config{Boxes: []string{os.Getenv("TIDEWATER_URL")}, Token: os.Getenv("TIDEWATER_TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	menu, read, err := c.Get(ctx, "menus/north.txt", client.ReadOptions{})
	if err != nil {
		log.Fatal(err)
	}
	longer := strings.NewReader(string(menu) + ", and bread")
	saved, err := c.Put(ctx, "menus/north.txt", longer, longer.Size(), client.PutOptions{IfMatch: read.ETag})
	switch {
	case errors.Is(err, client.ErrConditionFailed):
		fmt.Println("someone else changed it first: read it again")
	case errors.Is(err, client.ErrUnsure):
		fmt.Println("it may have been saved: sending it again can't add the bread twice")
	case err != nil:
		log.Fatal(err)
	default:
		fmt.Println("saved as version", saved.Version)
	}
}

func ExampleClient_Watch() {
	c, err := client.New(client.Config{Boxes: []string{os.Getenv("TIDEWATER_URL")}})
	if err != nil {
		log.Fatal(err)
	}
	for info, err := range c.Watch(context.Background(), "transit/departures.json", client.WatchOptions{}) {
		if err != nil {
			log.Print(err) // the watch goes on, unless every box would say the same
			continue
		}
		fmt.Println("now at version", info.Version)
	}
}
