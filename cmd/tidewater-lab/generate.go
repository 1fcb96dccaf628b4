package main

import (
	"cmp"
	"fmt"
	"os/signal"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/lab/bench/generate"
)

func newGenerateCommand() *cobra.Command {
	var o generate.Options
	var out string
	cmd := &cobra.Command{
		Use:   "generate " + strings.Join(slices.Concat(generate.Scenarios(), generate.WarmScenarios(), generate.LiveScenarios()), "|") + " --out DIR",
		Short: "Invent a workload from a seed",
		Long: "Generate invents a workload from a seed. " + strings.Join(generate.WarmScenarios(), ", ") + " are warm:\n" +
			"scale models of two days on 64 boxes. For them --duration is both days (default 10m), and --rate the peak.\n" +
			strings.Join(generate.LiveScenarios(), ", ") + " are live: streams, feeds and maps\n" +
			"on 40 boxes, for 1m of warmup and 3m that are scored. For them --rate is the mean (default 40 for each box),\n" +
			"--objects is 250 for each box, and --publishes counts only the feeds (default: one for 4 boxes, but from 6 to 50).",
		Example: "  tidewater-lab generate rush --boxes 40 --seed 7 --out rush",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			signal.Reset() // it starts nothing that must be stopped, and heeds no context
			o.Scenario = args[0]
			w, summary, err := generate.Generate(o)
			if err != nil {
				return err
			}
			if err := cmp.Or(w.Write(out), o.WriteRecipe(out)); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), summary)
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "", "the folder to write")
	flags.Uint64Var(&o.Seed, "seed", 1, "the same seed and flags give the same workload")
	flags.StringVar(&o.Shape, "shape", "", "city (the default), venues (a few large sites) or metro (sites of one or two boxes)")
	flags.IntVar(&o.Boxes, "boxes", 0, "how many boxes (default 120; 4,000 for target)")
	flags.Float64Var(&o.Publishes, "publishes", 0, "publishes a second (default: one for 1,000 reads, but from 1 to 50)")
	flags.Float64Var(&o.Rate, "rate", 0, "reads a second (default 33 for each box; 400,000 for target)")
	flags.IntVar(&o.Objects, "objects", 0, "objects at the start (default 167 for each box; 200,000 for target)")
	flags.DurationVar(&o.Warmup, "warmup", 0, "time that is not scored (default 45s)")
	flags.DurationVar(&o.Duration, "duration", 0, "time that is scored (default 75s)")
	flags.Float64Var(&o.Zipf, "zipf", 0, "one Zipf exponent for all content (default: from 0.61 for clips to 1.36 for bundles)")
	flags.Float64Var(&o.OneHit, "one-hit", 0, "the share of objects that are read exactly once, or -1 for none (default 0.6)")
	flags.Float64Var(&o.DiskFactor, "disk-factor", 0, "a box's disk, as a multiple of its share of the floor (default 3)")
	flags.Int64Var(&o.Shrink, "shrink", 1, "divide every object and disk by this; for target, the links too")
	flags.DurationVar(&o.Calm, "calm", 0, "for target: scored time with no faults, after --duration")
	flags.DurationVar(&o.Starve, "starve", 0, "for target: scored time after --calm, with a tenth of the boxes at 5% of their CPU and the busiest publisher dead")
	flags.DurationVar(&o.Cut, "cut", 0, "for target: how long the cut lasts; what follows is put off (default: 22% of --duration)")
	// Made the 4,000 boxes' objects fit in 142 GB; the saving itself was not measured. Off, since repair then has less to move. Turn
	// it on only if the disks are too small, and say so: journal/four-thousand.md.
	flags.BoolVar(&o.Trim, "trim", false, "for target: end each preloaded object at the last byte that any read reaches, to spare small disks")
	// Spares cold caches the full rate at once; the gain was not measured apart. Off, since that is an easier day. Turn it on if the
	// lab's machines saturate in the warmup, and say so: journal/scale.md.
	flags.DurationVar(&o.Ramp, "ramp", 0, "for target: how much of the warmup the reads take to rise to --rate (default: none)")
	flags.IntVar(&o.Publishers, "publishers", 0, "for target: how many boxes take all the publishes and the preload, and so are trusted (default: one in eight)")
	// Keeps the readers of 52 dead boxes in a row from all turning to one; the gain was not measured. Off, since that is an easier
	// day. Turn it on to stand for clients that shuffle a site's boxes, and say so: journal/scale.md.
	flags.BoolVar(&o.SpreadFailures, "spread-failures", false, "for target: a failing machine's boxes come from all round a large site, which is easier")
	flags.IntVar(&o.Sample, "sample", 1, "for target: write one read in this many, and let each machine of a plan make all of its own")
	flags.IntVar(&o.Machines, "machines", 0, "for target: how many hosts \"plan\" will be given, of which 5% fail (default: one for 20 boxes)")
	// Shows whether a rule was fitted to one town. Off, so that seeds differ only by chance. Turn it on before you trust a change to
	// placement. The gain was not measured: journal/workloads.md.
	flags.BoolVar(&o.Vary, "vary", false, "let the seed choose the shape, exponent, one-hit share and disks, unless they are given")
	// Lets patchwork run with no network namespaces. Off, since the bad links are half of that day's point. Turn it on to study only
	// its uneven disks, as journal/even-floor.md does. The gain was not measured.
	flags.BoolVar(&o.CleanLinks, "clean-links", false, "for patchwork: leave out loss, jitter and rival downloads, so that stream links can play it")
	cmd.MarkFlagRequired("out")
	return cmd
}
