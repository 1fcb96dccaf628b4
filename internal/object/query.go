package object

import (
	"fmt"
	"strings"
)

// An origin may answer each query of a key differently, so each answer is kept under a name of its own: the key's,
// QueryMark, and a hash of what the origin was asked. No key has a control character, so no client can spell such a
// name, and listings leave it out. The hash keeps a reader's query out of the ledger.

const (
	// QueryMark is the last control character, so a key's query names sort after it and before any longer key.
	QueryMark = "\x1f"
	// queryHashBytes is enough that nobody can find a query with the name of another.
	queryHashBytes = 16
)

// WithQuery is the name of an origin's answer to a request target, for the key n.
func (n Name) WithQuery(target string) Name {
	sum := Sum([]byte(target))
	return Name(fmt.Sprintf("%s%s%x", n, QueryMark, sum[:queryHashBytes]))
}

// HasQuery reports whether the name came from WithQuery.
func (n Name) HasQuery() bool { return strings.Contains(string(n), QueryMark) }

// WithoutQuery undoes WithQuery.
func (n Name) WithoutQuery() Name {
	plain, _, _ := strings.Cut(string(n), QueryMark)
	return Name(plain)
}

// CheckStoredName is ParseName for a name that another box has sent, which may have a query, or be a part's.
func CheckStoredName(n Name) error {
	if n.IsPart() {
		if _, ok := n.Place(); !ok {
			return Refuse(Malformed, "a key must be UTF-8 without control characters")
		}
		n = n.Whole()
	}
	plain, hash, hasQuery := strings.Cut(string(n), QueryMark)
	if hasQuery && (len(hash) != 2*queryHashBytes || strings.Trim(hash, "0123456789abcdef") != "") {
		return Refuse(Malformed, "a key must be UTF-8 without control characters")
	}
	_, err := ParseName(plain)
	return err
}

// Canonical is the name under which most origins have the same file: with no query, with doubled
// slashes merged, and with the index document if it is a folder's. What a publisher does to that name covers this one.
func (b Bucket) Canonical(n Name) Name {
	name := string(n.WithoutQuery())
	for strings.Contains(name, "//") {
		name = strings.ReplaceAll(name, "//", "/")
	}
	if strings.HasSuffix(name, "/") {
		name += b.IndexKey()
	}
	return Name(name)
}

// Updates reports whether an origin's answer to a query is later than its key's newest record, and both are files from the origin.
// Only such an answer outlasts the origin, so that its readers don't go back. Its key is listed, and whatever ends that file ends the answer.
func (r *Record) Updates(own *Record) bool {
	return !r.Deleted && own.Origin != nil && !own.Deleted && own.Version < r.Version
}
