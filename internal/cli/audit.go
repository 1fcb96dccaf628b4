package cli

import (
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/observe/audit"
)

func showAudit(in *invocation) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "audit",
		Short:   "List each order and change of a setting: when, what, and by which token",
		Long:    "List each order and change of a setting that has taken effect, oldest first.\nThe last 10,000 by admins' tokens are kept, and the last 10,000 by all others.",
		Example: "  tidewater audit --since 7d",
		Args:    arguments(0, 0),
	}
	var since span
	cmd.Flags().Var(&since, "since", "how far back to go, such as 90m or 7d (default: all that is kept)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var entries []audit.Entry
		if err := in.admin(cmd.Context(), http.MethodGet, "/v1/audit?since="+since.String(), nil, &entries); err != nil {
			return err
		}
		return in.show(entries, func(w io.Writer) {
			fmt.Fprintln(w, "WHEN\tTOKEN\tLABEL\tWHAT")
			for _, e := range entries {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", e.Time.Format(time.RFC3339), printable(e.Token), printable(e.Label), printable(e.What))
			}
		})
	}
	return cmd
}
