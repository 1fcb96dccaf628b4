package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/observe/overview"
)

func where(in *invocation) *cobra.Command {
	var site string
	cmd := &cobra.Command{Use: "where BUCKET/KEY", Short: "Show which boxes hold an object, and why", Args: arguments(1, 1)}
	cmd.Flags().StringVar(&site, "site", "", "ask only this site's boxes")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var found overview.Locations
		if err := in.admin(cmd.Context(), http.MethodGet, "/v1/where/"+url.PathEscape(args[0])+siteQuery(site), nil, &found); err != nil {
			return err
		}
		return in.show(found, func(w io.Writer) {
			fmt.Fprintln(w, "VERSION\tBOX\tSITE\tKIND\tSIZE\tWHY")
			for _, c := range found.Copies {
				fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%s\n", c.Version, c.Box, c.Site, c.Kind, size(c.Bytes), printable(c.Reason))
			}
			showCoverage(w, found.Coverage, site)
		})
	}
	return cmd
}

func showCoverage(w io.Writer, c overview.Coverage, site string) {
	if len(c.Silent) > 0 {
		fmt.Fprintf(w, "\nNo answer from: %s\n", join(c.Silent))
	}
	if site == "" && c.Asked < c.Boxes {
		fmt.Fprintf(w, "\nAsked the nearest %d of %d boxes; ask others with --site\n", c.Asked, c.Boxes)
	}
}

// printable keeps another box's words from steering the operator's terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return -1
		}
		return r
	}, text)
}
