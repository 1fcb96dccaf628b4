package mux

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"harborline.example/tidewater/internal/transport/peer"
)

func TestTheLedgersNewsPassesReadersChunksAndItsBacklogDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, far, _ := start(t, echo)
		c.Ping()
		synctest.Wait()
		c.Send(peer.Message{Kind: peer.KindChunkData}, nil)
		c.Send(peer.Message{Kind: peer.KindLedgerPoll, Body: make([]byte, newsBytes+1)}, nil)
		c.Send(peer.Message{Kind: peer.KindLedgerPush}, nil)
		c.Send(peer.Message{Kind: peer.KindRaft, Ahead: true}, nil)
		var order []peer.Kind
		for _, h := range frames(far)[1:] {
			order = append(order, h.kind)
		}
		want := []peer.Kind{peer.KindRaft, peer.KindLedgerPush, peer.KindChunkData, peer.KindLedgerPoll}
		if !slices.Equal(slices.Compact(order), want) {
			t.Errorf("the kinds left in the order %v", order)
		}
	})
}

func TestAFloodOfReadersRequestsLeavesRoomForTheLedgers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, far, _ := start(t, echo)
		run(t, far, func(ctx context.Context, m peer.Message) ([]byte, error) {
			if m.Kind == peer.KindAskChunks {
				<-ctx.Done()
			}
			return nil, nil
		})
		for range 2 * maxHandlers {
			c.Send(peer.Message{Kind: peer.KindAskChunks}, nil)
		}
		synctest.Wait()
		if _, err := c.Call(t.Context(), peer.Message{Kind: peer.KindLedgerSave}); err != nil {
			t.Errorf("the ledger's call got %v", err)
		}
	})
}

func TestRepairKeepsAShareOfAConnectionThatBulkFills(t *testing.T) {
	var q queue
	push := func(class peer.Class) {
		q.push(&outgoing{header: header{typ: typeNotice, class: class}, body: make([]byte, pieceBytes)}, maxQueuedBytes)
	}
	for range 100 {
		push(peer.Background)
	}
	const turns = 400
	var taken [classes]int
	for range turns {
		if q.lists[peer.Bulk].head == nil {
			push(peer.Bulk)
		}
		taken[q.take(peer.Bulk, pieceBytes).class]++
	}
	if share := taken[peer.Background]; share < turns/10 || share > turns/6 {
		t.Errorf("it had %d turns of %d", share, turns)
	}
}
