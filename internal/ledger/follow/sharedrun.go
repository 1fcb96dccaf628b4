package follow

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A batch goes to a dozen children at once. They share one reading of the log, and one compression.

// A sentRun is a run, and what it is sent as if that is known already.
type sentRun struct {
	chain.Run
	encoded []byte
}

// MarshalCBOR implements cbor.Marshaler.
func (r sentRun) MarshalCBOR() ([]byte, error) {
	if r.encoded != nil {
		return r.encoded, nil
	}
	return r.Run.MarshalCBOR()
}

// A runKey says which run a poll gets.
type runKey struct {
	after, heard object.Version
	maxBytes     int
}

// sharedRuns has the runs that were first asked for in the last pollGap or so. The zero value is empty.
type sharedRuns struct {
	mu    sync.Mutex
	byKey map[runKey]func() (sentRun, error)
	began time.Time
}

// get calls read, unless another has just done so for the same key.
func (s *sharedRuns) get(key runKey, read func() (chain.Run, error)) (sentRun, error) {
	s.mu.Lock()
	if time.Since(s.began) >= pollGap || len(s.byKey) >= maxChildren {
		s.byKey = map[runKey]func() (sentRun, error){}
		s.began = time.Now()
	}
	shared := s.byKey[key]
	if shared == nil {
		shared = sync.OnceValues(func() (sentRun, error) {
			run, err := read()
			if len(run.Entries) == 0 {
				return sentRun{}, err
			}
			return sentRun{Run: run, encoded: wire.Encode(run)}, err
		})
		s.byKey[key] = shared
	}
	s.mu.Unlock()
	return shared()
}

// runFor gives the entries that a poll asks for.
func (f *Follower) runFor(ctx context.Context, p poll) (run sentRun, err error) {
	read := func() (chain.Run, error) { return f.replica.HeardSince(p.Position, p.answerBytes()) }
	if p.Hold {
		run, err = f.sharedRuns.get(runKey{after: p.Position, heard: f.replica.Heard(), maxBytes: p.answerBytes()}, read)
	} else {
		run.Run, err = read()
	}
	// The log is written first. Until what it has beyond Heard has been applied too, this box may not know that it revokes the asker.
	if run.Head.Position > f.replica.Heard() && !f.reaches(ctx, run.Head.Position, answerTime/2) {
		return sentRun{}, err
	}
	return run, err
}
