package ledger_test

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// leaveAsUpgraded makes the stopped boxes' catalogues ones that were upgraded to Format4, and changes one box's rows.
func (n *network) leaveAsUpgraded(odd roster.Box, change func(*tables.Edit)) {
	n.leaveEachAsUpgraded(map[roster.Box]func(*tables.Edit){odd: change})
}

func (n *network) leaveEachAsUpgraded(changes map[roster.Box]func(*tables.Edit)) {
	for _, box := range n.all {
		r, err := replica.Open(n.config(box).Dir, replica.Progress{}, signer{}, slog.New(slog.DiscardHandler))
		n.require(err)
		summary := r.Catalog.Summary()
		summary.Format = catalog.Format4
		summary.Upgraded = true
		summary.Attested = nil
		r.Catalog.Store().Update(func(e *tables.Edit) {
			if changes[box] != nil {
				changes[box](e)
			}
			e.Put('h', "", wire.Encode(summary))
			e.Cut(wire.Encode(catalog.Checkpoint{Mark: summary.Mark, Format: summary.Format, Origin: summary.Origin}))
		})
		n.require(r.Catalog.Store().Flush())
		n.require(r.Close())
	}
}

// restartAsUpgraded stops all boxes at one position first.
func (n *network) restartAsUpgraded(odd roster.Box, change func(*tables.Edit)) {
	time.Sleep(time.Second)
	n.within(10*time.Second, "the boxes are level", func() bool {
		return n.each(n.all, func(r *run) bool { return r.Position() == n.status().Position })
	})
	n.kill(n.all...)
	n.leaveAsUpgraded(odd, change)
	n.history = nil // the odd box applies what the others refuse
	n.start(n.all...)
	n.within(30*time.Second, "the newest format begins", func() bool { return n.at(odd).Format() == catalog.NewestFormat })
}

func TestABoxThatCountsAQuotaDifferentlyAcknowledgesNothingThatTheOthersRefuse(t *testing.T) {
	for _, odd := range []roster.Box{"s0-0", "s1-0", "s2-0"} { // of which one leads
		t.Run(string(odd), func(t *testing.T) {
			simulate(t, threeVotersAndAHolder, func(n *network) {
				n.publish(odd, "clips/old")
				n.require(n.at(odd).Configure(n.Context(), "clips", object.BucketChange{QuotaBytes: new(int64(1500))}))
				n.restartAsUpgraded(odd, func(e *tables.Edit) { e.Delete('k', "clips") })
				if _, err := n.at(odd).publish("clips/new", object.Condition{}); reason(err) != object.NoRoom {
					n.Errorf("a publish past the quota got %v", err)
				}
				n.publish(odd, "maps/after")
				if _, has := n.at(odd).Newest("clips/new"); has || !n.fresh(n.all) {
					n.Error("the box has not taken the others' catalogue")
				}
			})
		})
	}
}

// withDisks gives the boxes disks, by whose size an ordinary one's word is limited.
func withDisks(s shape) shape {
	s.diskBytes = 1 << 30
	return s
}

func TestAVersionThatOnlyAnOddCatalogueHadGoesToLostAndFound(t *testing.T) {
	simulate(t, withDisks(threeVotersAndAHolder), func(n *network) {
		time.Sleep(ticketsEnd) // so that no election is near its ticket
		publisher := n.at(n.all[0])
		ticket := publisher.Ticket(30 * time.Second)
		lost := draft("clips/lost")
		orphan := n.signed(n.all[0], lost, ticket)
		committed, err := publisher.Commit(n.Context(), lost, object.Condition{}, ticket)
		n.require(err)
		_, err = publisher.Erase(n.Context(), lost.Name, committed.Version)
		n.require(err)
		time.Sleep(ticketsEnd)
		lost.Version = committed.Version
		n.restartAsUpgraded(loneHolder, func(e *tables.Edit) {
			e.Put('R', string(binary.BigEndian.AppendUint64(nil, uint64(lost.Version))), wire.Encode(lost))
		})
		n.within(time.Minute, "the holder takes the voters' catalogue", func() bool {
			_, outcome := n.at(loneHolder).Outcome(lost.Upload, ticket)
			if outcome == ledger.Never {
				n.Fatal("it would delete the file")
			}
			return outcome == ledger.Orphaned && n.at(loneHolder).HasLeader()
		})
		if found := n.offer(loneHolder, orphan); len(found) != 1 {
			n.Errorf("lost+found has %+v", found)
		}
	})
}

// The thief says just what the honest holder of the test above does.
func TestAnErasedVersionThatAStolenBoxOffersIsAdoptedOnlyAsItsOwnFileAndOnce(t *testing.T) {
	simulate(t, withDisks(threeVotersAndAHolder), func(n *network) {
		time.Sleep(ticketsEnd)
		publisher := n.all[0]
		ticket := n.at(publisher).Ticket(30 * time.Second)
		erased := draft("clips/released")
		orphan := n.signed(publisher, erased, ticket)
		committed, err := n.at(publisher).Commit(n.Context(), erased, object.Condition{}, ticket)
		n.require(err)
		_, err = n.at(publisher).Erase(n.Context(), erased.Name, committed.Version)
		n.require(err)
		time.Sleep(ticketsEnd)
		n.restartAsUpgraded(loneHolder, nil)
		n.publish(publisher, "maps/after")

		orphan.Disputed = true
		lie := func() []object.Record {
			leader := n.status().Leader
			_, err := wire.Ask[object.Version](n.Context(), n.at(loneHolder).net, leader, peer.KindLedgerAdopt, peer.Bulk, []ledger.Orphan{orphan})
			n.require(err)
			return slices.DeleteFunc(n.at(leader).Versions(object.LostFound+"/", "", 0, 100), func(r object.Record) bool { return r.Deleted })
		}
		for _, found := range lie() {
			if !strings.HasPrefix(found.Name.Key(), "-/"+loneHolder+"/") {
				n.Errorf("it is back as %s, which passes for a publisher's", found.Name)
			}
			_, err = n.at(publisher).Erase(n.Context(), found.Name, found.Version)
			n.require(err)
		}
		if len(lie()) != 0 {
			n.Error("it came back a second time")
		}
	})
}
