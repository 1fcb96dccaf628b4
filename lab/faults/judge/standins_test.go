package judge

import "testing"

func TestOnlyADeletionExcusesRefusingAnOldVersion(t *testing.T) {
	// refusedAfter has a third version published beyond the cut, and then this write. The readers' site refuses the name.
	refusedAfter := func(w Write) func(*Record) {
		return func(r *Record) {
			cutOffS2(r)
			secondRead(r, Read{Status: 503})
			r.Writes = append(r.Writes, Write{Kind: Put, Name: "a/b", Box: "s0-0", Span: at(22, 23), Status: 201, Version: 12})
			r.Holdings = append(r.Holdings, held(3, "s0-0", 22), held(3, "s0-1", 22), held(3, "s1-0", 22))
			w.Name = "a/b"
			w.Box = "s0-0"
			w.Span = at(24, 25)
			r.Writes = append(r.Writes, w)
		}
	}
	play(t, blameless, map[string]scene{
		"a middle version is released": {Visible, refusedAfter(Write{Kind: Release, Target: 9, Status: 204})},
		"or may have been":             {Visible, refusedAfter(Write{Kind: Release, Target: 9, Status: 503})},
		"the newest is released":       {"", refusedAfter(Write{Kind: Release, Target: 12, Status: 204, Version: 13})},
		"or the newest may have been":  {"", refusedAfter(Write{Kind: Release, Target: 12, Status: 503})},
		"the name is deleted":          {"", refusedAfter(Write{Kind: Delete, Status: 204, Version: 13})},
	})
}

func TestAPublishersSignedReadIsCurrentOrRefused(t *testing.T) {
	signed := func(answer Read, faults ...func(*Record)) func(*Record) {
		return func(r *Record) {
			answer.Confirmed = true
			secondRead(r, answer)
			for _, fault := range faults {
				fault(r)
			}
		}
	}
	play(t, blameless, map[string]scene{
		"current":                   {"", signed(Read{Status: 200, Version: 9, Content: 2})},
		"refused in a cut":          {"", signed(Read{Status: 503}, cutOffS2)},
		"failed otherwise in a cut": {Visible, signed(Read{Status: 500}, cutOffS2)},
		"refused, with no fault":    {Visible, signed(Read{Status: 503})},
		"old, and marked, in a cut": {Confirmed, signed(Read{Status: 200, Version: 5, Content: 1, Stale: true}, cutOffS2)},
	})
}

func TestOnlyABareLaterRangeByS3MayBeRefusedAndOnlyWhereItMightJoinTwoVersions(t *testing.T) {
	answered := func(answer Read, changes ...func(*Record)) func(*Record) {
		return func(r *Record) {
			secondRead(r, answer)
			for _, change := range changes {
				change(r)
			}
		}
	}
	staleStart := func(r *Record) {
		r.Outages = []Outage{{What: "cut", Sites: []string{"s2"}, Span: at(18, 25)}}
		head := Read{Client: 2, S3: true, Method: "HEAD", Name: "a/b", Box: "s2-0", Span: at(23, 24), Status: 200, Version: 5, Stale: true}
		r.Reads = append(r.Reads, head)
	}
	freshStart := func(r *Record) {
		r.Reads = append(r.Reads, Read{Client: 3, S3: true, Method: "HEAD", Name: "a/b", Box: "s2-0", Span: at(37, 38), Status: 200, Version: 9})
	}
	const later = "bytes=5-9"
	play(t, blameless, map[string]scene{
		"in a cut that hides a newer version": {"", answered(Read{S3: true, Range: later, Status: 503}, cutOffS2)},
		"the first range":                     {Visible, answered(Read{S3: true, Range: "bytes=0-4", Status: 503}, cutOffS2)},
		"at the HTTP port":                    {Visible, answered(Read{Range: later, Status: 503}, cutOffS2)},
		"with no fault":                       {Visible, answered(Read{S3: true, Range: later, Status: 503})},
		"412 after a stale start":             {expected(StaleStartRefusesAnother), answered(Read{S3: true, Range: later, Status: 412}, staleStart)},
		"412 after a fresh one too":           {Visible, answered(Read{S3: true, Range: later, Status: 412}, staleStart, freshStart)},
		"412 after none":                      {Visible, answered(Read{S3: true, Range: later, Status: 412}, cutOffS2)},
	})
}
