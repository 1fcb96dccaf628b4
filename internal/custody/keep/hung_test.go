package keep_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
)

func TestAPublishIsAnsweredThoughTheSyncOfItsKeptCopyHangs(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		n.BeforeStep(func(box roster.Box, op, path string) {
			if box == trustedHolders[0] && op == "sync" && strings.HasPrefix(path, "kept") {
				time.Sleep(later)
			}
		})
		for range 10 {
			began := time.Now()
			rec, err := n.PublishKept(trustedHolders[0], n.Upload(2000))
			if took := time.Since(began); took > 2*soon {
				t.Errorf("the answer took %v", took)
			}
			if err == nil && len(n.Keeping(rec)) == 0 && !slices.ContainsFunc(rec.Holders, isTrustedHolder) {
				t.Error("it was acknowledged, and no trusted box has it")
			}
		}
		n.BeforeStep(nil)
		time.Sleep(later)
	})
}
