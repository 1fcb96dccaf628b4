package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/lab/bench/figures"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/packets"
	"harborline.example/tidewater/lab/bench/peers"
	"harborline.example/tidewater/lab/bench/run"
	"harborline.example/tidewater/lab/bench/subject"
)

// gcPercent trades the lab's memory for fewer collections, each of which can make requests late.
const gcPercent = 400

func newRunCommand() *cobra.Command {
	var o run.Options
	var caches peers.Options
	var quiet bool
	var natShare float64
	var linkKind, tcp, riders, radio string
	command := &cobra.Command{
		Use:   "run WORKLOAD_DIR --system tidewater|nginx|varnish --out DIR",
		Short: "Play a workload on real processes, and check every answer",
		Long: "Run starts a process for each box on shaped links, plays the workload, and writes its history and report in DIR.\n" +
			"It exits 0 if no promise was broken, 1 if one was, and 2 if it could not run.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			o.Workload = args[0]
			o.Progress = command.ErrOrStderr()
			if quiet {
				o.Progress = io.Discard
			}
			if o.Plan != "" && o.System != "tidewater" {
				return errors.New("only tidewater can span machines")
			}
			o.Riders = history.Riders(riders)
			if o.Riders != history.H1 && o.Riders != history.H2 {
				return fmt.Errorf("--riders must be h1 or h2, not %q", riders)
			} else if o.Riders == history.H2 && o.Plan != "" {
				return errors.New("--riders h2 can't span machines, since a rider's cookies would have to follow it")
			}
			o.Radio, err = packets.ParseRadio(radio)
			if err != nil {
				return err
			} else if radio != "" && (o.Riders != history.H2 || linkKind != "packets") {
				return errors.New("--radio needs --riders h2 and --links packets")
			}
			o.Packets, err = chooseLinks(linkKind, tcp, command.Flags().Changed("tcp"), o.Plan != "")
			if err != nil {
				return err
			} else if err := packets.CheckNAT(natShare, o.Packets); err != nil {
				return err
			} else if natShare > 0 && o.System != "tidewater" {
				return errors.New("--nat is for tidewater alone")
			} else if o.Packets != "" && !packets.Isolated() {
				return runIsolated(command.Context())
			}
			switch o.System {
			case "tidewater":
				o.Start = subject.Tidewater(natShare)
				o.Binary, err = findTidewater(o.Binary)
				if err != nil {
					return err
				}
			case "nginx":
				o.Start = peers.Nginx(caches)
			case "varnish":
				o.Start = peers.Varnish(caches)
			default:
				return fmt.Errorf("--system must be tidewater, nginx or varnish, not %q", o.System)
			}
			debug.SetGCPercent(gcPercent)
			report, err := run.Run(command.Context(), o)
			if err != nil {
				return err
			} else if report == nil {
				fmt.Fprintf(command.OutOrStdout(), "This machine's record is in %s. Nothing is checked until `merge` has every machine's.\n", o.Out)
				return nil
			}
			if err := drawRun(o.Out); err != nil { // the run itself stands
				fmt.Fprintln(command.ErrOrStderr(), "tidewater-lab: no plots:", err)
			}
			return conclude(report, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&o.System, "system", "tidewater", "what to measure: tidewater, nginx or varnish")
	flags.StringVar(&o.Out, "out", "", "the folder for the history and the report")
	flags.StringVar(&o.Binary, "binary", "", "the tidewater program (default: the one beside this program, or on the PATH)")
	// Packet links show what TCP does under loss, which streams hide. Off, since they need network namespaces and more CPU. Turn them
	// on for any figure that is to be published. What they showed is in journal/packet-links.md.
	flags.StringVar(&linkKind, "links", "streams", "streams: a relay of TCP streams; packets: a network namespace for each box, and real TCP between them")
	// h2 shows what phones would see. Off, since it takes a file for each rider and more of the lab's CPU. Turn it on for any figure
	// that is to be published. What it showed is in journal/h2-riders.md.
	flags.StringVar(&riders, "riders", string(history.H1), "h1: clients share warm, plain connections; h2: each has its own, by TLS 1.3 and HTTP/2, and keeps cookies")
	// Shows what a rider really waits for. Off, since it adds far more to every system's waits than the network does, and the lab
	// must then carry every byte that is served. Turn it on to compare riders' sockets: journal/last-hop.md.
	flags.StringVar(&radio, "radio", "", "with --riders h2 and --links packets: each reader's link to its box, such as 60ms/1%")
	flags.StringVar(&tcp, "tcp", string(packets.Tuned), "with --links packets: stock (cubic, with slow start after idle) or tuned (BBR, without)")
	flags.Float64Var(&natShare, "nat", 0, "with --links packets: the share of the sites, from 0 to 1, to put behind NAT; one with a trusted box never is")
	flags.DurationVar(&o.IdleAfter, "idle-after", 0, "the boxes' --idle-after (default: their own, divided by the workload's compression.txt)")
	flags.Float64Var(&o.OriginMbit, "origin-mbit", peers.OriginMbit, "the speed of the caches' origin's own link; 0 makes it share its site's uplink")
	// Saves a lone download the wait between slices, which was not measured apart. Off, since nginx's p99 on a match day was 129.0 ms
	// with it, and 67.6 without. Turn it on to compare single downloads: journal/peers.md.
	flags.BoolVar(&caches.Unsliced, "unsliced", false, "let the caches fetch large objects whole")
	// Took nginx's p99 on a second day from 50.3 ms to 47.8. Off, since it cost 57% more bytes, and was slower on cold caches. Turn it
	// on for long, warm runs: journal/peers.md.
	flags.BoolVar(&caches.Regions, "regions", false, "put a regional tier between the caches and their origin")
	// Let nginx finish a match day's large reads in 1,532 ms, against 1,711. Off, since its p99 was then 85.6 ms, against 65.2. Turn
	// it on to stand for an operator who doesn't know the sites' speeds: journal/peers.md.
	flags.BoolVar(&caches.Unpaced, "unpaced", false, "let the caches' origin send as fast as TCP will, not at each site's own speed")
	// Saves nginx bytes: 3,844 MB on a weekday, against 4,238. Off, since its p99 was then 47.3 ms, against 44.0. Turn it on to
	// compare bytes: journal/trains-and-tiles.md.
	flags.BoolVar(&caches.NoPrefetch, "no-prefetch", false, "keep nginx from fetching the slice that follows a range")
	flags.Uint64Var(&o.Seed, "seed", 1, "chooses the files and bytes that are corrupted")
	flags.StringVar(&o.Scratch, "scratch", "", "where the boxes' disks go (default: under --out)")
	// Leaves the disks to be looked at. Off, since they are large. Turn it on to trace a violation. The gain was not measured:
	// journal/lab.md.
	flags.BoolVar(&o.Keep, "keep", false, "keep the boxes' disks afterwards")
	flags.BoolVar(&quiet, "quiet", false, "show no progress")
	flags.StringVar(&o.Plan, "plan", "", "the folder from \"plan\", to run as one machine of several")
	flags.StringVar(&o.Host, "host", "", "with --plan: this machine's name in the inventory")
	flags.StringVar(&o.Meet, "meet", "", "with --plan: HOST:PORT, on one of the machines, which keeps them all in step")
	// Shows whether a collapsed network comes back. Off, since many machines cost by the hour. Turn
	// it on for a workload whose faults stop every publish for 30 s: journal/a-lab-that-stays-up.md.
	flags.BoolVar(&o.PlayOn, "play-on", false, "with --plan: play to the end even if the network collapses")
	flags.DurationVar(&o.MeetWithin, "meet-within", 100*time.Second, "with --plan: how long after the last event to keep the boxes up for a machine that is still reading")
	// Keeps the lab punctual on a crowded machine. Off, since it needs root, and could starve whatever else runs there.
	// Turn it on for a large run: journal/the-stall-in-a-site.md.
	flags.BoolVar(&o.RealTime, "real-time", false, "give the player and the links real-time priority, on a machine of 8 cores or more that runs nothing else")
	flags.StringSliceVar(&o.ProfileBoxes, "profile-boxes", nil, "the boxes to profile; \"player\" is the lab itself, and \"trusted\" every such box")
	flags.DurationSliceVar(&o.ProfileAt, "profile-at", nil, "when to profile them for 10 s, besides in a long preload and at a collapse")
	flags.DurationVar(&o.Linger, "linger", 100*time.Second, "with --plan: how long after the last event the boxes stay up and audited")
	command.MarkFlagsRequiredTogether("plan", "host", "meet")
	command.MarkFlagRequired("out")
	return command
}

// chooseLinks gives the packet links' TCP, or nothing for the stream relay.
func chooseLinks(kind, tcp string, tcpChosen, spans bool) (packets.TCP, error) {
	switch {
	case kind == "packets" && spans:
		return "", errors.New("packet links can't span machines")
	case kind == "packets":
		return packets.ParseTCP(tcp)
	case kind != "streams":
		return "", fmt.Errorf("--links must be streams or packets, not %q", kind)
	case tcpChosen:
		return "", errors.New("--tcp needs --links packets")
	}
	return "", nil
}

// runIsolated does this whole command again, in namespaces of its own.
func runIsolated(ctx context.Context) error {
	status, err := packets.Isolate(ctx, os.Args[1:]...)
	if status != 0 {
		return alreadySaid(status)
	}
	return err
}

func conclude(report *figures.Report, out io.Writer) error {
	report.Summarise(out)
	if len(report.Violations) > 0 {
		return errPromiseBroken
	} else if report.Collapsed != "" {
		return errors.New("the network collapsed " + report.Collapsed)
	}
	return nil
}

func findTidewater(chosen string) (string, error) {
	candidates := []string{chosen}
	if self, err := os.Executable(); chosen == "" && err == nil {
		candidates = []string{filepath.Join(filepath.Dir(self), "tidewater"), "tidewater"}
	}
	for _, candidate := range candidates {
		if path, err := exec.LookPath(candidate); err == nil {
			return filepath.Abs(path)
		} else if chosen != "" {
			return "", err
		}
	}
	return "", errors.New("there is no tidewater beside this program or on the PATH: build it, or name it with --binary")
}
