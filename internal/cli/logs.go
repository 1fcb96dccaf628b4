package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/observe/logbook"
)

func logs(in *invocation) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "logs BOX",
		Short:   "Show the end of any box's log",
		Long:    "Show the end of any box's log, by way of a trusted box. A box keeps its last two thousand lines or so, across restarts.",
		Example: "  tidewater logs quay-1 --since 2h",
		Args:    arguments(1, 1),
	}
	var since span
	cmd.Flags().Var(&since, "since", "how far back to go, such as 90m or 7d (default: all that it keeps)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var log logbook.Log
		if err := in.admin(cmd.Context(), http.MethodGet, "/v1/boxes/"+url.PathEscape(args[0])+"/log?since="+since.String(), nil, &log); err != nil {
			return err
		}
		return in.show(log, func(w io.Writer) {
			for _, line := range log.Lines {
				fmt.Fprintln(w, printable(line))
			}
		})
	}
	return cmd
}
