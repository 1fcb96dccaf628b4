package keep_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/custodytest"
	publishing "harborline.example/tidewater/internal/custody/publish"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// crowd asks a box for all the room that its floor could have, as a repair does, and keeps what it
// gets.
func crowd(t *testing.T, b *custodytest.Box) {
	b.TrustedHolder.MakeWay(t.Context(), object.Record{Size: roomy}, sourceHasIt)
	usage := b.Floor.Usage()
	for _, bytes := range []int64{usage.Limit - usage.Floor - usage.Kept, usage.Kept} {
		stage, err := b.Floor.Stage(bytes)
		if err == nil {
			t.Cleanup(stage.Discard)
		}
	}
}

func TestTrustedHoldersWithNoRoomLeftStillRebuildEveryFloorThatOrdinaryBoxesLose(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		records := publishMany(t, n, 30, 2000)
		time.Sleep(soon)
		for _, box := range ordinary(n) {
			n.Crash(box)
		}
		for _, box := range trustedHolders {
			crowd(t, n.Box(box))
		}
		time.Sleep(repairTime)
		for _, rec := range records {
			if len(outOfReach(n, rec)) < 2 || !slices.ContainsFunc(n.Holding(rec), isTrustedHolder) {
				t.Errorf("version %d is held by %v, and kept by %v", rec.Version, n.Holding(rec), n.Keeping(rec))
			}
		}
		expectHonestBudgets(t, n)
	})
}

func TestTheLastTrustedCopyMakesWayOnlyIfItsBucketAllowsThat(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 0, 2000)
		time.Sleep(soon)
		var crowds sync.WaitGroup
		for _, box := range trustedHolders {
			crowds.Go(func() { crowd(t, n.Box(box)) })
		}
		crowds.Wait()
		time.Sleep(repairTime)
		if len(n.Keeping(rec)) == 0 {
			t.Error("no trusted box has it")
		}
		n.Log.AllowUnkept()
		time.Sleep(later)
		if len(n.Keeping(rec)) > 0 {
			t.Errorf("%v keep it in the room for demand", n.Keeping(rec))
		}
	})
}

func TestAFloorCopyThatLeavesAFullTrustedBoxIsKeptAllTheSame(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 1, 2000)
		for _, box := range trustedHolders {
			crowd(t, n.Box(box))
		}
		time.Sleep(soon)
		from := rec.Holders[slices.IndexFunc(rec.Holders, isTrustedHolder)]
		err := n.Box(from).Repairer.HandOn(t.Context(), rec, ordinary(n, rec.Holders...)[0])
		time.Sleep(later)
		if err != nil || len(outOfReach(n, rec)) == 0 {
			t.Errorf("the move ended with %v, and left it on the trusted boxes %v", err, outOfReach(n, rec))
		}
	})
}

func TestAPublishThatNoTrustedBoxHasRoomForIsRefusedAndNotRecorded(t *testing.T) {
	scenarioOf(t, members(10_000, 10_000, 10_000), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		for _, size := range []int64{200_000, -1} {
			upload := n.Upload(200_000)
			upload.Size = size
			_, err := n.PublishKept(trustedHolders[0], upload)
			if err == nil || object.AsRefusal(err).Reason != object.NoRoom || !strings.Contains(err.Error(), "test --allow-unkept") {
				t.Fatalf("it ended with %v", err)
			}
		}
		if len(n.Log.Records()) > 0 {
			t.Error("it was recorded")
		}
		n.ExpectSettled()
	})
}

// expectTrustedCopies publishes many versions, each of which must be acknowledged, and be on a
// trusted box by then.
func expectTrustedCopies(t *testing.T, n *custodytest.Network, size int) {
	t.Helper()
	for range 20 {
		rec := publish(t, n, size)
		if len(outOfReach(n, rec)) == 0 {
			t.Errorf("version %d was acknowledged, and no trusted box has it", rec.Version)
		}
	}
}

func TestATrustedHolderWhoseAnswerIsLostIsNotTakenToBeFull(t *testing.T) {
	scenarioOf(t, members(10_000, roomy, 10_000), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		n.Box(trustedHolders[1]).Net.Handle(peer.KindKeep, func(context.Context, roster.Member, peer.Message) ([]byte, error) { return nil, peer.ErrBusy })
		for range 10 {
			rec, err := n.PublishKept(trustedHolders[0], n.Upload(20_000))
			if err == nil && len(outOfReach(n, rec)) == 0 || err != nil && object.AsRefusal(err).Reason != object.NotNow {
				t.Errorf("it ended with %v, and is on the trusted boxes %v", err, outOfReach(n, rec))
			}
		}
	})
}

// A renamingPublisher's records name a trusted box that was sent nothing, as when a copyset changes
// hands before the commit.
type renamingPublisher struct{ *publishing.Publisher }

