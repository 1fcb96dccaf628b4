package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime/debug"
	"time"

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
	var use uint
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
			machines, err := span.ParseMachines(string(hosts))
			if err != nil {
				return fmt.Errorf("%s: %w", hostsFile, err)
			}
			var spare []span.Machine
			on.Machines, spare, err = span.Choose(machines, int(use))
			if err != nil {
				return err
			}
			expected, err := span.WritePlan(out, w, recipe.Sample, on)
			if err != nil {
				return err
			}
			describePlan(command.OutOrStdout(), expected, on.Machines, spare)
			return nil
		},
	}
	command.Flags().StringVar(&hostsFile, "hosts", "", "a file with a line for each machine: its name or address, or what \"try\" printed there")
	command.Flags().UintVar(&use, "machines", 0, "use only the least robbed so many, and leave the rest spare (default: all that are not robbed)")
	command.Flags().StringVar(&out, "out", "", "the folder for the plan")
	command.Flags().Float64Var(&on.DiskGB, "disk-gb", 0, "the most that the disks of one machine's boxes may add up to (default: no limit)")
	command.Flags().IntVar(&on.FirstPort, "first-port", 5000, "the boxes take up to 5,000 ports from here up")
	command.MarkFlagRequired("hosts")
	command.MarkFlagRequired("out")
	return command
}

// plannedBusy leaves a machine room for a fault, and for the forecast's error.
const plannedBusy = 0.6

func describePlan(out io.Writer, expected span.Forecast, used, spare []span.Machine) {
	fmt.Fprintf(out, "At their peaks the %d machines should be %.0f%% busy, and the busiest %.0f%%. Meet at %s.\n",
		len(used), 100*expected.Mean, 100*expected.Busiest, used[0].Name)
	if expected.Mean > plannedBusy {
		fmt.Fprintf(out, "That is too full: %.0f%% would take %.0f such machines.\n",
			100*plannedBusy, math.Ceil(float64(len(used))*expected.Mean/plannedBusy))
	}
	if expected.Busiest > 1 {
		fmt.Fprintln(out, "The busiest would saturate: add machines, or raise --disk-gb so that quiet boxes can be packed closer.")
	}
	for _, m := range spare {
		fmt.Fprintf(out, "Not used: %s, with %.0f%% stolen and %.1f cores.\n", m.Name, 100*m.Stolen, m.Cores)
	}
}

func newTryCommand() *cobra.Command {
	var length time.Duration
	command := &cobra.Command{
		Use:   "try NAME",
		Short: "Measure this machine's speed and stolen time, as a line for plan's hosts file",
		Long:  "Try works on every core. Run it on all the machines at once, since they may rob each other.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if length < time.Second {
				return errors.New("--for must be at least a second")
			}
			fmt.Fprintln(command.OutOrStdout(), span.Try(command.Context(), args[0], length))
			return command.Context().Err()
		},
	}
	command.Flags().DurationVar(&length, "for", 20*time.Second, "how long")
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
