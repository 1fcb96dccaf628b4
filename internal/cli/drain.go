package cli

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/spf13/cobra"

	draining "harborline.example/tidewater/internal/custody/drain"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// drainReportEvery is how often drain says how many copies are left.
	drainReportEvery = 2 * time.Second
	// drainTimeout is time for a very large disk to cross a thin uplink.
	drainTimeout = 30 * 24 * time.Hour
)

func drain(in *invocation) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain BOX",
		Short: "Have a box hand on its floor copies and leave the network",
		Long:  "Have a box hand on its floor copies and leave the network. --admin-url is any trusted box's, or that box's own.\nIf this is interrupted, the box goes on handing on its copies: run it again to finish, or with --cancel.",
		Args:  arguments(1, 1),
	}
	cancel := cmd.Flags().Bool("cancel", false, "call off a drain that has not finished")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		box := args[0]
		path := "/v1/drain/" + url.PathEscape(box)
		if *cancel {
			if err := in.admin(cmd.Context(), http.MethodDelete, path, nil, nil); err != nil {
				return err
			}
			return in.say(map[string]string{"staying": box}, "%s stays, and takes floor copies again", box)
		}
		ctx, stop := context.WithCancel(cmd.Context())
		var reporting sync.WaitGroup
		reporting.Go(func() { in.reportDrain(ctx, path) })
		err := in.adminWithin(ctx, drainTimeout, http.MethodPost, path, nil, nil)
		stop()
		reporting.Wait()
		if err != nil {
			return err
		}
		return in.say(map[string]string{"drained": box}, "%s holds no floor copy and has left the network; it can be switched off", box)
	}
	return cmd
}

// reportDrain says what is left, until ctx ends.
func (in *invocation) reportDrain(ctx context.Context, path string) {
	for sleep.For(ctx, drainReportEvery) {
		var left draining.Progress
		err := in.admin(ctx, http.MethodGet, path, nil, &left)
		if err == nil {
			fmt.Fprintf(in.errOut, "%d floor copies (%s) to go\n", left.FloorCopies, size(left.FloorBytes))
		} else if ctx.Err() == nil {
			fmt.Fprintln(in.errOut, "waiting to hear from the box")
		}
	}
}
