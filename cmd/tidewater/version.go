package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/sys/build"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's version",
		Args:  cobra.NoArgs,
		Run:   func(cmd *cobra.Command, _ []string) { fmt.Fprintln(cmd.OutOrStdout(), "tidewater", describeBuild()) },
	}
}

func describeBuild() string {
	return fmt.Sprintf("%s (%s, %s/%s)", build.Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
