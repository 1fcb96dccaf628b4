//go:build !linux

package main

import (
	"fmt"
	"os"
)

func main() {
	fmt.Println("no verdict: this check needs Linux")
	os.Exit(2)
}
