package span

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/tidewater/lab/bench/usage"
)

const (
	// checksPerCore is what a core of the machines on which the costs were fitted does in a trial.
	checksPerCore = 12_000
	// trialNap is about as long as a signature takes to check.
	trialNap = 100 * time.Microsecond
	// usualCores is assumed of a machine that has had no trial.
	usualCores = 8
)

// A Machine is a line of a hosts file: a name, and perhaps what Try found there.
type Machine struct {
	Name string
	// Stolen is the share of its time that its host gave to others.
	Stolen float64
	// Cores is the work that it got done meanwhile, in standard cores.
	Cores float64
}

func (m Machine) String() string { return fmt.Sprintf("%s %.3f %.2f", m.Name, m.Stolen, m.Cores) }

// Try checks signatures on every core, first without a pause and then between naps. A host may
// leave a busy core alone and yet be slow to wake an idle one, and boxes wake theirs all the time.
func Try(ctx context.Context, name string, length time.Duration) Machine {
	checks, stolenBusy := work(ctx, length/2, 0)
	_, stolenWaking := work(ctx, length/2, trialNap)
	return Machine{Name: name, Stolen: max(stolenBusy, stolenWaking), Cores: checks / checksPerCore}
}

func work(ctx context.Context, length, nap time.Duration) (checksPerSecond, stolen float64) {
	ctx, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public := key.Public().(ed25519.PublicKey)
	signature := ed25519.Sign(key, nil)
	before := usage.ReadMachine()
	began := time.Now()
	var checks atomic.Int64
	var cores sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		cores.Go(func() {
			for ctx.Err() == nil && ed25519.Verify(public, nil, signature) {
				checks.Add(1)
				if nap > 0 { // Go's own timers would round it up to a millisecond
					_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(nap.Nanoseconds())))
				}
			}
		})
	}
	cores.Wait()
	return float64(checks.Load()) / time.Since(began).Seconds(), usage.ReadMachine().StolenSince(before)
}

// ParseMachines reads a hosts file.
func ParseMachines(text string) (machines []Machine, err error) {
	for line := range strings.Lines(text) {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		m := Machine{Name: fields[0], Cores: usualCores}
		var errStolen, errCores error
		if len(fields) == 3 {
			m.Stolen, errStolen = strconv.ParseFloat(fields[1], 64)
			m.Cores, errCores = strconv.ParseFloat(fields[2], 64)
		}
		isSound := m.Stolen >= 0 && m.Cores > 0 && cmp.Or(errStolen, errCores) == nil
		if !isSound || len(fields) != 1 && len(fields) != 3 {
			return nil, fmt.Errorf("%q is neither one machine's name nor a line from `try`", strings.TrimSpace(line))
		}
		machines = append(machines, m)
	}
	return machines, nil
}

// Choose takes the so many least robbed machines, or with zero all that are fit, in their order.
// Speed only breaks ties, since a slow machine is simply dealt less. So is a robbed one, if too few are fit.
func Choose(machines []Machine, count int) (chosen, spare []Machine, err error) {
	if count == 0 {
		count = len(slices.DeleteFunc(slices.Clone(machines), func(m Machine) bool { return m.Stolen > usage.MostStolen }))
	}
	if count == 0 {
		return nil, nil, fmt.Errorf("none of the %d machines has under %.0f%% of its time stolen", len(machines), 100*usage.MostStolen)
	} else if count > len(machines) {
		return nil, nil, fmt.Errorf("there are only %d machines: add %d", len(machines), count-len(machines))
	}
	best := slices.SortedStableFunc(slices.Values(machines), func(a, b Machine) int {
		return cmp.Or(cmp.Compare(a.Stolen, b.Stolen), cmp.Compare(b.Cores, a.Cores))
	})[:count]
	for _, m := range machines {
		if !slices.Contains(best, m) {
			spare = append(spare, m)
			continue
		}
		if m.Stolen > usage.MostStolen {
			m.Cores *= 1 - m.Stolen
		}
		chosen = append(chosen, m)
	}
	return chosen, spare, nil
}

// believedCores is what each machine is dealt by. A trial shows that one is slow, but hardly that another will stay fast:
// among 225, those that it found fastest tipped first. So only a third of what one has above the median counts.
func believedCores(machines []Machine) (cores []float64) {
	for _, m := range machines {
		cores = append(cores, m.Cores)
	}
	sorted := slices.Sorted(slices.Values(cores))
	for i, c := range cores {
		cores[i] = c - max(0, c-sorted[len(sorted)/2])*2/3
	}
	return cores
}
