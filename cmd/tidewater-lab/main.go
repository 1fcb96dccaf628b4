// Tidewater-lab measures and attacks Tidewater, and the cache networks that it competes with.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// The exit statuses, besides 0.
const (
	exitPromiseBroken = 1
	exitCouldNotRun   = 2
)

// errPromiseBroken is how a command says that it ran to the end and found a violation.
var errPromiseBroken = errors.New("a promise was broken")

// alreadySaid is the exit status of a child that did the command's work, and has said what went wrong.
type alreadySaid int

func (s alreadySaid) Error() string { return fmt.Sprint("exit status ", int(s)) }

func main() { os.Exit(execute()) }

func execute() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	root := &cobra.Command{
		Use:           "tidewater-lab",
		Short:         "Play a workload on real processes, check every answer, and report the waits",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newRunCommand(),
		newTryCommand(),
		newPlanCommand(),
		newSumCommand(),
		newMergeCommand(),
		newGenerateCommand(),
		newCompareCommand(),
		newReportCommand(),
		newBoundsCommand(),
		newModelCommand(),
		newHitCommand(),
		newHardLinksCommand(),
	)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	} else if status, ok := errors.AsType[alreadySaid](err); ok {
		return int(status)
	}
	fmt.Fprintln(os.Stderr, "tidewater-lab:", err)
	if errors.Is(err, errPromiseBroken) {
		return exitPromiseBroken
	}
	return exitCouldNotRun
}
