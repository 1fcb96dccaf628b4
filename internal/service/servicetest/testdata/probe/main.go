// Probe is a service that does what its path says, to the object or the number in its query.
package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	calls int
	kept  [][]byte
)

func main() {
	query := os.Getenv("QUERY_STRING")
	number, _ := strconv.Atoi(query)
	if os.Getenv("PATH_INFO") == "/raw" {
		io.Copy(os.Stdout, os.Stdin)
		return
	}
	fmt.Print("Content-Type: text/plain\n\n")
	switch os.Getenv("PATH_INFO") {
	case "/echo":
		io.Copy(os.Stdout, os.Stdin)
	case "/env":
		fmt.Print(strings.Join(os.Environ(), "\n"))
	case "/bytes":
		out, line := make([]byte, 0, number), []byte("000000000\n")
		for range number / 10 { // counted by hand, since fmt would take a good part of a call's time on a busy machine
			out = append(out, line...)
			digit := 8
			for ; line[digit] == '9'; digit-- {
				line[digit] = '0'
			}
			line[digit]++
		}
		for piece := range slices.Chunk(out, 1000) { // many writes, where /lump has one
			os.Stdout.Write(piece)
		}
	case "/lump":
		os.Stdout.Write(make([]byte, number))
	case "/state": // no data segment resets this: only clean memory does
		calls++
		fmt.Print("call ", calls)
	case "/cat":
		if text, err := os.ReadFile(query); err != nil {
			fmt.Print("error: ", err)
		} else {
			os.Stdout.Write(text)
		}
	case "/long":
		_, err := os.Stat("/objects/" + strings.Repeat("x", number))
		fmt.Print(errors.Unwrap(err))
	case "/ls":
		entries, err := os.ReadDir(query)
		fmt.Print(entries, err)
	case "/same":
		one, other, _ := strings.Cut(query, ",")
		first, _ := os.Stat(one)
		second, _ := os.Stat(other)
		fmt.Print(os.SameFile(first, second))
	case "/write":
		fmt.Print(os.WriteFile(query, nil, 0o644) != nil, os.Remove(query) != nil, os.Mkdir(query+"d", 0o755) != nil, os.Symlink("/", query+"l") != nil)
	case "/sleep":
		time.Sleep(time.Duration(number) * time.Millisecond)
	case "/panic":
		panic("the signal box is on fire")
	case "/loop":
		fmt.Fprint(os.Stderr, "going round")
		for {
		}
	case "/hog":
		for {
			kept = append(kept, []byte(strings.Repeat("x", 1<<20)))
		}
	case "/flood":
		for block := make([]byte, 4096); ; {
			os.Stdout.Write(block)
		}
	case "/shout":
		for block := make([]byte, 4096); ; {
			os.Stderr.Write(block)
		}
	}
}
