package catalog

import "harborline.example/tidewater/internal/roster"

// OpAppoint is put in the log by the leader, from Format6 on: Stewards replace the summary's.
const OpAppoint Op = 46

func (s *step) appoint(stewards []roster.Box) {
	if s.Format >= Format6 {
		s.Stewards = stewards
	}
}

// OnDuty lists the boxes that do the stewards' work: those that are appointed, or else the leader.
// The first of them gives copysets their holders. Do not modify the list.
func (s Summary) OnDuty() []roster.Box {
	if len(s.Stewards) > 0 {
		return s.Stewards
	}
	return []roster.Box{s.VoterSet.Leader}
}
