//go:build linux

package main

import (
	"slices"
	"strings"
)

// roomKnownIn is how long others may take a box for full after it has room again, in seconds.
const roomKnownIn = 30

// judgeRoom holds quotas, disks' budgets, and each 507.
func (j *judge) judgeRoom() {
	capped := map[string][]*Op{} // puts, by bucket
	for _, op := range j.Ops {
		if bucket, _, _ := strings.Cut(op.Name, "/"); op.Kind == "put" && strings.HasPrefix(bucket, cappedBuckets) {
			capped[bucket] = append(capped[bucket], op)
		}
	}
	for _, op := range j.Ops {
		bucket, _, _ := strings.Cut(op.Name, "/")
		switch {
		case op.Kind != "put":
		case op.Status == 507 && j.mayHaveUsed(capped[bucket], op) <= quotaBytes:
			j.judgeNoRoom(op)
		case op.acked() && capped[bucket] != nil:
			if used := j.surelyUsed(capped[bucket], op); !j.holds("quota", used <= quotaBytes) {
				j.fail("quota", broken, op, "it took the bucket to %d bytes, of %d", used, quotaBytes)
			}
		}
	}
	for _, f := range j.Faults {
		if f.Kind == "full" && !j.holds("quota", f.Used <= f.Limit) {
			j.failAt("quota", broken, f.T1, "%s has %d bytes of floor, staged and kept files, and a budget of %d", f.Box, f.Used, f.Limit)
		}
	}
}

// versionOf gives the version that a put became, or nil.
func (j *judge) versionOf(put *Op) *version {
	versions := j.versions[put.Name]
	if i := slices.IndexFunc(versions, func(v *version) bool { return v.content == put.Sent }); i >= 0 {
		return versions[i]
	}
	return nil
}

// surelyUsed is the least that a bucket had, with this put, at its place in the order.
func (j *judge) surelyUsed(puts []*Op, op *Op) (bytes int) {
	for _, put := range puts {
		if v := j.versionOf(put); v != nil && v.number <= op.Version && v.doomed > op.T1 {
			bytes += put.Bytes
		}
	}
	return bytes
}

// mayHaveUsed is the most that it had, with the uploads that were open, in the view of a box that is up to 10 s behind.
func (j *judge) mayHaveUsed(puts []*Op, op *Op) (bytes int) {
	for _, put := range puts {
		v := j.versionOf(put)
		gone := put.refused() && put.T1 < op.T0 || v != nil && v.release != nil && v.release.T1 < op.T0-visibleIn
		if put.T0 < op.T1 && !gone {
			bytes += put.Bytes
		}
	}
	return bytes
}

// judgeNoRoom is for a 507 that no quota explains.
func (j *judge) judgeNoRoom(op *Op) {
	during := span{op.T0 - visibleIn, op.T1}
	var roomy []string
	for box := range j.Setup.Sites {
		if j.reaches(op.Box, box, during) && !j.wasFull(box, span{op.T0 - roomKnownIn, op.T1}) {
			roomy = append(roomy, box)
		}
	}
	hasTrustedHolder := len(j.Setup.Trusted) == 0 || slices.ContainsFunc(roomy, func(box string) bool { return slices.Contains(j.Setup.Trusted, box) })
	if j.holds("room", !j.isFloor(roomy) || !hasTrustedHolder) {
		return
	}
	slices.Sort(roomy)
	j.fail("room", j.late(during), op, "%v were in reach, and had room", roomy)
}

// judgeTheft holds what was tried with a stolen box, and what that box served once it had been shut out.
func (j *judge) judgeTheft() {
	shutOut := map[string]float64{}
	for _, f := range j.Faults {
		if f.Kind == "shut-out" {
			shutOut[f.Box] = f.T1
		}
	}
	for _, op := range j.Ops {
		since, stolen := shutOut[op.Box]
		put := j.puts[op.Got]
		switch {
		case op.Kind == "forge" || op.Kind == "search":
			if !j.holds("stolen", !op.acked()) {
				j.fail("stolen", broken, op, "a thief could do this")
			}
		case stolen && op.T0 > since && put != nil && !op.mayBeAnothers() && !j.holds("stolen", put.T0 < since+visibleIn):
			j.fail("stolen", broken, op, "it was published %.0f s after the box was revoked", put.T0-since)
		}
	}
}
