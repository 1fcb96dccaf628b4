package store

import (
	"encoding/hex"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// A Label is a floor copy's file name, which says where in the ledger to look for its record,
// or for the proof that there will never be one.
// A version's file keeps its name for life, so that whoever is counting files never sees one vanish.
type Label struct {
	Upload object.UploadID
	// Version is set if the copy was made after its publish had committed.
	Version object.Version
	// Since and Until are set otherwise. They are the ledger's ticket, outside which the publish can't commit.
	Since object.Version
	Until uint64
	// HistorySpan says which history Version or Since is a position in. Where it is zero, as before data format 3, a position proves nothing.
	HistoryID uint64
}

func (l Label) String() string {
	const longestBytes = 96
	name := hex.AppendEncode(make([]byte, 0, longestBytes), l.Upload[:]) // every read of a floor copy comes here
	if l.Version != 0 {
		name = strconv.AppendUint(append(name, ".v"...), uint64(l.Version), 10)
	} else {
		name = strconv.AppendUint(append(name, ".t"...), uint64(l.Since), 10)
		name = strconv.AppendUint(append(name, '-'), l.Until, 10)
	}
	if l.HistoryID != 0 {
		name = strconv.AppendUint(append(name, ".h"...), l.HistoryID, 16)
	}
	return string(name)
}

func parseLabel(name string) (l Label, ok bool) {
	id, mark, _ := strings.Cut(name, ".")
	mark, historyID, _ := strings.Cut(mark, ".h")
	upload, err := hex.DecodeString(id)
	if err != nil || len(upload) != len(l.Upload) || mark == "" {
		return Label{}, false
	}
	l.Upload = object.UploadID(upload)
	// Whatever is wrong with the rest shows in the round trip below.
	l.HistoryID, _ = strconv.ParseUint(historyID, 16, 64)
	first, second, ticketed := strings.Cut(mark[1:], "-")
	number, _ := strconv.ParseUint(first, 10, 64)
	if ticketed {
		l.Since = object.Version(number)
		l.Until, _ = strconv.ParseUint(second, 10, 64)
	} else {
		l.Version = object.Version(number)
	}
	return l, l.String() == name
}
