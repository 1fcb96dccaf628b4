package cli

import (
	"strings"

	"github.com/spf13/cobra"
)

func rollback(in *invocation) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollback BUCKET",
		Short: "Make the release before the present one the bucket's next, with no upload",
		Long: "Make the release before the present one the bucket's next, with no upload. A second rollback undoes the first.\n" +
			"A deploy that changed no file and no rule is passed over. A name that was removed with rm stays removed.",
		Args: arguments(1, 1),
	}
	restore := cmd.Flags().Bool("restore-removed", false, "also bring back that release's names that have been removed with rm")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		d, err := in.newDeployment(args[0])
		if err != nil {
			return err
		}
		outcome := "These had been removed, and stay so; deploy a folder that has them to bring them back:"
		if *restore {
			d.query = "restore-removed=true"
			outcome = "These had been removed, and are served again:"
		}
		_, err = d.offer(cmd.Context(), "rollback", nil)
		if err != nil {
			return in.advise(err)
		}
		removed := ""
		if len(d.result.Removed) > 0 {
			removed = "\n" + outcome + "\n  " + strings.Join(d.result.Removed, "\n  ")
		}
		return in.say(d.result, "%s is at release %d, with the files of the release before last%s", d.bucket, d.result.Release, removed)
	}
	return cmd
}
