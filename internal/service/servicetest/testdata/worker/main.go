// Worker is `tidewater service-worker` by itself.
package main

import (
	"log"
	"os"

	"harborline.example/tidewater/internal/service/engine"
)

func main() {
	if err := engine.Serve(os.Stdin, os.Stdout); err != nil {
		log.Fatal(err)
	}
}
