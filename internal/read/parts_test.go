package read

import (
	"context"
	"io"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/sys/buffer"
)

// A oneByteFiles is a catalogue and a fetcher of files that each have the first byte of their upload's ID.
type oneByteFiles struct {
	Catalog
	Fetcher
	byVersion map[object.Version]byte
}

func (f *oneByteFiles) Lookup(v object.Version) (object.Record, bool) {
	content, exists := f.byVersion[v]
	return object.Record{Version: v, Size: 1, Upload: object.UploadID{content}}, exists
}

func (f *oneByteFiles) Read(_ context.Context, want locate.Want, _ time.Duration) (buffer.Bytes, api.Source, api.Body, error) {
	return buffer.Bytes{Data: want.Record.Upload[:1]}, api.FromBox, nil, nil
}

func (f *oneByteFiles) Follow(_ context.Context, want locate.Want, _ time.Duration) api.Body {
	return oneByte(want.Record.Upload[0])
}

type oneByte byte

func (b oneByte) Next() ([]byte, error) { return []byte{byte(b)}, nil }
func (oneByte) Close()                  {}

func TestALongReadBreaksOffIfItsPartsNumbersAreGivenToOtherFiles(t *testing.T) {
	for _, isRenumbered := range []bool{false, true} {
		files := &oneByteFiles{byVersion: map[object.Version]byte{1: 'a', 2: 'b', 4: 'c', 3: 'd'}}
		manifest := object.ManifestOf([]object.Part{{Version: 1, Size: 1}, {Version: 2, Size: 1}, {Version: 4, Size: 1}, {Version: 3, Size: 1}})
		s := &seeker{Reader: &Reader{Config: Config{Catalog: files, Fetcher: files, Gate: new(admission.Gate)}}}
		var c choice
		var a api.Answer
		s.fillLarge(&c, new(api.Query), &object.Record{Size: 4, Manifest: manifest}, false)
		if err := s.beginParts(t.Context(), new(api.Query), &a, &c); err != nil {
			t.Fatal(err)
		}
		want := "abcd"
		if isRenumbered {
			files.byVersion[4] = 'X'
			want = "ab" // which had been asked for already
		}
		got, err := io.ReadAll(&api.Stream{Answer: a})
		if string(got) != want || (err != nil) != isRenumbered {
			t.Errorf("it read %q, with %v; want %q", got, err, want)
		}
	}
}
