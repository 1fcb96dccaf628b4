package cli

import (
	"fmt"
	"io"
	"net/http"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/object"
)

func uploads(in *invocation) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "uploads BUCKET",
		Short: "List a bucket's unfinished deploys and large uploads, or give one up",
		Long: "List a bucket's unfinished deploys and large uploads, or give one up.\n" +
			"Each takes room until it is finished, given up, or has gone unused for a day.",
		Args: arguments(1, 1),
	}
	abort := cmd.Flags().String("abort", "", "give up the upload that has this `ID`, and free what only it holds")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		d, err := in.newDeployment(args[0])
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("abort") {
			id := object.StagingID(*abort)
			if err := id.Check(); err != nil {
				return err
			}
			if err := d.abort(cmd.Context(), id); err != nil {
				return in.advise(err)
			}
			return in.say(map[string]any{"aborted": id}, "gave up upload %s", id)
		}
		var answer struct {
			Uploads []struct {
				ID    string    `json:"id"`
				Name  string    `json:"name"`
				Parts int64     `json:"parts"`
				Bytes int64     `json:"bytes"`
				Began time.Time `json:"began"`
			} `json:"uploads"`
		}
		err = d.ask(cmd.Context(), http.MethodGet, uploadsPath+d.bucket, nil, &answer)
		if err != nil {
			return in.advise(err)
		}
		return in.show(answer, func(w io.Writer) {
			if len(answer.Uploads) == 0 {
				fmt.Fprintf(w, "%s has no unfinished upload\n", d.bucket)
				return
			}
			table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
			defer table.Flush()
			fmt.Fprintln(table, "ID\tBEGAN\tFILES OR PARTS\tSIZE\tFOR")
			for _, u := range answer.Uploads {
				fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n", u.ID, u.Began.Format(time.RFC3339), u.Parts, size(u.Bytes), forTerminal(u.Name))
			}
		})
	}
	return cmd
}
