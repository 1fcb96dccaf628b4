package rules

import (
	"strings"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/object"
)

const (
	// Each read in a folder has the next listedPerRead of its names listed, up to maxListed. In a larger
	// folder, a name that nobody is known to have read is too unlikely to be worth an entry.
	listedPerRead = 64
	maxListed     = 16384
	// Looking a name up costs a tenth of a read. So beyond the first savedNames, each read pays for only paidPerRead of them.
	savedNames  = 8192
	paidPerRead = 8
	// maxFolders bounds those whose progress is remembered, at about 1 MB.
	maxFolders = 4096
)

// A Listing finds the names beside those that are read, so that they may be prefetched. Its work is in proportion
// to the reads, however large the catalogue is. It is not safe for concurrent use.
type Listing struct {
	names   func(after object.Name, limit int) []object.Name
	folders *simplelru.LRU[string, *bookmark]
	// unpaid is the names that have been listed, less those that reads have paid for.
	unpaid int
}

// A bookmark is how far a folder has been listed.
type bookmark struct {
	after  object.Name
	listed int
}

// NewListing makes a Listing that has listed nothing. names gives the catalogue's, in order.
func NewListing(names func(after object.Name, limit int) []object.Name) *Listing {
	return &Listing{names: names, folders: newLRU[string, *bookmark](maxFolders)}
}

// Read returns some more of the names in the folder of one that was read. Those in folders below it are passed over.
func (l *Listing) Read(read object.Name) (siblings []object.Name) {
	l.unpaid = max(0, l.unpaid-paidPerRead)
	if l.unpaid >= savedNames {
		return nil
	}
	folder := read.Folder()
	b, ok := l.folders.Get(folder)
	if !ok {
		b = &bookmark{after: object.Name(folder)}
		l.folders.Add(folder, b)
	}
	if b.listed >= maxListed {
		return nil
	}
	names := l.names(b.after, listedPerRead)
	l.unpaid += len(names)
	b.listed += listedPerRead
	if len(names) < listedPerRead {
		b.listed = maxListed
	}
	for _, name := range names {
		rest, isInside := strings.CutPrefix(string(name), folder)
		if !isInside {
			b.listed = maxListed
			break
		}
		if below, _, isDeeper := strings.Cut(rest, "/"); isDeeper {
			b.after = object.Name(folder + below + "/\xff") // which no UTF-8 follows
		} else {
			b.after = name
			siblings = append(siblings, name)
		}
	}
	return siblings
}
