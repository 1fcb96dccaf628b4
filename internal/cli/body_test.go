package cli

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// opened is a file of several blocks, which put has opened.
func opened(t *testing.T) (path string, content []byte, body *io.SectionReader) {
	path = filepath.Join(t.TempDir(), "clip")
	content = make([]byte, 100_001)
	rand.NewChaCha8([32]byte{}).Read(content)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	body, closeBody, err := openBody(path, nil, false)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(closeBody)
	return path, content, body
}

func TestAFileThatStaysAsItIsCanBeSentInPiecesOfAnySize(t *testing.T) {
	_, content, body := opened(t)
	for _, pieceBytes := range []int{777, 32 << 10, 70_000, 1 << 20} {
		var sent bytes.Buffer
		_, err := io.CopyBuffer(struct{ io.Writer }{&sent}, io.NewSectionReader(body, 0, body.Size()), make([]byte, pieceBytes))
		if err != nil || !bytes.Equal(sent.Bytes(), content) {
			t.Errorf("in pieces of %d: %d bytes, and %v", pieceBytes, sent.Len(), err)
		}
	}
}

func TestAChangeThatAltersNeitherSizeNorTimeIsNoticed(t *testing.T) {
	path, content, body := opened(t)
	before, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	body.Read(make([]byte, len(content)/2))
	if err := errors.Join(os.WriteFile(path, make([]byte, len(content)), 0o600), os.Chtimes(path, before.ModTime(), before.ModTime())); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(body); !errors.Is(err, errChanged) {
		t.Errorf("half of each content was sent, with %v", err)
	}
}

func TestAFileThatGrowsJustAfterItIsMeasuredGivesNoBody(t *testing.T) {
	_, path := folderWithFile(t)
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	measured, err := file.Stat()
	if err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path, []byte("text, and more"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := fileBody(file, measured); !errors.Is(err, errChanged) {
		t.Errorf("got %v", err)
	}
}

// redirected is the body of a put whose standard input is a file, of which some bytes have been read already.
func redirected(t *testing.T, path string, readBytes int) *io.SectionReader {
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	file.Read(make([]byte, readBytes))
	body, closeBody, err := openBody("-", file, false)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(closeBody)
	return body
}

func TestAFileOnStandardInputThatGrowsIsNeverSentWhole(t *testing.T) {
	_, path := folderWithFile(t)
	body := redirected(t, path, 0)
	if err := os.WriteFile(path, []byte("text, and more"), 0o600); err != nil {
		t.Fatal(err)
	}
	if sent, err := io.ReadAll(body); !errors.Is(err, errChanged) {
		t.Errorf("sent %q, with %v", sent, err)
	}
}

func TestAFileOnStandardInputIsSentFromWhereItStands(t *testing.T) {
	_, path := folderWithFile(t)
	for readBytes, want := range map[int]string{0: "text", 1: "ext", 4: ""} {
		if sent, err := io.ReadAll(redirected(t, path, readBytes)); string(sent) != want || err != nil {
			t.Errorf("after %d bytes, sent %q, with %v", readBytes, sent, err)
		}
	}
}

func TestAFileWhoseWriterIsOnlyWaitingForACoreGivesNoBody(t *testing.T) {
	_, path := folderWithFile(t)
	synctest.Test(t, func(t *testing.T) {
		if err := os.Chtimes(path, time.Now(), time.Now()); err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(10*time.Millisecond, func() { os.WriteFile(path, []byte("text, and more"), 0o600) })
		_, closeBody, err := openBody(path, nil, false)
		if err == nil {
			closeBody()
		}
		if !errors.Is(err, errChanged) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAFileOnStandardInputIsNotLeftForTheNextCommandToReadAgain(t *testing.T) {
	_, path := folderWithFile(t)
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	_, closeBody, err := openBody("-", file, false)
	if err != nil {
		t.Fatal(err)
	}
	closeBody()
	if left, err := io.ReadAll(file); len(left) > 0 || err != nil {
		t.Errorf("%q was left, with %v", left, err)
	}
}
