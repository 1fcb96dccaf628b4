package services_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/servicetest"
)

var faultRounds = flag.Int("fault-rounds", 2, "how many boxes are killed, paused or cut off in turn during the transactions")

// A transaction read two lists, and then, unless it is an audit, added its id to the second. That invites write skew.
type transaction struct {
	id           string
	lists        [2]int
	isAudit      bool
	read         [2][]string
	began, ended time.Time
}

func idsIn(line string) []string { return strings.Fields(strings.TrimPrefix(line, "-")) }

func TestTransactionsThroughFaultsHaveASerialOrderThatAgreesWithTheClock(t *testing.T) {
	t.Parallel()
	const lists = 5
	n := startTown(t)
	n.command("bucket", "app", "--writable", "s/")
	n.install("app/script.wasm", servicetest.Script(t))
	var isOver atomic.Bool
	var clients sync.WaitGroup
	histories := make([][]transaction, 12)
	for client := range histories {
		clients.Go(func() {
			for i := 0; !isOver.Load(); i++ {
				x := transaction{id: fmt.Sprint(client, ".", i), lists: [2]int(rand.Perm(lists)), isAudit: i%4 == 3, began: time.Now()}
				call := fmt.Sprintf("%sget,s/%d;get,s/%d", script, x.lists[0], x.lists[1])
				if !x.isAudit {
					call += fmt.Sprintf(";push,s/%d,%s", x.lists[1], x.id)
				}
				a := n.insist(rand.IntN(len(n.Boxes)), call, x.id)
				x.ended = time.Now()
				if err := a.Has(http.StatusOK); err != nil {
					t.Error(err)
					return
				}
				lines := strings.Split(string(a.Body), "\n")
				x.read = [2][]string{idsIn(lines[0]), idsIn(lines[1])}
				histories[client] = append(histories[client], x)
			}
		})
	}
	for round := range *faultRounds {
		time.Sleep(2 * time.Second)
		victim := n.Box(fmt.Sprintf("s%d-0", (round+round/3)%3))
		[]func(){victim.Kill, victim.Pause, func() { n.Cut(victim.Site) }}[round%3]()
		time.Sleep(3 * time.Second)
		[]func(){victim.Start, victim.Resume, n.Heal}[round%3]()
		victim.AwaitReady()
	}
	isOver.Store(true)
	clients.Wait()

	last := transaction{isAudit: true, began: time.Now(), ended: time.Now()}
	all := slices.Concat(histories...)
	for list := range lists {
		ids := idsIn(string(n.insist(0, fmt.Sprint(script, "get,s/", list), "").Body))
		last.lists = [2]int{list, list}
		last.read = [2][]string{ids, ids}
		all = append(all, last)
	}
	t.Logf("%d transactions", len(all))
	if left := unorderable(all, make([][]string, lists)); len(left) > 0 {
		t.Errorf("%d transactions fit no serial order; the first is %+v", len(left), left[0])
	}
}

// unorderable replays transactions on some lists for as long as any can come next, and gives those that are left.
func unorderable(left []transaction, lists [][]string) []transaction {
	mayComeNext := func(x transaction) bool {
		mustPrecede := func(other transaction) bool {
			i := slices.Index(other.lists[:], x.lists[1])
			readsWhatItReplaces := !x.isAudit && other.id != x.id && i >= 0 && len(other.read[i]) == len(x.read[1])
			return readsWhatItReplaces || other.ended.Before(x.began)
		}
		return slices.Equal(x.read[0], lists[x.lists[0]]) && slices.Equal(x.read[1], lists[x.lists[1]]) && !slices.ContainsFunc(left, mustPrecede)
	}
	for {
		next := slices.IndexFunc(left, mayComeNext)
		if next < 0 {
			return left
		}
		if x := left[next]; !x.isAudit {
			lists[x.lists[1]] = append(lists[x.lists[1]], x.id)
		}
		left = slices.Delete(left, next, next+1)
	}
}
