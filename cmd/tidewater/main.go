// Command tidewater runs a box, and is how operators and publishers talk to a network of them.
//
// The runtime's monitor thread is what frees a core from a call that hangs. It must read no file itself, as it
// would each second to follow the limit on CPUs. That limit is read once, at the start.
//
//go:debug updatemaxprocs=0
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/cli"
	"harborline.example/tidewater/internal/sys/tune"
)

// defaultDevDir is where `dev` runs, and so where the other commands look for a network.
const defaultDevDir = ".tidewater"

func main() {
	if len(os.Args) > 1 && os.Args[1] == "serve" {
		tune.SlackenTimers()
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// Once the first signal has begun an orderly stop, a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "tidewater:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tidewater",
		Short:         "A network of edge boxes on which content places its own copies",
		Version:       describeBuild(),
		SilenceUsage:  true,
		SilenceErrors: true,
		// The commands from cli have their own, which begin with the same.
		PersistentPreRunE: cli.RefuseEmpty,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w (see %s --help)", err, cmd.CommandPath())
	})
	root.AddCommand(
		newInitCommand(),
		newInviteCommand(),
		newServeCommand(),
		newWorkerCommand(),
		newDevCommand(),
		newVersionCommand(),
	)
	root.AddCommand(recoveryCommands()...)
	root.AddCommand(cli.Commands(defaultDevDir)...)
	cli.RefuseStrayWords(root)
	cli.ReadNumbersAsDecimal(root)
	return root
}
