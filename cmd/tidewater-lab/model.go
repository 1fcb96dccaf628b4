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
			if o.Planner {
				fmt.Fprintf(cmd.OutOrStdout(), "the placement that emerged costs %.2f times a central greedy planner's\n", figures.AgainstPlanner)
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.BoolVar(&o.RandomFloor, "random-floor", false, "choose floors without regard to where readers are")
	flags.BoolVar(&o.NoScent, "no-scent", false, "send misses to the floor, not to the nearest copy")
	flags.BoolVar(&o.NoAhead, "no-ahead", false, "fetch nothing before it is read")
	flags.BoolVar(&o.NoSuccession, "no-succession", false, "let a new version inherit no demand")
	flags.BoolVar(&o.NoSiblings, "no-siblings", false, "fetch nothing that nobody has read yet")
	flags.BoolVar(&o.Planner, "planner", false, "compare the final placement with a central planner's that knows the demand")
	return cmd
}
