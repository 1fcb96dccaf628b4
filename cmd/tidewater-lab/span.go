package main

import (
	"cmp"
	"fmt"
	"os"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/lab/bench/figures"
	"harborline.example/tidewater/lab/bench/generate"
	"harborline.example/tidewater/lab/bench/report"
	"harborline.example/tidewater/lab/bench/run"
	"harborline.example/tidewater/lab/bench/span"
	"harborline.example/tidewater/lab/bench/workload"
)

func newPlanCommand() *cobra.Command {
	var hostsFile, out string
	var on span.Hosts
	command := &cobra.Command{
		Use:   "plan WORKLOAD_DIR --hosts FILE --out DIR",
		Short: "Divide a workload's boxes among several machines",
		Long: "Plan writes inventory.csv and the network's credentials in DIR. Copy DIR and the workload to every machine,\n" +
			"and on each give `run` the same --plan and --meet, and its own --host. Then gather their folders for `merge`.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			w, err := workload.Load(args[0])
			if err != nil {
				return err
			}
			hosts, err := os.ReadFile(hostsFile)
			recipe, errRecipe := generate.ReadRecipe(args[0])
			err = cmp.Or(err, errRecipe)
			if err != nil {
				return err
			}
			on.Names = strings.Fields(string(hosts))
			busiest, err := span.WritePlan(out, w, recipe.Sample, on)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The plan is in %s. At its peak, the busiest host should have %.2f times the mean load.\n", out, busiest)
			return nil
		},
	}
	command.Flags().StringVar(&hostsFile, "hosts", "", "a file with each machine's name or address on a line")
	command.Flags().StringVar(&out, "out", "", "the folder for the plan")
	command.Flags().Float64Var(&on.DiskGB, "disk-gb", 0, "the most that the disks of one machine's boxes may add up to (default: no limit)")
	command.Flags().IntVar(&on.FirstPort, "first-port", 5000, "the boxes take up to 5,000 ports from here up")
	command.MarkFlagRequired("hosts")
	command.MarkFlagRequired("out")
	return command
}

func newMergeCommand() *cobra.Command {
	var out string
	command := &cobra.Command{
		Use:   "merge WORKLOAD_DIR MACHINE_DIR... --out DIR",
		Short: "Merge what the machines of one run recorded, and check it",
		Long: "Merge writes the whole run's history and report in DIR, and exits as `run` does. Given one folder, it checks that run again.\n" +
			"Folders that have no reads must have been summed up by `sum`, and give no history.",
		Args: cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			w, err := workload.Load(args[0])
			if err != nil {
				return err
			}
			debug.SetGCPercent(gcPercent)
			judged, err := merge(w, args[1:], out)
			if err != nil {
				return err
			}
			err = cmp.Or(report.WriteWaits(judged, out), judged.WriteTables(out))
			if err != nil {
				return err
			}
			judged.SummariseOverTime(command.OutOrStdout())
			return conclude(judged, command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&out, "out", "", "the folder for the history and the report")
	command.MarkFlagRequired("out")
	return command
}

func merge(w *workload.Workload, folders []string, out string) (*figures.Report, error) {
	records, err := span.Merge(w, folders)
	err = cmp.Or(err, os.MkdirAll(out, 0o755))
	if err != nil {
		return nil, err
	}
	if !span.HaveReads(folders) {
		judged, err := span.JudgeSummaries(w, folders, records)
		if err != nil {
			return nil, err
		}
		return judged, judged.Write(out)
	}
	judged, err := run.Judge(w, out, records...)
	if err != nil || judged.Large() {
		return judged, err
	}
	return judged, span.WriteHistory(out, records)
}

func newSumCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "sum WORKLOAD_DIR OWN_DIR MACHINE_DIR...",
		Short: "Check and sum up one machine's reads where they lie",
		Long: "Sum holds the reads in OWN_DIR against every machine's small tables, which are all but details.csv.gz, and writes\n" +
			"summary.gob.gz there. With that file from each machine, `merge` does without their reads.",
		Args: cobra.MinimumNArgs(3),
		RunE: func(_ *cobra.Command, args []string) error {
			sites, err := workload.LoadSites(args[0])
			if err != nil {
				return err
			}
			debug.SetGCPercent(gcPercent)
			return span.Sum(sites, args[1], args[2:])
		},
	}
}
