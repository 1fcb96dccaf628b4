package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/enrol"
	"harborline.example/tidewater/internal/transport/identity"
)

func newInitCommand() *cobra.Command {
	var (
		dir, name, site, advertise, kept string
		asJSON                           bool
	)
	cmd := &cobra.Command{
		Use:     "init",
		Short:   "Start a new network: make its authority and its first box's credentials",
		Example: "  tidewater init --credentials /etc/tidewater --name depot-1 --site depot --advertise 10.1.0.5:7400",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if dir == "" || name == "" || site == "" {
				return errors.New("init needs --credentials, --name and --site")
			}
			if err := errors.Join(identity.CheckLabel("box", name), identity.CheckLabel("site", site)); err != nil {
				return err
			}
			if err := enrol.CheckAddr(advertise); advertise != "" && err != nil {
				return fmt.Errorf("--advertise: %w", err)
			}
			if kept != "" {
				return initSuccessor(cmd, kept, dir, roster.Member{Box: roster.Box(name), Site: roster.Site(site), Addr: advertise})
			}
			if err := becomeOwnerOf(dir); err != nil {
				return err
			}
			credentials, err := identity.Init(dir, roster.Box(name), roster.Site(site), advertise)
			if err != nil {
				return err
			}
			keys := access.Root(credentials.Secret())
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(struct {
					Network string `json:"network"`
					access.Keys
				}{credentials.NetworkID(), keys})
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), `Made network %[1]s, with %[2]s as its first box. Keep a copy of %[3]s somewhere safe.

These may publish and administer. Keep them secret:
  token          %[4]s
  S3 access key  %[5]s
  S3 secret key  %[6]s
  S3 region      %[7]s

Start the box, and then invite others. The network serves once it has three trusted boxes, in at least two sites.
  tidewater serve --credentials %[3]s --data DIR
  tidewater invite --credentials %[3]s --trusted
`, credentials.NetworkID(), name, dir, keys.Token, keys.AccessKey, keys.SecretKey, keys.Region)
			return err
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&dir, "credentials", "", "`directory` to write the keys to")
	f.StringVar(&name, "name", "", "the first box's `name`")
	f.StringVar(&site, "site", "", "`name` of the first box's site")
	f.StringVar(&advertise, "advertise", "", "`HOST:PORT` at which other boxes will reach it (serve can also be told)")
	f.StringVar(&kept, "from", "", "for a restore: make a trusted box of the network whose kept credentials are in this `directory`")
	f.BoolVar(&asJSON, "json", false, "print JSON")
	cmd.MarkFlagsMutuallyExclusive("from", "json")
	return cmd
}

func newInviteCommand() *cobra.Command {
	var (
		dir        string
		invitation identity.Invitation
		validFor   time.Duration
		diskMB     int64
	)
	cmd := &cobra.Command{
		Use:   "invite",
		Short: "Print a token with which boxes can join",
		Long: `Print a token with which boxes can join. Run it on a trusted box, or wherever a copy of one's
credentials is kept; the network need not be up.

Anyone who has the token can join until it expires, so narrow it with --name, or --site and --boxes.
It ends sooner if it is given to "tidewater token revoke", or if a box that it admitted is revoked.
A trusted box holds the keys to the whole network: invite one only into a locked room.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if dir == "" || validFor <= 0 {
				return errors.New("invite needs --credentials, and a --valid-for that is positive")
			}
			if invitation.Boxes < 0 || diskMB < 0 || diskMB > math.MaxInt64/int64(megabyte) {
				return errors.New("--boxes and --disk-mb must be positive")
			}
			credentials, err := identity.Load(dir)
			if err != nil {
				return err
			}
			invitation.DiskBytes = diskMB * megabyte
			invitation.Expires = time.Now().Add(validFor)
			token, err := credentials.Invite(invitation)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), token)
			return err
		},
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringVar(&dir, "credentials", "", "`directory` of a trusted box's keys")
	// Lets the box vote and take publishes. Off, since the theft of a trusted box is the theft of the network. Turn it on for a few
	// boxes in locked rooms, five at least. The gain was not measured: journal/trust.md.
	f.BoolVar(&invitation.Trusted, "trusted", false, "make the box trusted: it may vote and take publishes")
	f.StringVar((*string)(&invitation.Box), "name", "", "admit only a box with this `name`")
	f.StringVar((*string)(&invitation.Site), "site", "", "admit only boxes in the site with this `name`")
	f.IntVar(&invitation.Boxes, "boxes", 0, "admit at most this `number` of boxes (default: any)")
	f.Int64Var(&diskMB, "disk-mb", 0, "believe an ordinary box to have at most this disk (default: what it has as it joins)")
	f.DurationVar(&validFor, "valid-for", time.Hour, "how long the token can be used")
	return cmd
}
