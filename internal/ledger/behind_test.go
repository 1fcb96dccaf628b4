package ledger_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// The link stands for one on which a large answer always comes too late.
func TestABoxCatchesUpOverALinkThatIsTooThinForFullAnswers(t *testing.T) {
	simulate(t, shape{sites: 6, boxes: 1, trusted: func(site, _ int) bool { return site < 5 }}, func(n *network) {
		const venue = "s5-0"
		const linkBytes = 4 << 10
		n.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
			var poll struct {
				Bare     bool `cbor:"3,keyasint"`
				MaxBytes int  `cbor:"30,keyasint"`
			}
			if from != venue || m.Kind != peer.KindLedgerPoll || cbor.Unmarshal(m.Body, &poll) != nil {
				return true
			}
			return poll.Bare || poll.MaxBytes != 0 && poll.MaxBytes <= linkBytes
		})
		var last object.Record
		for i := range 100 {
			last = n.publish(n.status().Leader, object.Name(fmt.Sprint("news/", i)))
		}
		n.seen(time.Minute, last, []roster.Box{venue})

		pull := peer.Message{Kind: peer.KindLedgerPoll, Body: wire.Encode(map[int]int{30: linkBytes})}
		reply, err := n.at("s0-0").net.Call(n.Context(), "s1-0", pull)
		if err != nil || len(reply.Body) > 2*linkBytes {
			n.Errorf("asked for %d bytes, a box sent %d: %v", linkBytes, len(reply.Body), err)
		}
	})
}

// furthestKey is that of the signed head in a poll's answer.
const furthestKey = 30

func TestAThiefHoldsNoReadsByClaimingToBeAhead(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hasSignedHead bool
		believedFor   time.Duration
	}{
		"on its own word": {},
		"with a true head, which it takes back now and then": {hasSignedHead: true, believedFor: 35 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, oneOrdinarySite, func(n *network) {
				thief, victim := n.thiefAndVictim()
				leader := n.status().Leader
				n.kill(thief)
				stolen := n.Add(n.members[thief])
				defer n.Kill(thief)
				n.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
					return from != victim && to != victim || from == thief || to == thief
				})
				time.Sleep(10 * time.Second)
				n.publish(leader, "maps/a")
				lateAndBare := map[int]any{3: true, 4: 7000}
				truth, err := wire.Ask[fields](n.Context(), stolen, leader, peer.KindLedgerPoll, peer.Urgent, lateAndBare)
				if err != nil {
					n.Fatal(err)
				}
				began := time.Now()
				wire.Handle(stolen, peer.KindLedgerPoll, func(ctx context.Context, _ roster.Member, poll fields) (fields, error) {
					switch {
					case time.Since(began)%(25*time.Second) > 18*time.Second:
						return fields{positionKey: poll[positionKey]}, nil
					case poll[3] == nil: // it wants the entries
						<-ctx.Done()
						return nil, ctx.Err()
					case c.hasSignedHead:
						return fields{positionKey: truth[positionKey], furthestKey: truth[furthestKey]}, nil
					}
					return fields{positionKey: truth[positionKey]}, nil
				})

				var last time.Duration
				for ; time.Since(began) < 100*time.Second; time.Sleep(100 * time.Millisecond) {
					if n.at(victim).Advertised() > n.at(victim).Position() {
						last = time.Since(began)
					}
				}
				if last > c.believedFor || c.hasSignedHead && last == 0 {
					n.Errorf("%s last waited for the thief's entries after %v", victim, last)
				}
			})
		})
	}
}

// The mate's log is removed, which stands for its being trimmed.
func TestABoxThatTheLogHasLeftBehindCatchesUpWithAnOrdinaryMateInACut(t *testing.T) {
	simulate(t, oneOrdinarySite, func(n *network) {
		const mate = "s3-0"
		const late = "s3-1"
		n.kill(late)
		rec := n.publish(n.status().Leader, "maps/a")
		time.Sleep(3 * time.Minute) // for the catalogue to be flushed
		n.kill(mate)
		err := os.RemoveAll(filepath.Join(n.config(mate).Dir, "log"))
		if err != nil {
			n.Fatal(err)
		}
		n.IsolateSites("s3")
		n.start(mate, late)
		time.Sleep(10 * time.Second)
		if n.at(mate).Position() < rec.Version {
			n.Fatal("the mate has lost the version")
		}
		if n.at(late).Position() < rec.Version {
			n.Error("it lacks a version that its mate serves")
		}
	})
}
