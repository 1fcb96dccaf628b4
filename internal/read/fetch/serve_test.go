package fetch

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A stillCatalog knows no version, and never will.
type stillCatalog struct{ Catalog }

func (stillCatalog) Lookup(object.Version) (object.Record, bool) { return object.Record{}, false }

func (stillCatalog) Await(ctx context.Context, _ object.Version) error {
	<-ctx.Done()
	return ctx.Err()
}

// A refusalCounter is a network that only counts the chunks that are refused.
type refusalCounter struct {
	peer.Network
	refused int
}

func (n *refusalCounter) Send(_ roster.Box, m peer.Message) {
	if m.Kind == peer.KindNoChunks {
		n.refused++
	}
}

func TestARequestWaitsOnceHoweverManyUnknownVersionsItNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := new(refusalCounter)
		f := &Fetcher{Config: Config{Net: net, Catalog: stillCatalog{}}}
		var request []byte
		for i := range maxRunChunks {
			request = run{version: object.Version(i + 1), count: 1}.append(request)
		}
		began := time.Now()
		if _, err := f.serve(t.Context(), roster.Member{Box: "thief"}, peer.Message{Body: request}); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); took != recordWait || net.refused != maxRunChunks {
			t.Errorf("it refused %d of %d chunks in %v", net.refused, maxRunChunks, took)
		}
	})
}
