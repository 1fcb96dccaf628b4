package large

import (
	"context"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/object"
)

// A gated ledger has an open multipart upload, and notes whom each abort is for. It answers none.
type gated struct {
	*network
	asked *[]caller.Caller
}

func (gated) Staging(_ string, id object.StagingID) (object.Staging, bool) {
	return multipart("films/match", id), id == "open"
}

func (g gated) AbortStaging(ctx context.Context, _ string, _ object.StagingID) error {
	who, _ := caller.Of(ctx)
	*g.asked = append(*g.asked, who)
	return object.Refuse(object.NotNow, "there is no leader")
}

func TestAClientsAbortIsAskedForOnceAndOnItsTokensBehalf(t *testing.T) {
	scenario(t, func(n *network, p *Publisher) {
		var asked []caller.Caller
		p.cfg.Ledger = gated{network: n, asked: &asked}
		revoked := func() error { return object.Refuse(object.Unauthenticated, "the token was revoked") }
		ctx := caller.With(context.Background(), caller.Caller{Tokens: []string{"leaked"}, Check: revoked})
		_, err := p.Abort(ctx, "films/match", "open")
		n.expectRefusal(err, object.NotNow)
		time.Sleep(time.Hour)
		if len(asked) != 1 || len(asked[0].Tokens) != 1 {
			t.Errorf("the ledger was asked for %+v", asked)
		}
		_, err = p.Abort(ctx, "films/match", "unopened")
		n.expectRefusal(err, object.Unauthenticated)
	})
}
