package object

import (
	"cmp"
	"strconv"
	"strings"
)

// Version numbers never go back, so an S3 undo publishes an earlier version again. That repeat
// names its original, and the two are one version: they are counted, tagged and erased together.

// repeatPrefix begins a RepeatMark. No multipart upload has such an ID.
const repeatPrefix = "repeats-"

// RepeatMark is the text by which a repeat names its original. A file has it as its Multipart.
func RepeatMark(original Version) string {
	return repeatPrefix + strconv.FormatUint(uint64(original), 10)
}

// Original is the version that a file repeats, or else its own.
func (r *Record) Original() Version { return cmp.Or(ParseRepeatMark(r.Multipart), r.Version) }

// ParseRepeatMark undoes RepeatMark. It gives zero for any other text.
func ParseRepeatMark(text string) Version {
	number, isMark := strings.CutPrefix(text, repeatPrefix)
	if !isMark {
		return 0
	}
	original, _ := strconv.ParseUint(number, 10, 64)
	return Version(original)
}
