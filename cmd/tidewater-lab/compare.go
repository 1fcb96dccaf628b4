package main

import (
	"os"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/lab/bench/compare"
	"harborline.example/tidewater/lab/bench/workload"
)

func newCompareCommand() *cobra.Command {
	var plan compare.Plan
	var systems []string
	cmd := &cobra.Command{
		Use:   "compare WORKLOAD_DIR... --out DIR",
		Short: "Play workloads on several systems or builds in alternation, and report every run",
		Long: `Play workloads on several systems or builds in alternation, and report every run.

Runs that DIR already has are kept, so the same command resumes an interrupted
comparison, or adds a system or more runs to a finished one.`,
		Example: `  tidewater-lab compare rush match --out results
  tidewater-lab compare rush --system 'old=tidewater --binary ./old' --system tidewater --out results
  tidewater-lab compare rush --system tidewater --system 'shared=nginx --origin-mbit 0' --out results`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, workloads []string) (err error) {
			for _, s := range systems {
				contender, err := compare.ParseContender(s)
				if err != nil {
					return err
				}
				plan.Contenders = append(plan.Contenders, contender)
			}
			// Better to hear of a malformed workload now than in an hour.
			for _, dir := range workloads {
				if _, err := workload.Load(dir); err != nil {
					return err
				}
			}
			plan.Lab, err = os.Executable()
			if err != nil {
				return err
			}
			plan.Workloads = workloads
			plan.Progress = cmd.ErrOrStderr()
			dirs, err := plan.Play(cmd.Context())
			if err != nil {
				return err
			}
			return writeReport(cmd, dirs, plan.Out)
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&systems, "system", []string{"tidewater", "nginx", "varnish"}, "a contender, as '[LABEL=]SYSTEM [flags for run]'; repeat it for each")
	flags.IntVar(&plan.Runs, "runs", compare.LeastRuns, "runs of each system on each workload")
	flags.StringVar(&plan.Out, "out", "", "the folder for the runs, report.md and report.html")
	cmd.MarkFlagRequired("out")
	return cmd
}
