package compress

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
)

// failsOnce is the end of a body whose checksum is wrong.
type failsOnce struct{ done bool }

func (f *failsOnce) Read([]byte) (int, error) {
	if f.done {
		return 0, io.EOF
	}
	f.done = true
	return 0, object.Refuse(object.Malformed, "wrong checksum")
}

func TestABodyPassesThroughWholeAndSoDoesItsFailure(t *testing.T) {
	for _, size := range []int{0, leastBytes - 1, leastBytes, smallBytes, smallBytes + 1} {
		box := apitest.New()
		text := bytes.Repeat([]byte("a"), size)
		broken := iotest.DataErrReader(io.MultiReader(bytes.NewReader(text), new(failsOnce)))
		if _, err := Publisher(box).Publish(t.Context(), api.Upload{Name: "b/a.txt", Size: -1, Body: broken}); err == nil || box.Position() != 0 {
			t.Errorf("a broken body of %d bytes gave %v, and left %d versions", size, err, box.Position())
		}
		rec, err := Publisher(box).Publish(t.Context(), api.Upload{Name: "b/a.txt", Size: -1, Body: bytes.NewReader(text)})
		if hasVariants := box.Position() == 3; err != nil || rec.Root != object.Sum(text) || hasVariants != (size >= leastBytes) {
			t.Errorf("a body of %d bytes gave %v, %d bytes, and %d versions", size, err, rec.Size, box.Position())
		}
	}
}
