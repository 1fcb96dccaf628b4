package main

import (
	"fmt"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/lab/bench/bounds"
	"harborline.example/tidewater/lab/bench/workload"
)

func newBoundsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "bounds WORKLOAD_DIR",
		Short: "Work out how fast a workload's reads could be, without running it",
		Long: "Bounds gives the figures after the warmup for the links alone (disks without limit, and nothing fetched ahead),\n" +
			"and for a planner that knows each phase's reads and has the workload's disks, as it grows more sparing of bytes.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := workload.Load(args[0])
			if err != nil {
				return err
			}
			demand, err := bounds.NewDemand(w)
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', tabwriter.AlignRight)
			fmt.Fprintln(table, "\tp99 ms\tleft their site %\tintersite MB\t")
			row := func(name string, b bounds.Bound) {
				fmt.Fprintf(table, "%s\t%.1f\t%.2f\t%.0f\t\n", name, b.P99Ms, 100*b.LeftSite, float64(b.IntersiteBytes)/1e6)
			}
			row("links alone", demand.LinksAlone())
			for i, plan := range demand.Plans() {
				row(fmt.Sprint("plan ", i+1), plan)
			}
			return table.Flush()
		},
	}
}
