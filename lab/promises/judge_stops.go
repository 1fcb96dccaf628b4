//go:build linux

package main

// stoppedIn is how long a box may take to end after SIGTERM, in seconds.
const stoppedIn = 30

// judgeStops requires a box that is told to stop to end in time. While boxes restart one at a time, with no other fault,
// the one that stops must finish each answer that it began, and the others must take every publish.
func (j *judge) judgeStops() {
	for _, f := range j.Faults {
		if f.Kind == "stop" && !j.holds("graceful", f.T1-f.T0 <= stoppedIn) {
			j.failAt("graceful", j.late(span{f.T0, f.T1}), f.T0, "%s was still running %d s after SIGTERM", f.Box, stoppedIn)
		}
		if f.Kind != "roll" {
			continue
		}
		for _, op := range j.Ops {
			took := span{op.T0, op.T1}
			switch {
			case op.T0 < f.T0 || op.T1 > f.T1:
			case op.isRead() && op.hasBytes():
				if v := j.version(op.Name, op.Version); v != nil && v.doomed > op.T1 && !j.holds("graceful", op.Whole) {
					j.fail("graceful", j.late(took), op, "a restart broke it off")
				}
			case op.Kind == "put" && !op.Torn && !op.Hurried && !op.refused() && j.running(op.Box, took):
				if !j.holds("graceful", op.acked()) {
					j.fail("graceful", j.late(took), op, "only another box was restarting")
				}
			}
		}
	}
}
