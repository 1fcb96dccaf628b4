// Package large tests versions that are kept as parts, on real processes.
package large

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

var megabytes = flag.Int64("mb", 280, "the size of a large version, where parts have their real size")

// filmBytes is the size of a large version elsewhere.
const filmBytes = 3_000_000

func TestMain(m *testing.M) { harness.Main(m) }

type network struct {
	*harness.Network
	t *testing.T
}

// startReal runs twelve boxes, each with a disk of half a version.
func startReal(t *testing.T) network {
	harness.NeedFastLinks(t)
	t.Parallel()
	return network{Network: harness.Start(t, 4, 3, "--disk-mb", fmt.Sprint(*megabytes/2)), t: t}
}

// start runs boxes whose parts are small.
func start(t *testing.T, sites, boxes int, flags ...string) network {
	t.Parallel()
	return network{Network: harness.StartOf(t, harness.SmallPartsBinary(t), sites, boxes, flags...), t: t}
}

func (n network) run(args ...string) string {
	n.t.Helper()
	return harness.MustRun(n.t, append(args, "--dir", n.Dir)...)
}

// A film is incompressible bytes that take no memory.
type film struct {
	key  cipher.Block
	size int64
}

func newFilm(size int64) film {
	key, _ := aes.NewCipher([]byte(rand.Text()[:aes.BlockSize]))
	return film{key: key, size: size}
}

func (f film) whole() io.Reader { return f.section(0, f.size) }

func (f film) ReadAt(p []byte, offset int64) (int, error) {
	counter := binary.BigEndian.AppendUint64(make([]byte, 8), uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(f.key, counter)
	skipped := make([]byte, offset%aes.BlockSize)
	stream.XORKeyStream(skipped, skipped)
	clear(p)
	stream.XORKeyStream(p, p)
	return len(p), nil
}

func (f film) section(offset, length int64) *io.SectionReader {
	return io.NewSectionReader(f, offset, min(length, f.size-offset))
}

func (f film) file(t *testing.T) string {
	file, err := os.Create(filepath.Join(t.TempDir(), "film"))
	harness.Must(t, err)
	defer file.Close()
	_, err = io.Copy(file, f.section(0, f.size))
	harness.Must(t, err)
	return file.Name()
}

// A comparison fails at the first write that isn't what it reads next.
type comparison struct{ want io.Reader }

func (c comparison) Write(got []byte) (int, error) {
	want := make([]byte, len(got))
	if _, err := io.ReadFull(c.want, want); err != nil || !bytes.Equal(got, want) {
		return 0, errors.New("wrong bytes")
	}
	return len(got), nil
}

// expect reads a range, and says where its first bytes were.
func (f film) expect(t *testing.T, b *harness.Box, name string, offset, length int64) (source string) {
	t.Helper()
	source, err := f.read(b, name, offset, length)
	harness.Must(t, err)
	return source
}

// await waits until a box serves the film, which may have replaced another.
func (f film) await(t *testing.T, b *harness.Box, name string) {
	t.Helper()
	harness.Within(t, 2*harness.RepairedIn, "it is served", func() error {
		_, err := f.read(b, name, 0, f.size)
		return err
	})
}

func (f film) read(b *harness.Box, name string, offset, length int64) (source string, _ error) {
	request, _ := http.NewRequest(http.MethodGet, b.URL+"/"+name, nil)
	if length < f.size {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+length-1))
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer answer.Body.Close()
	if got, err := io.Copy(comparison{f.section(offset, length)}, answer.Body); err != nil || got != length {
		return "", fmt.Errorf("%s at %s, from %d: %s, and %v after %d of %d bytes", name, b, offset, answer.Status, err, got, length)
	}
	return answer.Header.Get("Tidewater-Source"), nil
}

// put returns the status, or zero if there was no answer. A size of -1 is not declared.
func put(b *harness.Box, name string, size int64, body io.Reader, header ...string) int {
	request, _ := http.NewRequest(http.MethodPut, b.URL+"/"+name, body)
	request.ContentLength = size
	request.Header.Set("Authorization", "Bearer "+b.Token)
	request.Header.Set("Expect", "100-continue")
	for i := 0; i < len(header); i += 2 {
		request.Header.Set(header[i], header[i+1])
	}
	transport := &http.Transport{ExpectContinueTimeout: time.Minute, DisableKeepAlives: true}
	answer, err := transport.RoundTrip(request)
	if err != nil {
		return 0
	}
	answer.Body.Close()
	return answer.StatusCode
}

// floorBytes adds up the parts on some boxes' floors.
func floorBytes(boxes ...*harness.Box) (bytes int64) {
	for _, b := range boxes {
		filepath.WalkDir(filepath.Join(b.DataDir, "floor"), func(path string, _ fs.DirEntry, _ error) error {
			if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
				bytes += info.Size()
			}
			return nil
		})
	}
	return bytes
}

// expectFloor waits until the living boxes have three copies of so many bytes, and no more.
func (n network) expectFloor(bytes int64) {
	n.t.Helper()
	harness.Within(n.t, 2*harness.RepairedIn, "the floor has what it should", func() error {
		if got := floorBytes(n.Live()...); got != 3*bytes {
			return fmt.Errorf("it has %d bytes, want %d", got, 3*bytes)
		}
		return nil
	})
}

// awaitHolder finds a box that has been given a part.
func (n network) awaitHolder(among []*harness.Box) (holder *harness.Box) {
	n.t.Helper()
	harness.Within(n.t, 5*time.Minute, "a part has been saved", func() error {
		for _, holder = range among {
			if floorBytes(holder) > 0 {
				return nil
			}
		}
		return errors.New("none has")
	})
	return holder
}
