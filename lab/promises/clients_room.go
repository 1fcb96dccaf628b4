//go:build linux

package main

import "fmt"

// quotaBytes has room for about four of a hoarder's puts.
const quotaBytes = 20_000

// A hoarder gives a new bucket a quota, and has rivals at several boxes try to pass it. It releases one version, and they try again.
func (t *trial) hoarder(d dice) {
	const rivals = 6
	bucket := fmt.Sprint(cappedBuckets, t.serial.Add(1))
	if !t.order(&Op{Kind: "quota", Name: bucket}, t.writerBox(d), "PATCH", "/v1/buckets/"+bucket, map[string]any{"quota_bytes": quotaBytes}).acked() {
		return
	}
	for range 2 {
		var puts []*Op
		boxes := map[*Op]*box{}
		for range rivals {
			op := t.put(fmt.Sprint(bucket, "/", d.IntN(2)), d)
			op.Bytes = len(t.library.get(op.Sent).data)
			op.S3 = d.chance(0.2)
			puts = append(puts, op)
			boxes[op] = t.publisherBox(d)
		}
		each(puts, rivals, func(op *Op) { t.do(op, boxes[op], extras{}) })
		if victim := pick(d, puts); victim.acked() {
			t.library.get(victim.Sent).kept.Store(false)
			t.do(&Op{Kind: "release", Name: victim.Name, Exact: victim.Version}, t.writerBox(d), extras{})
		}
	}
}
