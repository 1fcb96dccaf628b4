package main

import (
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/lab/bench/hit"
)

func newHitCommand() *cobra.Command {
	var o hit.Options
	cmd := &cobra.Command{
		Use:   "hit",
		Short: "Compare a box's read of an object that it holds with an nginx cache hit",
		Long: `Compare a box's read of an object that it holds with an nginx cache hit, on the same two cores:
at 30 reads a second, and then as fast as wrk can go, with and without TLS.
CPU and wake-ups are for each read, and include the server's background work. The rows
with no reads are that work alone, divided as if there had been 30 a second.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			o.Binary, err = exec.LookPath(o.Binary)
			if err != nil {
				return err
			}
			o.Binary, err = filepath.Abs(o.Binary)
			if err != nil {
				return err
			}
			return hit.Run(cmd.Context(), o, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.Binary, "binary", "tidewater", "the tidewater `program`")
	flags.StringVar(&o.ServerCores, "server-cores", "0,1", "the two `cores` for the box and for nginx")
	flags.StringVar(&o.ClientCores, "client-cores", "2-5", "the `cores` for wrk")
	flags.IntVar(&o.Connections, "connections", 64, "how many connections wrk keeps busy")
	flags.DurationVar(&o.Flood, "flood", 5*time.Second, "how long wrk runs for each row, in whole seconds")
	flags.DurationVar(&o.Trickle, "trickle", 20*time.Second, "how long the slow reads last for each row")
	return cmd
}
