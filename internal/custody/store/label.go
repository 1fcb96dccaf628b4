package store

import (
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// A Label is a floor copy's file name, and all that the disk knows about it. It is enough
// to find the copy's record in the ledger, or to learn that there will never be one.
// A file keeps its name for life, so that whoever is counting files never sees one vanish.
type Label struct {
	Upload object.UploadID
	// Version is set if the copy was made after its publish had committed.
	Version object.Version
	// Since and Until are set otherwise. They are the ledger's ticket, outside which the publish can't commit.
	Since object.Version
	Until uint64
}

func (l Label) String() string {
	if l.Version != 0 {
		name := append(hex.AppendEncode(make([]byte, 0, 64), l.Upload[:]), ".v"...) // every read of a floor copy comes here
		return string(strconv.AppendUint(name, uint64(l.Version), 10))
	}
	return fmt.Sprintf("%x.t%d-%d", l.Upload, l.Since, l.Until)
}

func parseLabel(name string) (l Label, ok bool) {
	id, mark, _ := strings.Cut(name, ".")
	upload, err := hex.DecodeString(id)
	if err != nil || len(upload) != len(l.Upload) || mark == "" {
		return Label{}, false
	}
	l.Upload = object.UploadID(upload)
	// Whatever is wrong with the rest shows in the round trip below.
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
