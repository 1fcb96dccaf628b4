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
		Short: "Rank placement rules on a workload in seconds, without processes or queues",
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
	flags.BoolVar(&o.NoNeighbours, "no-neighbours", false, "sites know nothing of each other's copies")
	flags.BoolVar(&o.NoNews, "no-news", false, "sites know nothing of each other's reads")
	flags.BoolVar(&o.NoNextRange, "no-next-range", false, "don't prefetch the start of the range after one that is read")
	flags.BoolVar(&o.NoTrains, "no-trains", false, "sites know nothing of the ranges that their neighbours read")
	flags.BoolVar(&o.NoSuccession, "no-succession", false, "let a new version inherit no demand")
	flags.BoolVar(&o.NoSiblings, "no-siblings", false, "take no hint from a new name's folder")
	flags.BoolVar(&o.NoFill, "no-fill", false, "prefetch only on a hint or a new version")
	flags.BoolVar(&o.NoSpares, "no-spares", false, "keep one copy of a piece in a site, however hot")
	flags.BoolVar(&o.NoPool, "no-pool", false, "each box sets its own price for prefetching")
	return cmd
}
