package machine

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

// choked has just had a chunk that took two seconds.
func choked(t *testing.T) *script {
	s := play(t, near)
	s.want("ann", Start, 0).effects()
	s.now += 2 * time.Second
	s.send("near", 0, bytesOf(0)).effects()
	return s
}

// read wants the first chunk of a version of its own.
func (s *script) read(v object.Version, size int64) {
	rec := object.Record{Version: v, Size: size, Root: object.Sum(bytesOf(0)[:size])}
	hashes, _ := rec.InlineChunkHashes()
	s.Want(Want{Waiter: v, Record: rec, Priority: Start}, hashes, s.now)
}

func (s *script) askedVersions() (versions []object.Version) {
	for _, ask := range s.Flush(s.now).Asks {
		versions = append(versions, ask.Version)
	}
	return versions
}

func (s *script) answer(v object.Version) {
	s.on(v, s.now).Arrived(Chunk{From: "near", Data: bytesOf(0), Hash: object.Sum(bytesOf(0))})
}

func TestOnAChokedUplinkStartsWaitInTheBoxAndTheNewestGoesFirst(t *testing.T) {
	s := choked(t)
	for v := range object.Version(100) {
		s.read(1000+v, object.ChunkBytes)
	}
	if asked := s.askedVersions(); !slices.Equal(asked, []object.Version{1099, 1098}) {
		t.Fatalf("it asked for %v", asked)
	}
	s.Leave(object.Version(1097), 1097, 0)
	s.now += 400 * ms
	s.answer(1099)
	if asked := s.askedVersions(); !slices.Equal(asked, []object.Version{1096}) {
		t.Errorf("once one had come, and one reader had left, it asked for %v", asked)
	}
}

func TestRationingEndsInAFewRoundTripsOnceTheUplinkIsClear(t *testing.T) {
	s := choked(t)
	for v := range object.Version(500) {
		s.read(1000+v, object.ChunkBytes)
	}
	for range 10 {
		asked := s.askedVersions()
		s.now += near.RTT
		for _, v := range asked {
			s.answer(v)
		}
	}
	s.idle()
}

func TestASourceThatSendsNothingDoesNotUseUpTheRationForLong(t *testing.T) {
	s := choked(t)
	for v := range object.Version(10) {
		s.read(1000+v, object.ChunkBytes)
	}
	s.askedVersions()
	s.now += rationedQueue
	trial := s.askedVersions()
	if len(trial) != 1 {
		t.Fatalf("with no room it asked for %v", trial)
	}
	s.now += near.RTT
	s.answer(trial[0])
	if asked := s.askedVersions(); len(asked) < 2 {
		t.Errorf("once that had come promptly, it asked for %v", asked)
	}
}

// byVersion is a script's view in which its own version is only at far, and any other only at near.
type byVersion struct{ *script }

func (v byVersion) Far(to []Source, rec *object.Record, _ int) []Source {
	if rec.Version == v.rec.Version {
		return append(to, far)
	}
	return append(to, near)
}

func TestADownloadFromOneSlowSourceHoldsUpAReadFromAnotherOnlyBriefly(t *testing.T) {
	const (
		step      = 10 * ms
		readAhead = 16
		chunkTime = 400 * ms
	)
	for begins := 5 * time.Second; begins < 7*time.Second; begins += 7 * step {
		s := play(t)
		s.view = byVersion{s}
		for chunk := range readAhead {
			s.want("ann", Rest, chunk)
		}
		var owed []int
		next := readAhead
		for ; s.now < 30*time.Second; s.after(step) {
			if s.now%chunkTime == 0 && len(owed) > 0 {
				s.send("far", owed[0], bytesOf(owed[0])).want("ann", Rest, next)
				owed = owed[1:]
				next++
			}
			if s.now == begins {
				s.read(1000, object.ChunkBytes)
			}
			isAsked := false
			for _, ask := range s.Flush(s.now).Asks {
				isAsked = isAsked || ask.To.Box == "near"
				if ask.To.Box == "far" && !slices.Contains(owed, ask.Chunk) {
					owed = append(owed, ask.Chunk)
				}
			}
			if isAsked {
				break
			}
		}
		if s.now > begins+rationedQueue {
			t.Errorf("a read that began at %v waited %v to be asked for", begins, s.now-begins)
		}
	}
}

// What has been sent can't be called off, so whatever is asked of a thin link will cross it.
func TestOnlyABurstsWorthOfStartsIsAskedForBeforeAnyHasComeAndTheRestCanBeCalledOff(t *testing.T) {
	const reads = 1000
	s := play(t, near)
	for v := range object.Version(reads) {
		s.read(1000+v, object.ChunkBytes)
	}
	asked := s.askedVersions()
	if bytes := len(asked) * object.ChunkBytes; bytes > siteBurst+object.ChunkBytes || bytes < leastBurst {
		t.Fatalf("it asked for %d KB at once", bytes>>10)
	}
	for v := range object.Version(reads) {
		s.Leave(1000+v, 1000+v, 0)
	}
	s.now += near.RTT
	for _, v := range asked {
		s.answer(v)
	}
	if later := s.askedVersions(); len(later) > 0 {
		t.Errorf("it asked for %d chunks whose readers had left", len(later))
	}
	s.idle()
}

func TestABurstOnAWideLinkIsAllAskedForInAFewRoundTrips(t *testing.T) {
	s := play(t, near)
	for v := range object.Version(1000) {
		s.read(1000+v, object.ChunkBytes)
	}
	for range 6 {
		asked := s.askedVersions()
		s.now += near.RTT
		for _, v := range asked {
			s.answer(v)
		}
	}
	s.idle()
}
