package object

// An Encoding is a compressed variant of a version, by its name in HTTP. The empty one is the plain bytes.
type Encoding string

const (
	Plain  Encoding = ""
	Brotli Encoding = "br"
	Gzip   Encoding = "gzip"
)

// Encoded names the staged versions that hold a version's compressed variants. Most versions have none.
type Encoded struct {
	Brotli Version `cbor:"1,keyasint,omitempty"`
	Gzip   Version `cbor:"2,keyasint,omitempty"`
}

// Variant is the version that holds r's bytes in an encoding, or zero if there is none. Custody,
// placement and fetching know only such versions, and nothing of releases or compression.
func (r *Record) Variant(e Encoding) Version {
	switch {
	case e == Brotli:
		return r.Encoded.Brotli
	case e == Gzip:
		return r.Encoded.Gzip
	case r.Stored != 0:
		return r.Stored
	}
	return r.Version
}

// encodedMark begins the id of a compressed variant's upload. A disk knows a copy only by that id,
// and must keep these apart from the files that hold what was published.
const encodedMark = "\xe2\xc0\xde\xd0"

// AsEncoded marks an id as that of a compressed variant.
func (u UploadID) AsEncoded() UploadID {
	copy(u[:], encodedMark)
	return u
}

// IsEncoded reports whether the id is that of a compressed variant.
func (u UploadID) IsEncoded() bool { return string(u[:len(encodedMark)]) == encodedMark }
