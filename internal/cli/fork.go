package cli

import (
	"net/http"

	"github.com/spf13/cobra"
)

func dismissFork(in *invocation) *cobra.Command {
	return &cobra.Command{
		Use:   "dismiss-fork",
		Short: "Keep this branch of a ledger that has forked, and publish again",
		Long: "Keep this branch of a ledger that has forked, and publish again. What only the other branch had is given up for good.\n" +
			"To keep the other instead, use 'tidewater recover'. If the box that showed it was stolen, revoke that too.",
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := in.admin(cmd.Context(), http.MethodDelete, "/v1/fork", nil, nil); err != nil {
				return err
			}
			return in.say(map[string]bool{"dismissed": true}, "the other branch is dismissed; the boxes that keep it must give it up (see docs/guides/recovery.md)")
		},
	}
}
