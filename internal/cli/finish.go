package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/ledger/catalog"
)

const finishPath = upgradePath + "/finish"

func finishUpgrade(in *invocation) *cobra.Command {
	return &cobra.Command{
		Use:   "finish",
		Short: "End an upgrade without waiting for every box",
		Long: "End an upgrade without waiting for every box. It ends by itself once they all run the new build.\n" +
			"Boxes that still run the old one are shut out, and serve what they have, marked stale, until they are upgraded.",
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := in.finishAtAnyBox(cmd.Context()); err != nil {
				return in.advise(err)
			}
			return in.say(map[string]bool{"finished": true}, "the upgrade is finished; a box that runs an older build can't connect until it is upgraded")
		},
	}
}

var errOlderBuild = errors.New("it runs an older build than this command, and can't finish the upgrade; upgrade it, or give an upgraded trusted box's --admin-url")

// finishAtAnyBox passes over the boxes that are down, out of touch or yet to be upgraded.
func (in *invocation) finishAtAnyBox(ctx context.Context) error {
	if len(in.adminURLs) == 0 {
		return errNoAdminURL
	}
	var passedOver []error
	for _, base := range in.adminURLs {
		err := in.finishAt(ctx, base)
		if !unreachable(err) && !errors.Is(err, client.ErrStale) && !errors.Is(err, errOlderBuild) {
			return err
		}
		passedOver = append(passedOver, fmt.Errorf("%s: %w", base, err))
	}
	return errors.Join(passedOver...)
}

// finishAt reads the format back, since an older build has nothing to finish, and says that it has.
func (in *invocation) finishAt(ctx context.Context, base string) error {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	var formats admin.Formats
	err := in.adminAt(ctx, base, http.MethodGet, finishPath, nil, &formats)
	if errors.Is(err, client.ErrNotFound) || err == nil && formats.Newest < catalog.NewestFormat {
		return errOlderBuild
	}
	if err != nil {
		return err
	}
	if err := in.adminAt(ctx, base, http.MethodPost, finishPath, nil, nil); err != nil {
		return err
	}
	err = in.adminAt(ctx, base, http.MethodGet, finishPath, nil, &formats)
	if err == nil && formats.Ledger < formats.Newest {
		return fmt.Errorf("the upgrade has not finished: the ledger is still in data format %d; see: tidewater status", formats.Ledger)
	}
	return err
}
