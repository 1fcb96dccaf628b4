package cli

import (
	"net/http"

	"github.com/spf13/cobra"
)

func confirmRecovery(in *invocation) *cobra.Command {
	return &cobra.Command{
		Use:   "confirm-recovery",
		Short: "After a recovery or a restore, let rules, expiries and quotas erase versions again",
		Long: `After a recovery or a restore, no retention rule, expiry, quota or deadline erases anything until this is run,
since the order that lifted one may have been lost. Whatever is due is then erased within seconds, for good.
So first see that "tidewater retain" and "tidewater bucket" show what you want.`,
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := in.admin(cmd.Context(), http.MethodPost, "/v1/recovery/confirm", nil, nil); err != nil {
				return err
			}
			return in.say(map[string]any{"confirmed": true}, "rules, expiries, quotas and deadlines are in force")
		},
	}
}
