package object

import (
	"slices"
	"strings"

	"lukechampine.com/blake3"
)

const (
	// mostCertified keeps a box's address within the size that every release takes from another box.
	mostCertified = 24
	// digestBytes is the size of a name's digest. A collision only sends riders where they would go without the set.
	digestBytes = 4
)

// Certified is the host names for which a box shows a certificate that has not expired, in a form
// that is small enough to send every second: a count, and then a digest of each name.
// The zero value rules out no name. It stands for plain HTTP, and for too many names to list.
type Certified []byte

// Certify lists the names of some certificates, wildcards included.
func Certify(names []string) Certified {
	names = canonicalHosts(names)
	if len(names) > mostCertified {
		return nil
	}
	set := Certified{byte(len(names))}
	for _, name := range names {
		set = append(set, digestOf(name)...)
	}
	return set
}

// RulesOut reports whether a rider who asks the box for a host name gets a certificate error.
func (c Certified) RulesOut(host string) bool {
	if len(c) == 0 {
		return false
	}
	_, parent, _ := strings.Cut(host, ".")
	return !c.has(host) && !c.has("*."+parent)
}

func (c Certified) has(name string) bool {
	wanted := digestOf(name)
	for digest := range slices.Chunk(c[1:min(len(c), 1+mostCertified*digestBytes)], digestBytes) {
		if slices.Equal(digest, wanted) {
			return true
		}
	}
	return false
}

func digestOf(name string) []byte {
	sum := blake3.Sum256([]byte(name))
	return sum[:digestBytes]
}
