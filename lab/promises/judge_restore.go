//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
)

// judgeRestore holds what is read after a restore, in the sequel, to all that was acknowledged before the last backup began.
func (j *judge) judgeRestore() {
	var backup *Op
	var after []*Op
	if j.Sequel != nil {
		after = j.Sequel.Ops
	}
	for _, op := range slices.Concat(j.Ops, after) {
		if op.Kind != "backup" && op.Kind != "restore" {
			continue
		}
		if !j.holds("restored", op.acked()) {
			j.fail("restored", broken, op, "the command failed, with no fault")
		} else if op.Kind == "backup" {
			backup = op
		}
	}
	if backup == nil {
		return
	}
	byNumber := map[string]*Op{}
	for _, op := range after {
		switch {
		case !op.isRead():
		case op.Exact != 0:
			byNumber[fmt.Sprint(op.Name, "@", op.Exact)] = op
		case op.Final:
			j.judgeRestoredNewest(op, backup)
		default:
			j.judgeRestoredRight(op, backup)
		}
	}
	for _, put := range j.Ops {
		if put.Kind != "put" || !put.acked() || put.T1 >= backup.T0 || !isReadBack(put.Name) {
			continue
		}
		v := j.version(put.Name, put.Version)
		read := byNumber[fmt.Sprint(put.Name, "@", put.Version)]
		if v.doomed > backup.T1 && !j.holds("restored", read != nil && read.hasBytes() && read.Whole && read.Got == put.Sent) {
			j.fail("restored", broken, put, "it was kept throughout the backup, and was not read back after the restore")
		} else if v.release != nil && v.release.T1 < backup.T0 && !j.holds("restored", read == nil || !read.hasBytes()) {
			j.fail("restored", broken, read, "it was erased before the backup")
		}
	}
}

// isReadBack is false of names that expire in a run, whose reads are counted, or to which the check has no link.
func isReadBack(name string) bool {
	return !isLive(name) && name != countedName && !strings.HasPrefix(name, "turned")
}

func (j *judge) judgeRestoredNewest(read, backup *Op) {
	number, answered := shows(read)
	lacks := func(v *version) bool { return v.acked < backup.T0 && v.number > number }
	v := j.version(read.Name, number)
	isExact := read.Got != wrongBytes && (v == nil || v.content == read.Got)
	if !j.holds("restored", answered && isExact && !slices.ContainsFunc(j.versions[read.Name], lacks)) {
		j.fail("restored", broken, read, "it is not what the name had when the backup began, or anything later")
	}
}

// judgeRestoredRight holds a read whose right had ended before the backup, or that never had one.
func (j *judge) judgeRestoredRight(read, backup *Op) {
	bucket, _, _ := strings.Cut(read.Name, "/")
	hadEnded := slices.ContainsFunc(j.Ops, func(op *Op) bool {
		ends := op.ID == read.Revoker || read.Revoker == 0 && read.Link != "brief" && op.Kind == "private" && op.Name == bucket
		return ends && op.acked() && op.T1 < backup.T0
	})
	if hadEnded && !j.holds("restored", !read.hasBytes()) {
		j.fail("restored", broken, read, "the right to read it had ended before the backup")
	}
}
