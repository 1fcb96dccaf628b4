package keep_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
)

func TestAFloorCopyThatHasSteppedBackStaysOnItsTrustedBoxHoweverLongThatPauses(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 2, 2000)
		time.Sleep(soon)
		from := rec.Holders[slices.IndexFunc(rec.Holders, isTrustedHolder)]
		var hasPaused atomic.Bool
		n.BeforeStep(func(box roster.Box, op, path string) {
			if box == from && op == "counted" && !hasPaused.Swap(true) {
				time.Sleep(later)
			}
			if box == from && op == "remove" && strings.Contains(path, fmt.Sprintf("%x", rec.Upload)) {
				t.Errorf("%s removes %s", from, path)
			}
		})
		others := slices.DeleteFunc(n.Names(rec.Holders...), isTrustedHolder)
		_ = n.Box(from).Repairer.HandOn(t.Context(), rec, others[0]) // its count is too old after the pause
		time.Sleep(later)
		if !slices.Contains(n.Keeping(rec), from) {
			t.Errorf("%s has let its floor copy go, and only %v keep the version", from, n.Keeping(rec))
		}
	})
}

func TestAFloorCopyDoesNotLeaveOnTheStrengthOfAKeptCopyThatIsBeingRemoved(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		rec := publishUntil(t, n, 0, 2000)
		time.Sleep(soon)
		trustedHolder := n.Keeping(rec)[0]
		others := slices.DeleteFunc(n.Names(rec.Holders...), isTrustedHolder)
		removing := make(chan struct{})
		resume := make(chan struct{})
		var pause sync.Once
		n.BeforeStep(func(box roster.Box, op, path string) {
			if box == trustedHolder && op == "remove" && strings.HasPrefix(path, "kept/") {
				pause.Do(func() {
					close(removing)
					<-resume
				})
			}
		})
		if err := n.Box(rec.Holders[0]).Repairer.HandOn(t.Context(), rec, trustedHolder); err != nil {
			t.Fatal(err)
		}
		<-removing
		var moving sync.WaitGroup
		defer moving.Wait()
		moving.Go(func() { _ = n.Box(trustedHolder).Repairer.HandOn(t.Context(), rec, others[0]) }) // it may give up
		time.Sleep(2 * soon)
		if !slices.Contains(n.Holding(rec), trustedHolder) {
			t.Errorf("%s has let both its copies go at once", trustedHolder)
		}
		close(resume)
	})
}
