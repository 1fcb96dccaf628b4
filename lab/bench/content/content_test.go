package content_test

import (
	"bytes"
	"compress/flate"
	"io"
	"testing"

	"harborline.example/tidewater/lab/bench/content"
)

func all(c content.Content, offset int64) []byte {
	b, _ := io.ReadAll(c.From(offset))
	return b
}

func TestAnyOffsetContinuesTheSameBytes(t *testing.T) {
	c := content.Content{Name: "b/k", Number: 7, Size: 5000}
	whole := all(c, 0)
	for _, offset := range []int64{0, 1, 15, 16, 17, 4097, 4999, 5000} {
		if !bytes.Equal(all(c, offset), whole[offset:]) || !c.From(offset).Consume(bytes.Clone(whole[offset:])) {
			t.Errorf("the bytes from %d differ from the whole's", offset)
		}
	}
}

func TestOnlyTheRightBytesAreAccepted(t *testing.T) {
	c := content.Content{Name: "b/k", Number: 7, Size: 100}
	others := map[string][]byte{
		"another publish": all(content.Content{Name: "b/k", Number: 8, Size: 100}, 0),
		"another name":    all(content.Content{Name: "b/l", Number: 7, Size: 100}, 0),
		"a byte too many": all(content.Content{Name: "b/k", Number: 7, Size: 101}, 0),
	}
	for name, other := range others {
		if c.From(0).Consume(other) {
			t.Errorf("accepted %s", name)
		}
	}
	for i := range c.Size {
		flipped := all(c, 0)
		flipped[i] ^= 1
		if c.From(0).Consume(flipped) {
			t.Errorf("accepted a flipped bit in byte %d", i)
		}
	}
}

func TestContentIsIncompressible(t *testing.T) {
	var zipped bytes.Buffer
	w, _ := flate.NewWriter(&zipped, flate.BestCompression)
	io.Copy(w, content.Content{Name: "b/k", Number: 1, Size: 1 << 18}.From(0))
	w.Close()
	if zipped.Len() < 1<<18 {
		t.Errorf("shrank to %d bytes", zipped.Len())
	}
}

func BenchmarkConsume(b *testing.B) {
	c := content.Content{Name: "b/k", Number: 1, Size: 64 << 10}
	right := all(c, 0)
	buffer := make([]byte, c.Size)
	b.SetBytes(c.Size)
	for b.Loop() {
		copy(buffer, right)
		c.From(0).Consume(buffer)
	}
}
