package consult

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// The build of format 5 answered from loans, and kept a file of them for each name. A box that is
// upgraded while it has some must not go back from those, and need refuse no other name.
// This file can go when a box of format 5 can no longer be upgraded to this build.

// A loanFile follows its own checksum.
type loanFile struct {
	Name object.Name `cbor:"1,keyasint"`
	// Loans are newest first.
	Loans []struct {
		AsOf     object.Version  `cbor:"1,keyasint"`
		Newest   object.Record   `cbor:"2,keyasint,omitzero"`
		Staged   []object.Record `cbor:"3,keyasint,omitempty"`
		Unbroken object.Version  `cbor:"6,keyasint,omitempty"`
	} `cbor:"2,keyasint"`
	// Serial counts the loans that the box had kept by then. An old copy of the folder lacks the highest.
	Serial uint64 `cbor:"3,keyasint,omitempty"`
}

// TakeOverLoans has the box told what the loans in a folder say of their names. It reports whether
// those are all that it had, of which the last had a serial number. Call it before Run.
func (s *Service) TakeOverLoans(dir string, lastSerial uint64) (areAll bool) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return false
	}
	noTerms := decodeTerms(wire.Encode(object.Terms{}))
	position := s.Catalog.Position()
	var highest uint64
	for _, file := range files {
		if len(file.Name()) != 2*len(object.Hash{}) { // a write that was cut short, which answered nothing
			continue
		}
		f, isIntact := readLoanFile(filepath.Join(dir, file.Name()))
		if !isIntact {
			return false
		}
		highest = max(highest, f.Serial)
		name := fact{Kind: ofName, Text: string(f.Name)}
		x := f.excerpt()
		if x.AsOf > position && s.told.about(name, x.AsOf-1) == nil {
			s.told.addLocked(&kept{Excerpt: x, TermsHash: noTerms.hash, Facts: []fact{name}, LacksTerms: true, terms: noTerms}) // nothing else runs yet
		}
	}
	s.told.wakeWriter()
	return highest >= lastSerial
}

func readLoanFile(path string) (_ loanFile, isIntact bool) {
	data, err := os.ReadFile(path)
	body := data[min(len(data), len(object.Hash{})):]
	sum := object.Sum(body)
	if err != nil || !bytes.HasPrefix(data, sum[:]) {
		return loanFile{}, false
	}
	f, err := wire.Decode[loanFile](body)
	return f, err == nil && len(f.Loans) > 0
}

func (f loanFile) excerpt() *object.Excerpt {
	loan := f.Loans[0]
	entry := object.ExcerptEntry{Newest: loan.Newest}
	if !loan.Newest.Deleted {
		entry.Oldest = cmp.Or(loan.Unbroken, loan.Newest.Version)
	}
	x := &object.Excerpt{Topic: object.Topic{Name: f.Name}, AsOf: loan.AsOf, Staged: loan.Staged}
	for _, earlier := range f.Loans[1:] {
		entry.Earlier = append(entry.Earlier, earlier.Newest)
		x.Staged = append(x.Staged, earlier.Staged...)
	}
	x.Entries = []object.ExcerptEntry{entry}
	return x
}
