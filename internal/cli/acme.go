package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"harborline.example/tidewater/internal/auth/renewal"
	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// orderPatience outlasts a slow authority, and orderPoll is how often the command asks meanwhile.
	orderPatience = 15 * time.Minute
	orderPoll     = time.Second
	// longestHold is the longest that the command waits for a first try to begin.
	longestHold = time.Minute
)

// orderCertificate places an order, and waits until it has been filled or a try has failed.
func (in *invocation) orderCertificate(ctx context.Context, order admin.CertificateOrder, rootsFile string) error {
	if rootsFile != "" {
		roots, err := os.ReadFile(rootsFile)
		if err != nil {
			return err
		}
		order.Roots = string(roots)
	}
	if _, err := order.Checked(); err != nil {
		return err
	}
	if err := in.admin(ctx, http.MethodPut, certificatePath+"/acme", order, nil); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, orderPatience)
	defer cancel()
	for {
		var report *renewal.Report
		err := in.admin(ctx, http.MethodGet, certificatePath+"/acme", nil, &report)
		switch {
		case err != nil && !isTransient(err):
			return fmt.Errorf("the order stands, but how it is going is not known: %w", err)
		case err != nil:
		case report == nil:
			return errors.New("the order has been withdrawn meanwhile; see: tidewater certificate")
		case report.IsFilled:
			return nil
		case report.Trying == "" && report.Fault != "":
			return fmt.Errorf("no certificate yet: %s\nThe order stands, and the next try is at %s", printable(report.Fault), report.NextTry.Format(time.RFC3339))
		case report.Trying == "" && report.WaitS > int64(longestHold/time.Second):
			return fmt.Errorf("the order stands, but to stay within the authority's rate limits the next try is at %s", report.NextTry.Format(time.RFC3339))
		}
		if !sleep.For(ctx, orderPoll) {
			return errors.New("the order stands, and has not been filled yet; see: tidewater certificate")
		}
	}
}

func showOrder(w io.Writer, r *renewal.Report) {
	if r == nil {
		return
	}
	fmt.Fprintf(w, "Ordered\t%s from %s\n", printable(strings.Join(r.Names, " ")), printable(r.Directory))
	if r.Trying != "" {
		fmt.Fprintf(w, "Renewal\tunder way on %s\n", r.Trying)
	} else {
		fmt.Fprintf(w, "Renewal\t%s\n", r.NextTry.Format(time.RFC3339))
	}
	if r.Fault != "" {
		fmt.Fprintf(w, "Last try\t%s\n", printable(r.Fault))
	}
}
