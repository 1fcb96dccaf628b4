package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/lab/bench/report"
)

func newReportCommand() *cobra.Command {
	var out string
	cmd := &cobra.Command{
		Use:   "report DIR... [--out DIR]",
		Short: "Write tables and plots for runs that have already been made",
		Long: `Write report.md and report.html for all the runs in or under the given folders.

Runs are grouped by the name of their workload's folder, and by system. To tell
two builds apart, put a name in a file called "label" in each run's folder.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			if out == "" {
				out = dirs[0]
			}
			return writeReport(cmd, dirs, out)
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the folder to write to (default: the first DIR)")
	return cmd
}

func writeReport(cmd *cobra.Command, dirs []string, out string) error {
	r, err := report.Load(dirs...)
	if err != nil {
		return err
	}
	if err := r.Write(out); err != nil {
		return err
	}
	fmt.Fprint(cmd.OutOrStdout(), r.Markdown())
	fmt.Fprintln(cmd.ErrOrStderr(), "\nThe plots are in", filepath.Join(out, report.PageFile))
	if r.PromiseBroken() {
		return errPromiseBroken
	}
	return nil
}

// drawRun leaves one run's tables and plots in its own folder.
func drawRun(dir string) error {
	r, err := report.Load(dir)
	if err != nil {
		return err
	}
	return r.Write(dir)
}
