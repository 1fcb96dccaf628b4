package cli

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/transport/identity"
)

func token(in *invocation) *cobra.Command {
	cmd := &cobra.Command{Use: "token", Short: "Make, list and revoke tokens and their S3 keys"}
	cmd.AddCommand(createToken(in), listTokens(in), revokeToken(in))
	return cmd
}

func createToken(in *invocation) *cobra.Command {
	var grant access.Grant
	cmd := &cobra.Command{
		Use:     "create",
		Short:   "Make a token and its S3 keys",
		Example: "  tidewater token create --bucket menus --label 'catering team'",
		Args:    arguments(0, 0),
	}
	cmd.Flags().StringVar((*string)(&grant.Role), "role", string(access.Publisher), "publisher, signer (only makes links), observer (reads the admin port) or admin")
	cmd.Flags().StringSliceVar(&grant.Buckets, "bucket", nil, "the buckets that a publisher or a signer may use (default: all)")
	cmd.Flags().StringVar((*string)(&grant.Box), "maintains", "", "a box that an observer may also drain and check")
	cmd.Flags().StringVar(&grant.Label, "label", "", "whom or what it is for")
	var lifetime span
	cmd.Flags().Var(&lifetime, "valid-for", "how long it lasts, with its S3 keys and its links, such as 12h or 90d (default, and at most: as long as your own token)")
	AllowEmpty(cmd, "label")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		order := admin.TokenOrder{Grant: grant}
		if lifetime != 0 {
			order.ValidForMs = new(time.Duration(lifetime).Milliseconds())
		}
		var keys access.Keys
		if err := in.admin(cmd.Context(), http.MethodPost, "/v1/tokens", order, &keys); err != nil {
			return err
		}
		var until string
		if !keys.Expires.IsZero() {
			until = " They expire at " + keys.Expires.Format(time.RFC3339) + "."
		}
		return in.say(keys, "# Keep these now: they are not shown again.%s\nTIDEWATER_TOKEN=%s\nAWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s\nAWS_REGION=%s",
			until, keys.Token, keys.AccessKey, keys.SecretKey, keys.Region)
	}
	return cmd
}

func listTokens(in *invocation) *cobra.Command {
	return &cobra.Command{
		Use:   "ls",
		Short: "List the tokens",
		Args:  arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			var grants []access.Grant
			if err := in.admin(cmd.Context(), http.MethodGet, "/v1/tokens", nil, &grants); err != nil {
				return err
			}
			return in.show(grants, func(w io.Writer) {
				fmt.Fprintln(w, "ID\tROLE\tFOR\tLABEL\tEXPIRES\tMAKER")
				for _, g := range grants {
					if g.Revoked {
						g.Role = "revoked"
					}
					scope := cmp.Or(strings.Join(g.Buckets, ","), string(g.Box), "all")
					expires := "never"
					if g.ExpiresUnixMs != 0 {
						expires = g.Expires().UTC().Format(time.RFC3339)
					}
					fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", g.ID, g.Role, scope, printable(g.Label), expires, cmp.Or(g.Maker, "-"))
				}
			})
		},
	}
}

func revokeToken(in *invocation) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke ID",
		Short: "End a token, its S3 keys and the tokens that it made, or a join token",
		Args:  arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			id := access.IDOf(args[0]) // a whole token will do, and its secret stays out of the URL
			path := "/v1/tokens/"
			others := ", and any others that it made; see: tidewater token ls"
			var order any
			if join, err := identity.ParseToken(args[0]); err == nil {
				order = admin.JoinToken{Token: args[0]}
				id = join.ID()
				path = "/v1/invitations/"
				others = ""
			}
			if err := in.admin(cmd.Context(), http.MethodDelete, path+url.PathEscape(id), order, nil); err != nil {
				return err
			}
			return in.say(map[string]string{"revoked": id}, "revoked token %s%s", id, others)
		},
	}
}
