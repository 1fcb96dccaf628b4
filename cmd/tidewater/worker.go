package main

import (
	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/service/engine"
	"harborline.example/tidewater/internal/service/guest"
)

func newWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use:    guest.WorkerCommand,
		Short:  "Run one service's calls for the box that started this process",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(*cobra.Command, []string) error { return engine.ServeStandardStreams() },
	}
}
