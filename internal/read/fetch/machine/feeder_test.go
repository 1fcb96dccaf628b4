package machine

import (
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

var feeder = Source{Box: "feeder", Site: "feeder", Role: Feeder, RTT: 10 * ms}

func (s *script) feed(chunk int, data []byte) *script {
	s.on(s.rec.Version, s.now).Fed(feeder, Chunk{Chunk: chunk, Data: data, Hash: object.Sum(data)}, s.hashes)
	return s
}

func TestAFeederThatSendsNothingIsHedgedAfterItsOwnRoundTrips(t *testing.T) {
	s := play(t, near, feeder)
	s.want("ann", Start, 0).then("ask feeder for 0 by order")
	s.after(30 * ms).then()
	s.after(10*ms).then("ask near for 0", "doubt feeder")
	s.send("near", 0, bytesOf(0)).then("give ann 0")
	s.want("ann", Start, 1).then("ask near for 1")
	s.feed(1, bytesOf(1)).then("give ann 1")
	s.want("ann", Start, 2).then("ask feeder for 2 by order")
	s.feed(2, bytesOf(2)).then("give ann 2")
	s.idle()
}

func TestAFeederThatKeepsSendingOverAThinLinkIsNotHedged(t *testing.T) {
	s := play(t, near, feeder)
	s.want("ann", Start, 0, 1, 2, 3).effects()
	for chunk := range 4 {
		s.after(15 * ms).effects()
		s.now += 15 * ms
		s.feed(chunk, bytesOf(chunk)).effects()
	}
	if s.Stats().Hedges > 0 {
		t.Errorf("%d chunks were asked for twice", s.Stats().Hedges)
	}
	s.idle()
}

func TestADeadFeederIsNotWaitedFor(t *testing.T) {
	s := play(t, near, feeder)
	s.suspects = []roster.Box{"feeder"}
	s.want("ann", Start, 0).then("ask near for 0")
}

func TestASiteMateWithAFloorCopyIsAskedBeforeAFeeder(t *testing.T) {
	s := play(t, Source{Box: "holder", Site: "here", Mate: true}, feeder, lead)
	s.want("ann", Start, 0).then("ask holder for 0")
}

func TestAFeederThatHasStoppedIsStillAskedForItsFloorCopy(t *testing.T) {
	holder := feeder
	holder.Role = Holder
	s := play(t, holder, feeder)
	s.want("ann", Start, 0).then("ask feeder for 0 by order")
	s.on(s.rec.Version, s.now).Unfed()
	s.then("ask feeder for 0")
}

func TestWrongBytesFromAnOrderEndNoJob(t *testing.T) {
	s := play(t, near, feeder)
	s.want("ann", Start, 0).effects()
	s.feed(0, bytesOf(9)).then()
}
