package cli

import (
	"errors"

	"github.com/spf13/cobra"
)

func sign(in *invocation) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "sign BUCKET/PREFIX --for DURATION",
		Short:   "Make a query string with which anyone can read part of a private bucket for a while",
		Example: `  ffplay "$TIDEWATER_URL/live/final/index.m3u8?$(tidewater sign live/final/ --for 3h)"`,
		Args:    arguments(1, 1),
	}
	lifetime := cmd.Flags().Duration("for", 0, "how long the link lasts, such as 90s or 2h")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *lifetime <= 0 {
			return errors.New("say how long the link is to last, as in: --for 2h")
		}
		c, err := in.client()
		if err != nil {
			return err
		}
		link, err := c.Sign(cmd.Context(), args[0], *lifetime)
		if err != nil {
			return in.advise(err)
		}
		return in.say(link, "%s", link.Query)
	}
	return cmd
}
