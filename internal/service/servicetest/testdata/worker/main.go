// Worker is `tidewater service-worker` by itself.
package main

import (
	"log"

	"harborline.example/tidewater/internal/service/engine"
)

func main() {
	if err := engine.ServeStandardStreams(); err != nil {
		log.Fatal(err)
	}
}
