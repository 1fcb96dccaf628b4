package custodytest

import (
	"bytes"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func letterSignature(box roster.Box, text []byte) []byte {
	sum := object.Sum(append([]byte(box+":"), text...))
	return sum[:]
}

func (v *view) SignLetter(text []byte) []byte { return letterSignature(v.net.Self().Box, text) }

func (v *view) IsLetterFrom(box roster.Box, text, signature []byte) bool {
	return bytes.Equal(signature, letterSignature(box, text))
}
