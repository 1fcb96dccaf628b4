//go:build linux

package main

import "slices"

// expiredIn is how late an expiry may be while the ledger has a leader, in seconds.
const expiredIn = 30

// judgeExpiry holds a read in liveBucket to the bucket's expiry. Any 404 there has a version, so `exists` can't.
// Until it may have expired, a version there is held to all the other rules too.
func (j *judge) judgeExpiry(op *Op) {
	versions := j.versions[op.Name]
	mustExist := slices.ContainsFunc(versions, func(v *version) bool {
		return v.acked < op.T0 && op.T1 < v.doomed && (op.Exact == 0 || op.Exact == v.number)
	})
	if mustExist && !j.holds("unexpired", op.Status != 404) {
		j.fail("unexpired", broken, op, "it was acknowledged before the read, and sent under %d s before", liveLease)
	}
	if len(versions) != 1 || j.lastPuts[op.Name] != versions[0].writer {
		return
	}
	during := span{op.T0 - visibleIn, op.T1}
	age := j.calmSeconds(span{versions[0].acked, during.from})
	if age > liveLease+expiredIn && j.calm(during) && !j.holds("expired", !op.hasBytes()) {
		j.fail("expired", j.late(during), op, "%d s with no fault have passed since its publish", age)
	}
}

// calmSeconds counts those in which the ledger must have had a leader.
func (j *judge) calmSeconds(during span) (count int) {
	for at := during.from; at+1 <= during.to; at++ {
		if j.calm(span{at - visibleIn, at + 1}) {
			count++
		}
	}
	return count
}
