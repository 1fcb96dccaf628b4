package client

import (
	"bytes"
	"slices"

	"harborline.example/tidewater/lab/bench/content"
)

const (
	// bufferBytes takes a whole small object, or two of a box's chunks, in one system call.
	bufferBytes = 128 << 10
	// tellingBytes that match can't do so by chance.
	tellingBytes = 8
)

// A verifier checks a body against every publish that it could be, and drops those that it is not.
type verifier struct{ suspects []suspect }

type suspect struct {
	content.Content
	rest *content.Stream
}

// newVerifier starts at offset in those candidates that have the size, which is -1 if unknown.
func newVerifier(candidates []content.Content, size, offset int64) (v verifier) {
	for _, c := range candidates {
		if size < 0 || c.Size == size {
			v.suspects = append(v.suspects, suspect{c, c.From(offset)})
		}
	}
	return v
}

// consume reports whether p, which it overwrites, continues any suspect.
func (v *verifier) consume(p []byte) bool {
	if len(v.suspects) == 1 {
		return v.suspects[0].rest.Consume(p)
	}
	v.suspects = slices.DeleteFunc(v.suspects, func(s suspect) bool { return !s.rest.Consume(bytes.Clone(p)) })
	return len(v.suspects) > 0
}

// only returns the publish, once just one is left.
func (v *verifier) only() (content.Content, bool) {
	if len(v.suspects) != 1 {
		return content.Content{}, false
	}
	return v.suspects[0].Content, true
}
