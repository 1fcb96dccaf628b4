package main

import (
	"cmp"
	"fmt"
	"os"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/lab/bench/generate"
	"harborline.example/tidewater/lab/bench/report"
	"harborline.example/tidewater/lab/bench/run"
	"harborline.example/tidewater/lab/bench/span"
	"harborline.example/tidewater/lab/bench/workload"
)

func newPlanCommand() *cobra.Command {
	var hostsFile, out string
	var firstPort int
	command := &cobra.Command{
		Use:   "plan WORKLOAD_DIR --hosts FILE --out DIR",
		Short: "Divide a workload's boxes among several machines",
		Long: "Plan writes inventory.csv and the network's credentials in DIR. Copy DIR and the workload to every machine,\n" +
			"and on each give `run` the same --plan and --start-at, and its own --host. Then gather their folders for `merge`.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			w, err := workload.Load(args[0])
			if err != nil {
				return err
			}
			hosts, err := os.ReadFile(hostsFile)
			recipe, errRecipe := generate.ReadRecipe(args[0])
			if err = cmp.Or(err, errRecipe); err != nil {
				return err
			}
			busiest, err := span.WritePlan(out, w, recipe.Sample, strings.Fields(string(hosts)), firstPort)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The plan is in %s. At its peak, the busiest host should have %.2f times the mean load.\n", out, busiest)
			return nil
		},
	}
	command.Flags().StringVar(&hostsFile, "hosts", "", "a file with each machine's name or address on a line")
	command.Flags().StringVar(&out, "out", "", "the folder for the plan")
	command.Flags().IntVar(&firstPort, "first-port", 5000, "the boxes take up to 5,000 ports from here up")
	command.MarkFlagRequired("hosts")
	command.MarkFlagRequired("out")
	return command
}

func newMergeCommand() *cobra.Command {
	var out string
	command := &cobra.Command{
		Use:   "merge WORKLOAD_DIR MACHINE_DIR... --out DIR",
		Short: "Merge what the machines of one run recorded, and check it",
		Long:  "Merge writes the whole run's history and report in DIR, and exits as `run` does. Given one folder, it checks that run again.",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			w, err := workload.Load(args[0])
			if err != nil {
				return err
			}
			records, err := span.Merge(w, args[1:])
			if err = cmp.Or(err, os.MkdirAll(out, 0o755)); err != nil {
				return err
			}
			debug.SetGCPercent(gcPercent)
			judged, err := run.Judge(w, out, records...)
			if err == nil && !judged.Large() {
				err = span.WriteHistory(out, records)
			}
			if err != nil {
				return err
			} else if err := report.WriteWaits(judged, out); err != nil {
				return err
			}
			return conclude(judged, command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&out, "out", "", "the folder for the history and the report")
	command.MarkFlagRequired("out")
	return command
}