func (p renamingPublisher) PublishIf(ctx context.Context, in api.Upload, check func(object.Record) error) (object.Record, error) {
	rec, err := p.Publisher.PublishIf(ctx, in, check)
	rec.Holders = append(slices.Clip(rec.Holders), trustedHolders[1])
	return rec, err
}

func TestATrustedBoxThatIsOnlyNamedDoesNotStandForATrustedCopy(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		b := n.Box(trustedHolders[0])
		for range 20 {
			rec, err := b.TrustedHolder.Publisher(renamingPublisher{Publisher: b.Publisher}).Publish(t.Context(), n.Upload(2000))
			if err != nil || len(outOfReach(n, rec)) == 0 {
				t.Fatalf("version %d is on no trusted box, and its publish ended with %v", rec.Version, err)
			}
		}
	})
}

func TestAnotherTrustedHolderTakesTheFirstCopyWhenThePublishersDiskHangs(t *testing.T) {
	for _, hung := range []string{"create", "write", "sync", "rename", "syncdir"} {
		t.Run(hung, func(t *testing.T) {
			scenario(t, func(t *testing.T, n *custodytest.Network) {
				recovered := time.Now().Add(time.Hour)
				n.BeforeStep(func(box roster.Box, op, path string) {
					if box == trustedHolders[0] && op == hung && strings.HasPrefix(path, "kept") {
						sleep.For(t.Context(), time.Until(recovered))
					}
				})
				expectTrustedCopies(t, n, 500_000)
				if !time.Now().Before(recovered) {
					t.Error("a publish waited for the disk")
				}
			})
		})
	}
}

func TestOthersTakeChargeForATrustedHolderThatHearsNothingOfTheLedger(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		n.Blind(trustedHolders[2])
		records := publishMany(t, n, 40, 2000)
		time.Sleep(later)
		for _, rec := range records {
			if on := outOfReach(n, rec); custodytest.Sites(on) < 2 {
				t.Errorf("version %d is on the trusted boxes %v", rec.Version, on)
			}
		}
	})
}

func TestAFloorCopyWhoseReleaseItsTrustedBoxMissedIsHeld(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 2, 2000)
		time.Sleep(soon)
		away := rec.Holders[slices.IndexFunc(rec.Holders, isTrustedHolder)]
		before := n.Back(away)
		n.Log.Erase(rec, true)
		n.Restore(away, before.WithSnapshot())
		time.Sleep(later)
		if count := len(trash(n)[rec.Name]); count != 2 {
			t.Errorf("%d boxes hold it", count)
		}
	})
}

func drain(t *testing.T, n *custodytest.Network, box roster.Box) error {
	ctx, cancel := context.WithTimeout(t.Context(), repairTime)
	defer cancel()
	return errors.Join(n.Drain(ctx, box), n.Box(box).TrustedHolder.HandOn(ctx))
}

func TestADrainedTrustedHolderHandsOnWhatARuleReleased(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		records := publishMany(t, n, 10, 100_000)
		time.Sleep(soon)
		for _, rec := range records {
			n.Log.Erase(rec, true)
		}
		time.Sleep(soon)
		err := drain(t, n, trustedHolders[0])
		n.Box(trustedHolders[0]).Disk.Delete("released/")
		for _, rec := range records {
			files := trash(n)[rec.Name]
			if err != nil || len(files) != 2 || !bytes.Equal(files[0], files[1]) {
				t.Errorf("the drain ended with %v, and %d other boxes hold version %d", err, len(files), rec.Version)
			}
		}
	})
}

func TestADrainDoesNotEndWhileItsBoxHasTheLastTrustedCopy(t *testing.T) {
	scenarioOf(t, members(roomy, 10_000, 10_000), func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		rec := publishUntil(t, n, 0, 200_000)
		time.Sleep(soon)
		if drain(t, n, trustedHolders[0]) == nil || len(n.Keeping(rec)) != 1 {
			t.Errorf("it ended, and %v keep the version", n.Keeping(rec))
		}
		n.Log.AllowUnkept()
		err := drain(t, n, trustedHolders[0])
		if err != nil {
			t.Errorf("though the version may go unkept: %v", err)
		}
	})
}

func TestAnUploadThatOutlastsItsBoxsDrainIsKeptByAnother(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		var uploads sync.WaitGroup
		end, finish := io.Pipe()
		for range 20 {
			upload := n.Upload(2000)
			upload.Body = io.MultiReader(upload.Body, end)
			uploads.Go(func() {
				rec, err := n.PublishKept(trustedHolders[0], upload)
				if err != nil || len(outOfReach(n, rec, trustedHolders[0])) == 0 {
					t.Errorf("version %d is on no trusted box that stays, and its publish ended with %v", rec.Version, err)
				}
			})
		}
		time.Sleep(soon)
		err := drain(t, n, trustedHolders[0])
		finish.Close()
		uploads.Wait()
		if err != nil {
			t.Error(err)
		}
	})
}
