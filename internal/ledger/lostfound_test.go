package ledger_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func (n *network) signed(publisher roster.Box, r object.Record, t ledger.Ticket) ledger.Orphan {
	n.Helper()
	intent, err := n.at(publisher).SignIntent(r, t)
	if err != nil {
		n.Fatal(err)
	}
	return ledger.Orphan{Intent: intent}
}

// offer returns all that is then in lost+found, deletions included.
func (n *network) offer(holder roster.Box, orphans ...ledger.Orphan) []object.Record {
	n.Helper()
	if err := n.at(holder).Adopt(n.Context(), orphans); err != nil {
		n.Fatal(err)
	}
	return n.at(holder).Versions(object.LostFound+"/", "", 0, 100)
}

// interrupt has an election, and waits for every ticket to end.
func (n *network) interrupt() {
	leader := n.status().Leader
	n.kill(leader)
	time.Sleep(10 * time.Second)
	n.start(leader)
	n.settle(3)
	time.Sleep(ticketsEnd)
}

func TestAnUploadOfUnknownFateIsAdoptedOnceThoughItIsOfferedAgainAfterItsRelease(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		publisher := n.all[0]
		meant := draft(object.Name("maps/" + strings.Repeat("k", object.MaxKeyBytes)))
		ticket := n.at(publisher).Ticket(30 * time.Second)
		orphan := n.signed(publisher, meant, ticket)
		if found := n.offer(loneHolder, orphan); len(found) > 0 {
			n.Fatalf("while it could still commit, it became %+v", found)
		}
		n.interrupt()

		n.offer(loneHolder, orphan, orphan)
		found := n.offer(n.all[1], orphan)
		if len(found) != 1 || !strings.HasPrefix(string(found[0].Name), fmt.Sprintf("lost+found/%s@%d-", meant.Name, ticket.Since)) {
			n.Fatalf("lost+found has %+v", found)
		}
		if _, isPublished := n.at(publisher).Newest(meant.Name); isPublished {
			n.Error("it became a version of the name that it was meant for")
		}
		n.release(publisher, held{record: found[0]})
		time.Sleep(time.Hour)
		if found := n.offer(loneHolder, orphan); len(found) != 1 || !found[0].Deleted {
			n.Errorf("after its release, lost+found has %+v", found)
		}
		n.expectOutcome(loneHolder, "after its release", held{upload: meant.Upload, ticket: ticket}, ledger.Never)
	})
}

func TestAnOrdinaryBoxCanHaveNothingAdoptedThatAPublisherDidNotLeaveUnanswered(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		publisher := n.all[0]
		failed := n.signed(publisher, draft("maps/failed"), n.at(publisher).Ticket(30*time.Second))
		time.Sleep(ticketsEnd)
		ticket := n.at(publisher).Ticket(30 * time.Second)
		live := n.commit(publisher, "maps/live", ticket)
		erased := n.commit(publisher, "maps/released", ticket)
		n.release(publisher, erased)
		forged := n.signed(publisher, draft("maps/honest"), ticket)
		forged.Intent = bytes.Replace(forged.Intent, []byte("honest"), []byte("forged"), 1)
		n.interrupt()

		if _, err := n.at(loneHolder).SignIntent(draft("maps/own"), ticket); err == nil {
			n.Error("an ordinary box signed an intent")
		}
		found := n.offer(loneHolder,
			failed,
			forged,
			n.signed(publisher, object.Record{Name: "maps/live", Upload: live.upload}, ticket),
			n.signed(publisher, object.Record{Name: "maps/released", Upload: erased.upload}, ticket),
			ledger.Orphan{Unsigned: &ledger.Unsigned{Upload: object.UploadID{1}, Size: 1}},
			ledger.Orphan{})
		if len(found) > 0 {
			n.Errorf("lost+found has %+v", found)
		}
	})
}

