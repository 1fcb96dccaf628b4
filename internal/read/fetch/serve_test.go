package fetch

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/fetch/machine"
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

// A backlog is a network on whose connection some chunks of version 1 are waiting.
type backlog struct {
	surroundings
	waiting, refused []int
}

func (n *backlog) Withdraw(_ roster.Box, _ peer.Kind, isUnwanted func([16]byte) bool) (tags [][16]byte) {
	for _, chunk := range n.waiting {
		if isUnwanted(tag(1, chunk, 0)) {
			tags = append(tags, tag(1, chunk, 0))
		}
	}
	return tags
}

func (n *backlog) Send(_ roster.Box, m peer.Message) {
	if _, chunk, code := parseTag(m.Tag); m.Kind == peer.KindNoChunks && machine.Refusal(code) == machine.CalledOff {
		n.refused = append(n.refused, chunk)
	}
}

func TestAHolderTakesBackOnlyTheChunksThatAreCalledOffAndHaveYetToLeave(t *testing.T) {
	net := &backlog{waiting: []int{2, 3, 4, 5}}
	f := New(Config{Net: net})
	f.calledOff(roster.Member{Box: "asker"}, peer.Message{Body: run{version: 1, count: 4}.append(nil)})
	slices.Sort(net.refused)
	if !slices.Equal(net.refused, []int{2, 3}) {
		t.Errorf("it refused chunks %v", net.refused)
	}
}
