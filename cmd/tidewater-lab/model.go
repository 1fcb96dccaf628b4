package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/lab/bench/model"
	"harborline.example/tidewater/lab/bench/workload"
)

func newModelCommand() *cobra.Command {
	var o model.Options
	cmd := &cobra.Command{
		Use:   "model WORKLOAD_DIR",
		Short: "Rank placement rules on a workload in seconds, without processes",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := workload.Load(args[0])
			if err != nil {
				return err
			}
			figures, err := model.Run(w, o)
			if err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), figures)
			return nil
		},
	}
	flags := cmd.Flags()
	// It is off since up to 145 boxes are all connected. Turn it on for a part of a larger network: see journal/relayed-guesses.md.
	flags.BoolVar(&o.Relayed, "relayed", false, "price guesses as if far requests went through relays")
	// Each of these takes one part of placement out of the model, and gains only the knowledge of what that part is worth. They are
	// off since a box has every part. Turn one on before you change or remove its part. The figures are from journal/second-day.md,
	// with the switch and without, but for the trains', which are from journal/trains-and-tiles.md, and the steps', from journal/steps.md.
	//
	// The worst site's p99 on a weekday was 20.2 ms, against 9.1.
	flags.BoolVar(&o.NoNeighbours, "no-neighbours", false, "sites know nothing of each other's copies")
	// A cold network sent 11.43% of its reads out of their site, against 6.69%.
	flags.BoolVar(&o.NoNews, "no-news", false, "sites know nothing of each other's reads")
	// A weekday's p99 was 24.1 ms, against 4.0.
	flags.BoolVar(&o.NoNextRange, "no-next-range", false, "don't prefetch the start of the range after one that is read")
	// A commute sent 0.78% of its reads out of their site, against 0.66%, for 8% fewer bytes.
	flags.BoolVar(&o.NoTrains, "no-trains", false, "sites know nothing of the ranges that their neighbours read")
	// A transit app sent 8.9% of its reads out of their site, against 5.7%.
	flags.BoolVar(&o.NoSteps, "no-steps", false, "learn no steps between names")
	// Patchwork's p99 was 7.0 ms, against 4.0.
	flags.BoolVar(&o.NoSuccession, "no-succession", false, "let a new version inherit no demand")
	// Patchwork's p99 was 8.0 ms, against 4.0.
	flags.BoolVar(&o.NoSiblings, "no-siblings", false, "don't guess at a name as it is published")
	// A cold network's p99 was 28.5 ms, against 20.3.
	flags.BoolVar(&o.NoFill, "no-fill", false, "prefetch only on a hint or a new version")
	// Patchwork's p99 was 5.1 ms, against 4.0.
	flags.BoolVar(&o.NoSpares, "no-spares", false, "keep one copy of a piece in a site, however hot")
	// Patchwork's p99 was 8.0 ms, against 4.0.
	flags.BoolVar(&o.NoPool, "no-pool", false, "each box sets its own price for prefetching")
	// See journal/one-budget.md.
	flags.BoolVar(&o.NoOrders, "no-orders", false, "keep no standing orders")
	flags.BoolVar(&o.NoLessons, "no-lessons", false, "each box learns alone")
	return cmd
}
