package upgrade

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/internal/transport/peer/wire"
	"harborline.example/tidewater/lab/harness"
)

// A credulous signer opens any stopped box's ledger.
type credulous struct{}

func (credulous) Sign([]byte) ([]byte, error) { return nil, errors.ErrUnsupported }
func (credulous) Verify(_, _ []byte) bool     { return true }

// startWithOddCatalogues runs three voters and three ordinary boxes on 0.2.0. Some have lost the quota of a bucket.
// An upgrade from an earlier build leaves such differences, but only after minutes, and by chance.
func startWithOddCatalogues(t *testing.T, lostQuotas map[string]string) *harness.Network {
	old := buildCommit(t, formatFour)
	n := harness.StartDevOf(t, old, "--empty", "--sites", "3", "--boxes", "2", "--trusted", "1")
	for _, bucket := range lostQuotas {
		runWith(t, old, n.Boxes[0], "bucket", bucket, "--quota", "1000")
	}
	harness.AwaitVisible(t, n.Boxes, n.Boxes[0].Publish("boards/before", nil), time.Now())
	n.Stop()

	ledgers := map[string]*replica.Replica{}
	var furthest *replica.Replica
	for _, b := range n.Boxes {
		r, err := replica.Open(filepath.Join(b.DataDir, "ledger"), replica.Progress{}, credulous{}, slog.New(slog.DiscardHandler))
		harness.Must(t, err)
		ledgers[b.Name] = r
		if furthest == nil || r.Position() > furthest.Position() {
			furthest = r
		}
	}
	for name, r := range ledgers {
		for r.Position() < furthest.Position() {
			run, err := furthest.Since(r.Position(), 1<<20)
			harness.Must(t, err)
			harness.Must(t, r.Extend(run))
		}
		summary := r.Catalog.Summary()
		summary.Upgraded = true
		r.Catalog.Store().Update(func(e *tables.Edit) {
			if lostQuotas[name] != "" {
				e.Delete('k', lostQuotas[name])
			}
			e.Put('h', "", wire.Encode(summary))
			e.Cut(wire.Encode(catalog.Checkpoint{Mark: summary.Mark, Format: summary.Format, Origin: summary.Origin}))
		})
		harness.Must(t, r.Catalog.Store().Flush())
	}
	for _, r := range ledgers {
		harness.Must(t, r.Close())
	}
	n.StartAgain()
	return n
}

// droppedPublish offers a box more than a bucket's quota. It gives an error if that is acknowledged, and a witness then denies it.
func droppedPublish(t *testing.T, bucket string, at, witness *harness.Box) error {
	t.Helper()
	name := bucket + "/" + at.Name
	var put harness.Answer
	harness.Within(t, time.Minute, "a definite answer from "+at.Name, func() error {
		put = at.Put(name, harness.Noise(name, 2000))
		if put.Status == http.StatusCreated {
			return nil
		}
		return put.Refuses(http.StatusInsufficientStorage)
	})
	harness.AwaitVisible(t, []*harness.Box{witness}, at.Publish("boards/after", nil), time.Now())
	if put.Status != http.StatusCreated {
		return nil
	}
	read := witness.Get(name)
	if read.Status == http.StatusNotFound {
		return fmt.Errorf("%s got 201 at %s, and is 404 at %s", name, at, witness)
	}
	harness.Must(t, read.Has(http.StatusOK))
	return nil
}

func TestUpgradedVotersOfWhichNoTwoAgreedDropNoPublishWhileOthersRunTheOldBuild(t *testing.T) {
	t.Parallel()
	lostQuotas := map[string]string{"s0-0": "clips", "s1-0": "maps", "s2-0": "menus"}
	n := startWithOddCatalogues(t, lostQuotas)
	voters := n.Where(func(b *harness.Box) bool { return !b.Ordinary })
	for i := range voters {
		b := voters[len(voters)-1-i] // so that the catalogue to take is one of the old build's
		replace(b, harness.Binary(t))
		harness.Must(t, droppedPublish(t, lostQuotas[b.Name], b, b))
	}
	for i, b := range voters {
		harness.Must(t, droppedPublish(t, lostQuotas[b.Name], b, voters[(i+1)%len(voters)]))
	}
}

func TestABoxOnTheOldBuildAcknowledgesNothingThatTheUpgradedVotersRefuse(t *testing.T) {
	t.Parallel()
	n := startWithOddCatalogues(t, map[string]string{"s2-0": "clips"})
	replace(n.Box("s0-0"), harness.Binary(t))
	replace(n.Box("s1-0"), harness.Binary(t))
	knownbug.Expect(t, "old-build-acknowledges-what-the-others-refuse", droppedPublish(t, "clips", n.Box("s2-0"), n.Box("s0-0")))
}
