package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// After a change, the boxes are asked every spreadPoll until they all have it, or for spreadTime.
const (
	spreadTime = 10 * time.Second
	spreadPoll = 500 * time.Millisecond
)

const certificatePath = "/v1/certificate"

func certificate(in *invocation) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "certificate [CHAIN.pem KEY.pem | --acme URL --email ADDRESS NAME...]",
		Short: "Order or replace the riders' HTTPS certificate on every box, or show it",
		Long: "Replace the riders' HTTPS certificate on every box, with no restart, or show it and who serves it.\n" +
			"With --acme the boxes get it and keep it renewed, until you give files or --off. That agrees to the authority's terms.\n" +
			"It is used for the names that it has, by boxes that were started with --https or --tls-cert. A box that is down gets it on its return.\n" +
			"Every box can get its key, so it may share no name with a trusted box's --tls-cert. After a theft, revoke the box first.",
		Example: "  tidewater certificate fullchain.pem privkey.pem\n" +
			"  tidewater certificate --acme https://acme.example.com/directory --email ops@example.com edge.example '*.edge.example'",
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("acme") {
				return nil // the order checks its names
			}
			return arguments(0, 2)(cmd, args)
		},
	}
	off := cmd.Flags().Bool("off", false, "have every box go back to its own --tls-cert")
	site := cmd.Flags().String("site", "", "ask only this site's boxes whether they have it")
	var order admin.CertificateOrder
	cmd.Flags().StringVar(&order.Directory, "acme", "", "the `URL` of the ACME directory from which the boxes are to get it")
	cmd.Flags().StringVar(&order.Email, "email", "", "with --acme: the `ADDRESS` for the authority's notices")
	cmd.Flags().BoolVar(&order.Renew, "renew", false, "with --acme: get a new key and certificate even though none is due")
	roots := cmd.Flags().String("acme-roots", "", "with --acme: a PEM `file` that certifies a private authority's own HTTPS port")
	cmd.MarkFlagsMutuallyExclusive("acme", "off")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		switch {
		case order.Directory != "":
			order.Names = args
			err = in.orderCertificate(cmd.Context(), order, *roots)
		case order.Email != "" || order.Renew || *roots != "":
			return errors.New("--email, --renew and --acme-roots need --acme")
		case len(args) == 1 || len(args) == 2 && *off:
			return errors.New("give a chain and its key, or --off, or nothing")
		case len(args) == 2:
			err = in.replaceCertificate(cmd.Context(), args[0], args[1])
		case *off:
			err = in.admin(cmd.Context(), http.MethodDelete, certificatePath, nil, nil)
		}
		if err != nil {
			return err
		}
		changed := *off || len(args) > 0
		c, err := in.askCertificates(cmd.Context(), *site, changed)
		if err != nil {
			return err
		}
		return in.show(c, func(w io.Writer) { showCertificates(w, c, *site) })
	}
	return cmd
}

func (in *invocation) replaceCertificate(ctx context.Context, chainFile, keyFile string) error {
	chain, chainErr := os.ReadFile(chainFile)
	key, keyErr := os.ReadFile(keyFile)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return err
	}
	return in.admin(ctx, http.MethodPut, certificatePath, admin.Pair{Chain: string(chain), Key: string(key)}, new(json.RawMessage))
}

// askCertificates asks who serves the certificate. If it has just been changed, it waits a while for the boxes to follow.
func (in *invocation) askCertificates(ctx context.Context, site string, changed bool) (admin.Certificates, error) {
	began := time.Now()
	for {
		var c admin.Certificates
		if err := in.admin(ctx, http.MethodGet, certificatePath+siteQuery(site), nil, &c); err != nil {
			return c, err
		}
		_, behind, _ := sortByCertificate(c)
		if !changed || len(behind) == 0 || time.Since(began) > spreadTime {
			return c, nil
		}
		sleep.For(ctx, spreadPoll)
	}
}

func sortByCertificate(c admin.Certificates) (current, behind, plain []roster.Box) {
	wanted := ""
	if c.Network != nil {
		wanted = c.Network.Fingerprint
	}
	for _, box := range slices.Sorted(maps.Keys(c.Serving)) {
		switch serving := c.Serving[box]; {
		case !serving.HTTPS:
			plain = append(plain, box)
		case serving.Fingerprint != wanted:
			behind = append(behind, box)
		default:
			current = append(current, box)
		}
	}
	return current, behind, plain
}

func showCertificates(w io.Writer, c admin.Certificates, site string) {
	current, behind, plain := sortByCertificate(c)
	if c.Network == nil {
		fmt.Fprintln(w, "The network has no certificate, so each box serves its own --tls-cert.")
	} else {
		fmt.Fprintf(w, "Names\t%s\n", printable(strings.Join(c.Network.Names, " ")))
		fmt.Fprintf(w, "Expires\t%s\n", c.Network.Expires.Format(time.RFC3339))
		fmt.Fprintf(w, "Served by\t%d of the %d boxes asked\n", len(current), c.Asked)
	}
	showOrder(w, c.ACME)
	if len(behind) > 0 {
		fmt.Fprintf(w, "\nYet to follow, and still trying: %s\n", join(behind))
	}
	if len(plain) > 0 {
		fmt.Fprintf(w, "\nSpeaking plain HTTP, for want of --https or --tls-cert: %s\n", join(plain))
	}
	showCoverage(w, c.Coverage, site)
}