func TestATrustedBoxsFileWithNoIntentIsAdoptedUnderAnIDOfItsBytes(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		file := ledger.Unsigned{Upload: object.UploadID{1}, Name: "maps/a", Size: 5, Root: object.Hash{1}}
		rotten := file
		rotten.Root = object.Hash{2}
		n.offer(n.all[0], ledger.Orphan{Unsigned: &rotten})
		n.offer(n.all[1], ledger.Orphan{Unsigned: &file})
		found := n.offer(n.all[2], ledger.Orphan{Unsigned: &file})
		if len(found) != 2 || found[0].Upload == found[1].Upload || found[0].Upload == file.Upload || found[1].Upload == file.Upload {
			n.Errorf("lost+found has %+v", found)
		}
	})
}

// A publisher that outlives a restore has a ticket of another history, which may not have ended in this one.
func TestAnUploadThatWasAdoptedCannotAlsoBePublished(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		publisher := n.all[0]
		meant := draft("maps/a")
		ticket := n.at(publisher).Ticket(time.Minute)
		ticket.HistoryID++
		if found := n.offer(loneHolder, n.signed(publisher, meant, ticket)); len(found) != 1 {
			n.Fatalf("lost+found has %+v", found)
		}
		// Any other refusal would have the publisher tell the holders to delete it.
		if _, err := n.at(publisher).Commit(n.Context(), meant, object.Never(), ticket); reason(err) != object.NotNow {
			n.Errorf("its commit gave %v", err)
		}
	})
}

func TestLostAndFoundIsPrivateAndTakesNoPublishOrSetting(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		l := n.at(n.all[0])
		_, published := l.publish("lost+found/a", object.Condition{})
		configured := l.Configure(n.Context(), object.LostFound, object.BucketChange{Private: new(false)})
		_, deployed := l.Deploy(n.Context(), object.LostFound, nil, object.SiteRules{}, "", 0)
		for _, err := range []error{published, configured, deployed} {
			if reason(err) != object.Forbidden {
				n.Errorf("got %v", err)
			}
		}
		if !l.Bucket(object.LostFound).Private {
			n.Error("it is public")
		}
	})
}

func TestAnIntentNamesTheFileThatWasAdoptedWithoutItAndAddsNoSecond(t *testing.T) {
	simulate(t, threeVotersAndAHolder, func(n *network) {
		publisher := n.all[0]
		meant := draft("maps/a")
		meant.ContentType = "image/png"
		ticket := n.at(publisher).Ticket(30 * time.Second)
		orphan := n.signed(publisher, meant, ticket)
		n.interrupt()
		unnamed := n.offer(n.all[1], ledger.Orphan{Unsigned: &ledger.Unsigned{Upload: meant.Upload, Size: meant.Size, Root: meant.Root}})[0]
		n.offer(loneHolder, orphan)
		n.offer(loneHolder, orphan)
		found := slices.DeleteFunc(n.at(loneHolder).List(object.LostFound+"/", "", 100), func(r object.Record) bool { return r.Deleted })
		if len(found) != 1 || !strings.HasPrefix(string(found[0].Name), "lost+found/maps/a@") || found[0].ContentType != meant.ContentType {
			n.Fatalf("lost+found has %+v", found)
		}
		rec, outcome := n.at(loneHolder).Outcome(meant.Upload, ticket)
		if outcome != ledger.Orphaned || rec.Upload != unnamed.Upload || found[0].Stored != rec.Version {
			n.Errorf("the holder is told %v of %+v", outcome, rec)
		}
		n.release(publisher, held{record: found[0]})
		time.Sleep(time.Minute)
		n.expectOutcome(loneHolder, "after its erasure", held{upload: meant.Upload, ticket: ticket}, ledger.Never)
		if used, _ := n.at(loneHolder).Usage(object.LostFound); used != 0 {
			n.Errorf("an empty lost+found uses %d bytes", used)
		}
	})
}
