package snapshot

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/roster"
)

const (
	// maxInlinePages fill half a message, and are a catalogue of 2 GB. More than that are named in lists.
	maxInlinePages = 16 << 10
	// pagesPerList makes a list the size of a page. A message then has room for the lists of 15 TB.
	pagesPerList = 4 << 10
)

// A hash names a page. It is the page's SHA-256.
type hash = [sha256.Size]byte

// A manifest describes a snapshot. The zero manifest is none.
type manifest struct {
	Mark chain.Mark `cbor:"1,keyasint"`
	// Pages are not sent if there are Lists.
	Pages []hash     `cbor:"2,keyasint"`
	Seal  chain.Seal `cbor:"3,keyasint"`
	// Maker is the trusted box that has all the pages. It is signed too, since a wrong one would keep a box from getting them.
	Maker roster.Box `cbor:"4,keyasint"`
	// Lists are pages that hold the hashes of Pages, in order. They travel as any other page does.
	Lists []hash `cbor:"5,keyasint,omitempty"`
}

func (m manifest) claim() chain.Claim {
	digest := sha256.New()
	for _, page := range slices.Concat(m.asSent().Pages, m.Lists) {
		digest.Write(page[:])
	}
	maker := sha256.Sum256([]byte(m.Maker)) // of a fixed length, so that no page can pass for a part of it
	digest.Write(maker[:])
	if len(m.Lists) > 0 {
		digest.Write([]byte("lists")) // not a hash's length, so that lists can't pass for pages, or pages for lists
	}
	return chain.Summarised(m.Mark, hash(digest.Sum(nil)))
}

// asSent is the manifest without what its lists say.
func (m manifest) asSent() manifest {
	if len(m.Lists) > 0 {
		m.Pages = nil
	}
	return m
}

// listsOf gives the lists that name some pages, or none if a manifest has room for them itself.
func listsOf(pages []hash) (lists [][]byte) {
	if len(pages) <= maxInlinePages {
		return nil
	}
	for part := range slices.Chunk(pages, pagesPerList) {
		var list []byte
		for _, page := range part {
			list = append(list, page[:]...)
		}
		lists = append(lists, list)
	}
	return lists
}

// pagesIn undoes listsOf.
func pagesIn(lists [][]byte) (pages []hash, err error) {
	for _, list := range lists {
		if len(list)%sha256.Size != 0 {
			return nil, fmt.Errorf("a list of a snapshot's pages has %d bytes", len(list))
		}
		for page := range slices.Chunk(list, sha256.Size) {
			pages = append(pages, hash(page))
		}
	}
	return pages, nil
}
