package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/devnet/dev"
)

func newDevCommand() *cobra.Command {
	var o dev.Options
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole network on this machine",
		Long: `Run a whole network on this machine, each box a process of its own, with round trips of
2 ms inside a site and 5 to 80 ms between sites. DIR/cluster.json lists the boxes once they
are ready. Started again on the same DIR, the network has its last size and all that was published.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			mustBePositive := map[string]int64{
				"sites":         int64(o.Shape.Sites),
				"boxes":         int64(o.Shape.Boxes),
				"trusted":       int64(o.Shape.Trusted),
				"trusted-sites": int64(o.Shape.TrustedSites),
				"disk-mb":       o.Shape.DiskMB,
				"idle-after":    int64(o.IdleAfter),
			}
			for flag, value := range mustBePositive {
				if cmd.Flags().Changed(flag) && value <= 0 {
					return fmt.Errorf("--%s must be more than zero", flag)
				}
			}
			o.Binary, err = os.Executable()
			if err != nil {
				return err
			}
			o.Command = os.Args[0]
			o.Out = cmd.OutOrStdout()
			if strings.Contains(o.Command, "go-build") {
				o.Command = "go run ./cmd/tidewater"
			}
			return dev.Run(cmd.Context(), o)
		},
	}
	usual := dev.DefaultShape()
	cmd.PersistentFlags().StringVar(&o.Dir, "dir", defaultDevDir, "the network's `folder`")
	cmd.Flags().IntVar(&o.Shape.Sites, "sites", 0, fmt.Sprintf("how many sites (default %d)", usual.Sites))
	cmd.Flags().IntVar(&o.Shape.Boxes, "boxes", 0, fmt.Sprintf("how many boxes in each site (default %d)", usual.Boxes))
	cmd.Flags().IntVar(&o.Shape.Trusted, "trusted", 0, "how many boxes in each site are trusted, and take publishes (default all)")
	cmd.Flags().IntVar(&o.Shape.TrustedSites, "trusted-sites", 0, "how many sites have trusted boxes (default all)")
	cmd.Flags().Int64Var(&o.Shape.DiskMB, "disk-mb", 0, fmt.Sprintf("each box's room for objects (default %d)", usual.DiskMB))
	cmd.Flags().DurationVar(&o.IdleAfter, "idle-after", 0, "the longest that a copy above the floor outlives its last read (default 30s, or with --empty as for serve)")
	// Gives a network with nothing published. Off, since a newcomer wants something to look at. Turn it on for tests and for your own
	// content. The gain was not measured: journal/real-processes.md.
	cmd.Flags().BoolVar(&o.Empty, "empty", false, "leave out the Harborline demo")
	cmd.AddCommand(newDevCutCommand(&o.Dir), newDevHealCommand(&o.Dir))
	return cmd
}

func newDevCutCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:   "cut SITE[+SITE...]",
		Short: "Silently drop all traffic between these sites and the rest",
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 1 {
				return errors.New("name the sites to cut off, joined by +, as in: tidewater dev cut s3+s4")
			}
			return nil
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := dev.Cut(cmd.Context(), *dir, strings.Split(args[0], "+")); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Cut off %s.\n", args[0])
			return nil
		},
	}
}

func newDevHealCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:   "heal",
		Short: "End the cut",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := dev.Heal(cmd.Context(), *dir); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "Healed.")
			return nil
		},
	}
}
