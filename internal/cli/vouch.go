package cli

import (
	"errors"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"
)

func vouch(in *invocation) *cobra.Command {
	return &cobra.Command{
		Use:   "vouch BOX",
		Short: "Have a voter that has rebooted vote without waiting for those that are silent",
		Long: "Have a voter that has rebooted vote without waiting for those that are silent. --admin-url must be that box's own.\n" +
			"You give your word that its disk is the one that it had when it stopped. If it was put back from a copy or an image,\n" +
			"acknowledged publishes may be lost, and their version numbers given again: bring back a silent voter, or recover, instead.",
		Args: arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			box := args[0]
			if err := in.aimAt(box); err != nil {
				return err
			}
			if err := in.admin(cmd.Context(), http.MethodPost, "/v1/vouch/"+url.PathEscape(box), nil, nil); err != nil {
				return err
			}
			return in.say(map[string]string{"vouched": box}, "%s no longer waits for silent voters; `tidewater status` shows when there is a leader", box)
		},
	}
}

// aimAt leaves one admin port, for an order that only its own box can take.
func (in *invocation) aimAt(box string) error {
	if in.dir != "" {
		in.box = box
		in.urls = nil
		in.adminURLs = nil
		if err := in.findDev(in.dir); err != nil {
			return err
		}
	}
	if len(in.adminURLs) != 1 {
		return errors.New("this takes one box: give its name, and outside dev its own --admin-url")
	}
	return nil
}
