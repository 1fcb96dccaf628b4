package faults

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"harborline.example/tidewater/lab/harness"
)

// adopted returns the writes that are in lost+found. Each must be there once, under the name that it was meant for,
// and must neither have been acknowledged nor be among the versions.
func (tr *trial) adopted(versions map[int]bool) (map[int]bool, error) {
	b := tr.Boxes[slices.IndexFunc(tr.Boxes, func(b *harness.Box) bool { return !b.Ordinary })]
	found, err := b.LostAndFound()
	writes := map[int]bool{}
	for _, o := range found {
		if tr.eraseFoundParts(b, o) {
			continue
		}
		known, _ := tr.audit.written.Load(sha256.Sum256(o.Bytes))
		id, isKnown := known.(int)
		if !isKnown {
			return nil, fmt.Errorf("%s has nobody's bytes", o.Name)
		}
		w := &tr.record.Writes[id-1]
		if w.Acknowledged() || versions[id] || writes[id] || o.MeantFor != w.Name {
			return nil, fmt.Errorf("%v was adopted as %s", w, o.Name)
		}
		writes[id] = true
	}
	return writes, err
}
