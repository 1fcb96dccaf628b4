package world

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/enrol"
	"harborline.example/tidewater/lab/scale/machine"
)

const (
	// loadsAtOnce is how many of the first objects are being published, for each trusted box. It is the lab's figure for the target.
	loadsAtOnce = 50
	// One that fails is tried again after loadPause, up to loadTries times.
	loadPause = time.Second
	loadTries = 20
)

// grow makes the network as an operator does. All boxes join through the first, in any order, and then every object is published.
func (w *world) grow(r *recorder) {
	founder := w.trusted[0]
	w.start(founder, true)
	w.promises.setInReach([]*box{founder}, true)
	random := w.random(10)
	for _, b := range w.boxes {
		if b != founder {
			time.AfterFunc(time.Duration(random.Int64N(int64(w.Grow))), func() { w.join(b, founder) })
		}
	}
	began := time.Now()
	r.recordUntil(phaseJoining, nil, func() bool { return w.countReady() == len(w.boxes) || time.Since(began) > w.Grow+startLimit })
	if ready := w.countReady(); ready < len(w.boxes) {
		w.must(fmt.Errorf("only %d boxes joined and became ready", ready))
	}
	var isLoaded atomic.Bool
	load := func() {
		go func() {
			w.must(w.publishAll())
			isLoaded.Store(true)
		}()
	}
	r.recordUntil(phaseLoading, load, isLoaded.Load)
}

// join does what a visit to package enrol does, for a box that has its certificate already.
func (w *world) join(b, through *box) {
	register := through.run.Load().ledger
	leave := through.machine.Enter()
	through.machine.Spend(machine.DialCost + machine.KeyExchangeCost)
	for register.Enrol(context.Background(), b.Member) != nil {
		time.Sleep(loadPause)
	}
	b.seeds = enrol.Seeds(b.Member, register.Roster())
	leave()
	w.start(b, false)
	w.promises.setInReach([]*box{b}, true)
}

// allowUnkept is needed because the trusted boxes have no more disk than any other.
func allowUnkept(through *run) error {
	allow := object.BucketChange{AllowUnkept: new(true)}
	return errors.Join(through.ledger.Configure(through.ctx, "town", allow), through.ledger.Configure(through.ctx, "live", allow))
}

func (w *world) publishAll() error {
	leave := w.trusted[0].machine.Enter()
	err := allowUnkept(w.trusted[0].run.Load())
	leave()
	if err != nil {
		return err
	}
	var loads errgroup.Group
	loads.SetLimit(loadsAtOnce * len(w.trusted))
	random := w.random(2)
	for i, o := range w.objects {
		content := w.pool.draw(random)
		loads.Go(func() error {
			for range loadTries {
				if w.save(w.trusted[i%len(w.trusted)], o, content) {
					return nil
				}
				time.Sleep(loadPause)
			}
			return fmt.Errorf("%s could not be published in %d tries", o.name, loadTries)
		})
	}
	return loads.Wait()
}
