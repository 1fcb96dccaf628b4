//go:build linux

// Promises holds Tidewater to its promises from outside, and shares no code with it. See README.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	exitHeld      = 0
	exitBroken    = 1
	exitNoVerdict = 2
)

type options struct {
	binary, skewedBinary, out    string
	former                       string // the build to upgrade from, or empty
	seed                         uint64
	siteCount, boxCount, trusted int
	trustedSites                 int
	duration, idleAfter          time.Duration
	rate, partRate               float64
	https, nat, large            bool
	episodes                     []episode
	module                       []byte // of the service, or nil
}

func (o options) usesHTTP3() bool { return o.https && o.former == "" }

func main() {
	o := options{binary: os.Getenv("TIDEWATER_BIN"), skewedBinary: os.Getenv("TIDEWATER_SKEW_BIN")}
	var known []string
	for _, e := range episodes {
		known = append(known, e.name)
	}
	flag.Uint64Var(&o.seed, "seed", 1, "chooses the faults and the load, but can't fix their timing")
	size := flag.String("size", "6x3", "sites x boxes in each")
	flag.DurationVar(&o.duration, "duration", 8*time.Minute, "no episode of faults begins after this long")
	flag.IntVar(&o.trusted, "trusted", 1, "trusted boxes in each site; the rest are ordinary")
	flag.IntVar(&o.trustedSites, "trusted-sites", 0, "drain the trusted boxes of all but this many sites first, as in a real network (default: keep them)")
	flag.DurationVar(&o.idleAfter, "idle-after", 4*time.Second, "the boxes' --idle-after")
	flag.Float64Var(&o.rate, "rate", 600, "reads a second, roughly; a crowd doubles it")
	flag.Float64Var(&o.partRate, "part-rate", 12, "parts of live streams published a second, beside the other writes")
	flag.BoolVar(&o.https, "https", false, "after the opening, have clients use TLS, most of them HTTP/2, and some HTTP/3")
	flag.BoolVar(&o.large, "large", false, "add versions of over 256 MiB, and releases of 21,000 files")
	flag.StringVar(&o.former, "from", "", "start on this build, upgrade from it and go back under load, and in the end restore its backup")
	flag.BoolVar(&o.nat, "nat", false, "have half of the sites take no connection from outside; their boxes are all ordinary")
	skipped := flag.String("skip", "", "episodes not to play, such as opening,"+sequelName)
	faults := flag.String("faults", strings.Join(known, ","), "the episodes to play")
	flag.StringVar(&o.out, "out", "", "the folder for the record, the violations and the boxes' logs (default promises-SEED-SIZE)")
	again := flag.String("judge", "", "run nothing, and judge the record in this folder")
	flag.Parse()

	o.out = strings.TrimSuffix(o.out, "/")
	if *again != "" {
		o.out = *again
	} else {
		if o.out == "" {
			o.out = fmt.Sprintf("promises-%d-%s", o.seed, *size)
		}
		for name := range strings.SplitSeq(*faults, ",") {
			if !slices.Contains(known, name) {
				abort(fmt.Errorf("no episode is called %q", name))
			}
			if !slices.Contains(strings.Split(*skipped, ","), name) {
				o.episodes = append(o.episodes, episodes[slices.Index(known, name)])
			}
		}
		if _, err := fmt.Sscanf(*size, "%dx%d", &o.siteCount, &o.boxCount); err != nil || o.siteCount < 3 || o.binary == "" {
			abort(errors.New("set TIDEWATER_BIN, and give a -size such as 6x3, with three sites or more"))
		}
		if o.nat && o.trustedSites != 0 {
			abort(errors.New("-nat chooses the trusted sites itself"))
		}
		if o.large && o.former != "" {
			abort(errors.New("-large needs a network whose upgrade is over"))
		}
		if err := record(o); err != nil {
			abort(err)
		}
	}
	record, err := load(filepath.Join(o.out, "record.jsonl.gz"))
	if err != nil {
		abort(err)
	}
	os.Exit(judgeRecord(record).report(filepath.Join(o.out, "violations.txt")))
}

func record(o options) error {
	if o.skewedBinary == "" {
		fmt.Println("NOT CHECKED: wrong clocks. Run lab/promises/check, which sets TIDEWATER_SKEW_BIN.")
	}
	o.module, _ = os.ReadFile(os.Getenv("TIDEWATER_SERVICE"))
	if o.module == nil {
		fmt.Println("NOT CHECKED: services. Run lab/promises/check, which sets TIDEWATER_SERVICE.")
	}
	if err := os.MkdirAll(filepath.Join(o.out, "logs"), 0o755); err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "promises-")
	if err != nil {
		return err
	}
	cleanUpWith(func() { os.RemoveAll(scratch) })
	defer cleanUp()
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	go func() { abort(fmt.Errorf("%v", <-signals)) }()
	rec, err := newRecorder(filepath.Join(o.out, "record.jsonl.gz"))
	if err != nil {
		return err
	}
	fmt.Printf("seed %d, %d sites of %d boxes, recording in %s\n", o.seed, o.siteCount, o.boxCount, o.out)
	t := &trial{options: o, scratch: scratch, rec: rec}
	return errors.Join(t.run(), rec.close())
}

var cleaning struct {
	sync.Mutex
	steps []func()
}

func cleanUpWith(step func()) {
	cleaning.Lock()
	defer cleaning.Unlock()
	cleaning.steps = append(cleaning.steps, step)
}

func cleanUp() {
	cleaning.Lock()
	defer cleaning.Unlock()
	for _, step := range slices.Backward(cleaning.steps) {
		step()
	}
	cleaning.steps = nil
}

// abort ends a run that can't go on.
func abort(err error) {
	fmt.Println("no verdict:", err)
	cleanUp()
	os.Exit(exitNoVerdict)
}
