package barge

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneHoldsItAtATimeAndNoWaiterIsForgotten(t *testing.T) {
	const workers = 64
	const turns = 500
	var m Mutex
	var all sync.WaitGroup
	count := 0
	for range workers {
		all.Go(func() {
			for turn := range turns {
				m.Lock()
				was := count
				if turn%8 == 0 {
					runtime.Gosched()
				}
				count = was + 1
				m.Unlock()
			}
		})
	}
	all.Wait()
	if count != workers*turns {
		t.Errorf("%d of %d turns were counted", count, workers*turns)
	}
}

func TestWhoeverLetsGoMayTakeItAgainHoweverLongOthersHaveWaited(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		var m Mutex
		m.Lock()
		go func() {
			m.Lock()
			time.Sleep(time.Second)
			m.Unlock()
		}()
		time.Sleep(time.Minute)
		m.Unlock()
		if !m.TryLock() {
			t.Fatal("the lock was handed to a waiter that was not running")
		}
		m.Unlock()
		time.Sleep(time.Minute)
	})
}
