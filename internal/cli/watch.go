package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/object"
)

func watch(in *invocation) *cobra.Command {
	var opts client.WatchOptions
	cmd := &cobra.Command{
		Use:   "watch BUCKET/KEY",
		Short: "Print a line with an object's version, now and for each new one",
		Long: "Print a line with an object's version, now and for each new one, until interrupted. A deletion's line ends in \"deleted\".\n" +
			"Of versions that come in a rush, only the newest may be printed. If its box fails, it goes on at another.",
		Example: "  tidewater watch transit/departures.json | while read -r version; do redraw; done",
		Args:    arguments(1, 1),
	}
	cmd.Flags().StringVar(&opts.Signature, "signature", "", "for a private bucket: what 'tidewater sign' printed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		_, err := object.ParseName(args[0])
		if err != nil {
			return err
		}
		c, err := in.clientWith(client.Config{})
		if err != nil {
			return err
		}
		_ = c.Discover(cmd.Context()) // so that the box may fail as soon as the first line is out
		answered := false
		for info, err := range c.Watch(cmd.Context(), args[0], opts) {
			_, refused := errors.AsType[*client.Refusal](err)
			switch {
			case err == nil:
				answered = true
				err = in.printVersion(info)
			case answered && (!refused || isTransient(err)):
				_, err = fmt.Fprintf(in.errOut, "still watching: %v\n", err)
			}
			if err != nil {
				return in.adviseWatcher(err)
			}
		}
		return nil
	}
	return cmd
}

// printVersion keeps to one line, in JSON too, for a script that reads them as they come.
func (in *invocation) printVersion(info client.Info) (err error) {
	if info.Stale {
		fmt.Fprintln(in.errOut, "there may be a newer version than this, which the box can't reach")
	}
	switch {
	case in.json:
		err = json.NewEncoder(in.out).Encode(info)
	case info.Version == 0:
		_, err = fmt.Fprintf(in.errOut, "waiting for %s to be published\n", info.Name)
	case info.Deleted:
		_, err = fmt.Fprintln(in.out, info.Version, "deleted")
	default:
		_, err = fmt.Fprintln(in.out, info.Version)
	}
	return err
}

// adviseWatcher supplies the reason that the refusal of a HEAD has no body for.
func (in *invocation) adviseWatcher(err error) error {
	refusal, refused := errors.AsType[*client.Refusal](err)
	if refused && (refusal.Status == http.StatusUnauthorized || refusal.Status == http.StatusForbidden) {
		err = fmt.Errorf("%w: the bucket is private, and needs a signature that covers the key and has not expired", err)
	}
	return in.advise(err)
}
