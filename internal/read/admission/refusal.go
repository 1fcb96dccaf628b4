package admission

import (
	"context"
	"errors"
	"sync/atomic"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

var (
	// ErrShed is the refusal of a read that there is no time or room for.
	ErrShed = object.Refuse(object.NotNow,
		"this box has more to do than it can; try again, or try another box")
	// ErrSiteShed is ErrShed at a box whose site-mates are refusing reads too.
	ErrSiteShed = object.RefuseUntilLater(
		"this site's boxes have more to do than they can; try again later")

	errCalledOff = object.Refuse(object.NotNow, "the read was called off")
)

// IsShed reports whether err is ErrShed or ErrSiteShed.
func IsShed(err error) bool { return errors.Is(err, ErrShed) || errors.Is(err, ErrSiteShed) }

const (
	// lastTry is the one whose refusal always says "later": two other boxes have failed the read.
	lastTry = 3
	// Once one refusal in retriesOneIn is of a retry, all say "later". Retries come from the
	// site-mates' refusals, so they show the site's load with no message between the boxes.
	retriesOneIn = 4
	// mostRetryLead bounds how many refusals that goes on for, after the last retry.
	mostRetryLead = 32
)

// A retryShare says whether a large share of the reads that were lately refused were retries.
type retryShare struct{ lead atomic.Int32 }

// isLarge counts a refusal. Of two at once, one may go uncounted.
func (s *retryShare) isLarge(isRetry bool) bool {
	lead := max(s.lead.Load()-1, 0)
	if isRetry {
		lead = min(lead+retriesOneIn, mostRetryLead)
	}
	s.lead.Store(lead)
	return lead > mostRetryLead/2
}

// Refuse counts a read as shed, and returns its refusal.
func (g *Gate) Refuse(ctx context.Context) error {
	g.shed.Add(1)
	try := api.TryOf(ctx)
	if g.retries.isLarge(try > 1) || try >= lastTry {
		return ErrSiteShed
	}
	return ErrShed
}
