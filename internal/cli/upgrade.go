package cli

import (
	"net/http"

	"github.com/spf13/cobra"
)

func upgrade(in *invocation) *cobra.Command {
	return &cobra.Command{
		Use:   "upgrade finish",
		Short: "End an upgrade without waiting for every box",
		Long: "End an upgrade without waiting for every box. It ends by itself once they all run the new build.\n" +
			"Boxes that still run the old one are shut out, and serve what they have, marked stale, until they are upgraded.",
		ValidArgs: []string{"finish"},
		Args:      cobra.MatchAll(arguments(1, 1), cobra.OnlyValidArgs),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := in.admin(cmd.Context(), http.MethodPost, "/v1/upgrade/finish", nil, nil); err != nil {
				return err
			}
			return in.say(map[string]bool{"finished": true}, "the upgrade is finished; a box that runs an older build can't connect until it is upgraded")
		},
	}
}
