package fetch

import (
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/sys/barge"
	"harborline.example/tidewater/internal/sys/buffer"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// The locks are taken in this order: a version's stripe, the machine's, a stream's, the read-ahead pool's.
// The machine's is held only while it decides. A stripe's is held until what has come is in the cache, so
// that nobody finds a chunk neither there nor on its way. Requests and waiters are dealt with under neither.

// stripeCount is so many that two versions which are being fetched at once seldom share a lock.
const stripeCount = 64

// A stripe has the transfers of some versions.
type stripe struct {
	mu        barge.Mutex
	transfers map[object.Version]*transfer
}

// A transfer has an alarm of its own until it joins the machine.
type transfer struct {
	machine.Transfer
	alarm alarm
}

type alarm struct {
	sleep.Alarm
	at time.Duration // zero unless it is set
}

// setAlarm has an alarm ring at a time, or with zero not at all.
func (f *Fetcher) setAlarm(a *alarm, at time.Duration) {
	if at == a.at || f.life.Err() != nil {
		return
	}
	a.at = at
	if at == 0 {
		a.Clear()
	} else {
		a.Set(at - f.now())
	}
}

// A waiter is anything on this box that waits for chunks. Several goroutines may call deliver at once.
type waiter interface{ deliver(machine.Result) }

// A batch is one goroutine's steps. Their requests leave together, in one message for each box.
type batch struct {
	f              *Fetcher
	step           *machine.Step
	asks, callOffs requests
	// version is the one whose stripe is locked. transfer is nil until the step has begun.
	version  object.Version
	transfer *transfer
}

// step gives the machine an event of a version's, and carries out the effects.
func (f *Fetcher) step(v object.Version, event func(*machine.Step)) {
	b := f.newBatch()
	b.on(v, func() { event(b.begin()) })
	b.send()
}

// stepMachine is step for an event that is no version's.
func (f *Fetcher) stepMachine(event func(*machine.Step)) {
	b := f.newBatch()
	effects := b.decideForMachine(event)
	b.passOn(&effects)
	b.carryOut(&effects)
	b.send()
}

func (f *Fetcher) tick() {
	f.stepMachine(func(step *machine.Step) {
		f.alarm.at = 0
		step.Tick()
	})
}

func (f *Fetcher) newBatch() *batch { return f.batches.Get().(*batch) }

// send ends a batch.
func (b *batch) send() {
	b.asks.ask(b.f.Net)
	b.callOffs.callOff(b.f.Net)
	b.f.batches.Put(b)
}

// on calls do while no chunk of a version can arrive. If that begins a step, on carries out the effects.
func (b *batch) on(v object.Version, do func()) {
	effects := b.underStripe(v, do)
	b.carryOut(&effects)
}

func (f *Fetcher) stripeOf(v object.Version) *stripe { return &f.stripes[v%stripeCount] }

func (b *batch) underStripe(v object.Version, do func()) (effects machine.Effects) {
	stripe := b.f.stripeOf(v)
	stripe.mu.Lock()
	defer stripe.mu.Unlock()
	defer b.step.End() // in case of a panic, which the network outlives
	b.version = v
	do()
	if b.transfer == nil {
		return effects
	}
	effects = b.flush()
	isIdle := b.step.IsIdle()
	ringAt := b.step.RingAt()
	b.step.End()
	b.f.setAlarm(&b.transfer.alarm, ringAt)
	b.transfer = nil
	if isIdle {
		delete(stripe.transfers, v)
	}
	b.passOn(&effects)
	return effects
}

// begin gives the step that takes the version's events. It may take the machine's lock, so look into the cache first.
func (b *batch) begin() *machine.Step {
	if b.transfer == nil {
		b.transfer = b.f.transferLocked(b.version)
		b.step.Begin(&b.transfer.Transfer, b.f.now())
	}
	return b.step
}

func (f *Fetcher) transferLocked(v object.Version) *transfer {
	stripe := f.stripeOf(v)
	if t := stripe.transfers[v]; t != nil {
		return t
	}
	if stripe.transfers == nil {
		stripe.transfers = map[object.Version]*transfer{}
	}
	t := new(transfer)
	t.alarm.Ring = func() { f.step(v, (*machine.Step).Ring) }
	stripe.transfers[v] = t
	return t
}

func (b *batch) decideForMachine(event func(*machine.Step)) machine.Effects {
	b.version = 0
	b.step.Begin(nil, b.f.now())
	defer b.step.End()
	event(b.step)
	return b.flush()
}

// flush sets the machine's alarm while it still has the lock, so that an earlier step's time can't replace a later one's.
func (b *batch) flush() machine.Effects {
	effects := b.step.Flush()
	if b.step.HasLock() {
		b.f.setAlarm(&b.f.alarm, effects.Wake)
	}
	return effects
}

// passOn gives what has come to the boxes that are waiting, and to the cache.
func (b *batch) passOn(effects *machine.Effects) {
	f := b.f
	for _, r := range effects.Results {
		if relay, ok := r.Waiter.(machine.Relay); ok {
			f.answer(relay, r)
		}
	}
	for i := range effects.Arrivals {
		if a := &effects.Arrivals[i]; a.Chunk == machine.ChunkHashes {
			f.Cache.NoteChunkHashes(a.Record, a.Data)
		} else {
			f.Placement.Offer(a.Record, a.Chunk, buffer.Bytes{Data: a.Data, Ref: a.Ref}, a.ChunkHashes, a.Uplink)
		}
	}
	clear(effects.Arrivals)
}

// carryOut deals with the other effects.
func (b *batch) carryOut(effects *machine.Effects) {
	f := b.f
	for _, ask := range effects.Asks {
		if ask.To.Role == machine.Feeder {
			go f.askFeeder(ask)
		} else {
			b.asks.add(ask)
		}
	}
	for _, ask := range effects.CallOffs {
		b.callOffs.add(ask)
	}
	for _, r := range effects.Results {
		if w, ok := r.Waiter.(waiter); ok {
			w.deliver(r)
		}
	}
	clear(effects.Results)
	for _, box := range effects.Probes {
		f.Net.Probe(box)
	}
	if effects.Report != nil {
		f.tellMates(peer.Message{Kind: peer.KindUplinkQueue, Class: peer.Urgent, Tag: reportTag(effects.Report)})
	}
	for _, booking := range effects.Bookings {
		f.book(booking)
	}
	for _, search := range effects.Searches {
		go f.search(search)
	}
	for _, v := range effects.Ended {
		if v != b.version {
			f.step(v, func(*machine.Step) {}) // which drops its transfer, unless that is wanted again
		}
	}
}

// want has a waiter wait for a chunk, and for the ChunkHashes too if the box lacks them.
func (b *batch) want(w *machine.Want, hashes object.ChunkHashes) {
	step := b.begin()
	if hashes == nil && w.Chunk != machine.ChunkHashes {
		first := *w
		first.Chunk = machine.ChunkHashes
		first.Near = w.Chunk
		if !w.Optional || w.Priority != machine.Background { // a guess's wait their turn, and leave with its chunks
			first.Priority = machine.Start
		}
		if relay, ok := w.Waiter.(machine.Relay); ok {
			first.Waiter = machine.Relay{To: relay.To, Priority: machine.Start} // so that it is sent them only once
		}
		step.Want(&first, nil)
	}
	step.Want(w, hashes)
}
