//go:build linux

package main

import (
	"fmt"
	"time"
)

const (
	// keptVersions is the rule of historyBucket.
	keptVersions = 5
	// lease is the expiry of a lessee's bucket, in seconds.
	lease = 40
)

// A historian publishes a name fewer times than its bucket keeps, and then deletes it, or releases one version, most often the newest.
// No rule may take the others, which are held to every promise to the end.
func (t *trial) historian(d dice) {
	name := fmt.Sprint(historyBucket, "/", t.serial.Add(1))
	var saved []*Op
	for range keptVersions - 1 { // a deletion may follow
		if op := t.do(t.put(name, d), t.writerBox(d), extras{}); op.acked() {
			saved = append(saved, op)
		}
	}
	if len(saved) == 0 {
		return
	}
	if d.chance(0.3) {
		t.do(&Op{Kind: "delete", Name: name}, t.writerBox(d), extras{})
		return
	}
	victim := pick(d, []*Op{saved[len(saved)-1], pick(d, saved)})
	t.library.get(victim.Sent).kept.Store(false)
	t.do(&Op{Kind: "release", Name: name, Exact: victim.Version}, t.writerBox(d), extras{})
}

// A lessee deploys a site, and again later with one file changed. Before or after that, it gives the bucket an expiry.
// Both files must then last that long from the second deploy.
func (t *trial) lessee(d dice) {
	bucket := fmt.Sprint(leasedBuckets, t.serial.Add(1))
	page := bucket + "/index.html"
	logo := bucket + "/logo"
	files := map[string]int{logo: t.library.make(logo, sizeOf(logo, d)).id}
	deploy := func() *Op {
		files[page] = t.library.make(page, sizeOf(page, d)).id
		return t.command(&Op{Kind: "site", Name: bucket}, t.writerBox(d), "deploy", t.folderOf(bucket, files), bucket)
	}
	expire := func() {
		t.order(&Op{Kind: "expire", Name: bucket}, t.writerBox(d), "PATCH", "/v1/buckets/"+bucket, map[string]any{"expire_after_ms": lease * 1000})
	}
	if !deploy().acked() {
		return
	}
	expiresFirst := d.chance(0.3)
	if expiresFirst {
		expire()
	}
	if until(d.seconds(lease/2, 2*lease), t.over.Load) {
		return
	}
	second := deploy()
	if !second.acked() {
		return
	}
	if !expiresFirst {
		expire()
	}
	for t.rec.now() < second.T0+lease && !t.over.Load() {
		name := pick(d, []string{page, logo})
		t.do(&Op{Kind: "leased", Name: name, Deployed: second.Version, Until: second.T0 + lease}, t.readerBox(d), extras{})
		time.Sleep(time.Second)
	}
}
