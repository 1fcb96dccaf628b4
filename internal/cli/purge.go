package cli

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/spf13/cobra"
)

func purge(in *invocation) *cobra.Command {
	return &cobra.Command{
		Use:   "purge BUCKET/PREFIX",
		Short: "Have what came from the bucket's origin checked with it at its next read",
		Long: "Have what came from the bucket's origin, under a prefix, checked with it at its next read.\n" +
			"That includes the origin's objects that were deleted with rm. What you published yourself is left alone.",
		Example: "  tidewater purge assets/maps/north.png\n  tidewater purge assets/",
		Args:    arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			bucket, prefix, _ := strings.Cut(args[0], "/")
			if last := path.Base(args[0]); last == "." || last == ".." {
				return fmt.Errorf("a proxy would take the dots from the end of %s, and purge the whole folder; give more of the keys' start", args[0])
			}
			d, err := in.newDeployment(bucket) // for its way of choosing a box
			if err != nil {
				return err
			}
			// A first try that came late would undo the deletions that were made after the second had been acknowledged.
			d.stopsInDoubt = true
			target := bucket + "/" + prefix
			err = d.send(cmd.Context(), http.MethodPost, url.URL{Path: "/-/purge/" + target}, http.Header{}, new(io.SectionReader), nil, http.StatusNoContent)
			if err != nil && d.inDoubt.Load() {
				return fmt.Errorf("%w\nThe purge may have happened all the same, or may yet, and would then undo an rm under that prefix", err)
			}
			if err != nil {
				return in.advise(err)
			}
			return in.say(map[string]any{"purged": target}, "what came from the origin under %s will be checked with it at its next read", target)
		},
	}
}
