// Command scale runs a network of up to 4,000 boxes in one process, in simulated time, and reports what a fault costs each of them.
//
//	go run ./lab/scale -boxes 500 -scenario cut
//	go run ./lab/scale -boxes 4000 -against 500 -scenario dead
//	go run ./lab/scale -boxes 1000 -against 250 -scenario starved
//	go run ./lab/scale small.json large.json   # compares two runs that were given -figures
//
// The mesh, the ledger, custody, placement and the read path are the production code. Disks, TLS and the frontends are
// stood in for: journal/simulating-at-size.md says how, and what that leaves out.
//
//	patches.go  the changes to Go's runtime and TLS with which the command builds itself again
//	machine     a box's simulated CPU, what things cost on it, and its counters
//	network     TCP between boxes: distance, link time, cuts and dead machines
//	world       boxes, readers, publishers, faults, the promises and the report
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"harborline.example/tidewater/lab/overlay"
	"harborline.example/tidewater/lab/scale/machine"
	"harborline.example/tidewater/lab/scale/world"
)

func main() {
	options := world.Flags(flag.CommandLine)
	flag.Parse()
	err := run(options)
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "scale:", err)
	os.Exit(1)
}

func run(options *world.Options) error {
	if machine.Simulated {
		return world.Run(*options)
	}
	if flag.NArg() == 2 {
		return compare(flag.Arg(0), flag.Arg(1))
	}
	scratch, err := os.MkdirTemp("", "tidewater-scale-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	binary := cmp.Or(options.Build, filepath.Join(scratch, "scale"))
	err = build(binary, scratch, options.ShortLog)
	if err != nil || options.Build != "" {
		return err
	}
	if options.Against == 0 {
		return simulate(binary, scratch, os.Args[1:])
	}
	small := filepath.Join(scratch, "small.json")
	large := filepath.Join(scratch, "large.json")
	return errors.Join(
		simulate(binary, scratch, append(os.Args[1:], "-figures", small, "-boxes", strconv.Itoa(options.Against))),
		simulate(binary, scratch, append(os.Args[1:], "-figures", large)),
		compare(small, large),
	)
}

// compare judges the saved figures of two runs, of which the first had fewer boxes.
func compare(smallPath, largePath string) error {
	small, err := world.Load(smallPath)
	if err != nil {
		return err
	}
	large, err := world.Load(largePath)
	if err != nil {
		return err
	}
	return world.CompareSizes(os.Stdout, small, large)
}

// build compiles this command again, with the patches.
func build(binary, scratch string, shortLog bool) error {
	changes, err := overlay.Write(scratch, allPatches(shortLog))
	if err != nil {
		return err
	}
	output, err := exec.Command("go", "build", "-tags=simulated", "-overlay", changes, "-o", binary, "harborline.example/tidewater/lab/scale").CombinedOutput()
	if err != nil {
		return fmt.Errorf("build the simulation: %v\n%s", err, output)
	}
	return nil
}

// simulate runs the patched command. It keeps its boxes' files in scratch, since it can't tidy up after a crash.
func simulate(binary, scratch string, args []string) error {
	cmd := exec.Command(binary, args...)
	cmd.Env = append(os.Environ(), "TMPDIR="+scratch)
	cmd.Stdout = os.Stdout
	cmd.Stderr = os.Stderr
	return cmd.Run()
}
