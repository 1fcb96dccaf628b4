package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/lab/bench/figures"
	"harborline.example/tidewater/lab/bench/hardlinks"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/packets"
)

// newHardLinksCommand is run, with a workload of its own and other defaults.
func newHardLinksCommand() *cobra.Command {
	command := newRunCommand()
	flags := command.Flags()
	play := command.RunE
	command.Use = "hard-links --system tidewater|nginx|varnish --tcp stock|tuned --out DIR"
	command.Args = cobra.NoArgs
	command.Short = "Time cold reads over clean, lossy, jittery and shared links, side by side"
	command.Long = "Hard-links writes its workload in DIR/workload, runs it on packet links, and prints a row for each kind of link."
	length := flags.Duration("length", 32*time.Second, "how long the reads go on, after the warmup")
	for name, value := range map[string]string{"links": "packets", "origin-mbit": strconv.Itoa(hardlinks.OriginMbit), "unsliced": "true"} {
		flags.Lookup(name).Value.Set(value)
		flags.Lookup(name).DefValue = value
	}
	command.RunE = func(command *cobra.Command, _ []string) error {
		out := flags.Lookup("out").Value.String()
		folder := filepath.Join(out, "workload")
		if flags.Lookup("links").Value.String() != "packets" {
			return errors.New("hard links are packet links")
		} else if !packets.Isolated() {
			return play(command, []string{folder}) // which comes back here, isolated
		}
		seed, _ := flags.GetUint64("seed")
		tcp, err := packets.ParseTCP(flags.Lookup("tcp").Value.String())
		if err != nil {
			return err
		} else if err := hardlinks.Workload(tcp, *length, seed).Write(folder); err != nil {
			return err
		}
		err = play(command, []string{folder})
		if err != nil && !errors.Is(err, errPromiseBroken) {
			return err
		}
		fmt.Fprintln(command.OutOrStdout())
		return errors.Join(err, tabulate(command.OutOrStdout(), out))
	}
	command.AddCommand(&cobra.Command{
		Use:   "table RUN_DIR...",
		Short: "Set runs of hard-links side by side; folders NAME-1, NAME-2... are taken together",
		Args:  cobra.MinimumNArgs(1),
		RunE:  func(command *cobra.Command, runs []string) error { return tabulate(command.OutOrStdout(), runs...) },
	})
	return command
}

func tabulate(out io.Writer, runs ...string) error {
	var table hardlinks.Table
	var doubts string
	repeat := regexp.MustCompile(`-\d+$`)
	for _, dir := range runs {
		report, err := figures.Read(dir)
		if err != nil {
			return err
		} else if err := table.Add(repeat.ReplaceAllString(filepath.Base(dir), ""), history.Details().Read(dir)); err != nil {
			return err
		}
		for _, reason := range report.Lab.Reasons {
			doubts += fmt.Sprintf("In %s, %s.\n", dir, reason)
		}
	}
	defer io.WriteString(out, doubts)
	return table.Write(out)
}
