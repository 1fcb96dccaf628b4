package engine

import (
	"bytes"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/service/guest"
)

// trapping is a command whose _start has a name of its own for traces, and traps.
func trapping(function string) []byte {
	sized := func(s string) string { return string(binary.AppendUvarint(nil, uint64(len(s)))) + s }
	return []byte("\x00asm\x01\x00\x00\x00" +
		"\x01" + sized("\x01\x60\x00\x00") + // one type, with no parameters or results
		"\x03" + sized("\x01\x00") + // one function
		"\x07" + sized("\x01"+sized("_start")+"\x00\x00") +
		"\x0a" + sized("\x01"+sized("\x00\x00\x0b")) + // unreachable
		"\x00" + sized(sized("name")+"\x01"+sized("\x01\x00"+sized(function))))
}

// lastDone has a worker carry out some orders, and gives the end of the last.
func lastDone(t *testing.T, orders ...guest.BoxMessage) (done guest.Done) {
	t.Helper()
	var in, out bytes.Buffer
	for _, order := range orders {
		if err := (guest.Sender{To: &in}).Send(order); err != nil {
			t.Fatal(err)
		}
	}
	if err := Serve(&in, &out); err != nil {
		t.Fatal(err)
	}
	reports := guest.NewReceiver(&out, guest.MaxReportBytes)
	for {
		var report guest.Report
		if err := reports.Receive(&report); err == io.EOF {
			return done
		} else if err != nil {
			t.Fatal(err)
		}
		done = *report.Done
	}
}

func TestAFailureIsToldBrieflyWhateverTheGuestsFunctionsAreCalled(t *testing.T) {
	load := guest.Load{Module: trapping(strings.Repeat("f", 1<<20)), Dir: t.TempDir()}
	done := lastDone(t, guest.BoxMessage{Load: &load}, guest.BoxMessage{Run: &guest.Run{}})
	if !strings.Contains(done.Failure, "unreachable") || len(done.Failure) > guest.MaxFailureBytes {
		t.Errorf("the failure has %d bytes: %.100q", len(done.Failure), done.Failure)
	}
}

func TestAModuleLoadsThoughItsMachineCodeCannotBeKept(t *testing.T) {
	load := guest.Load{Module: trapping("f"), Dir: t.TempDir()}
	lastDone(t, guest.BoxMessage{Load: &load})
	kept, _ := filepath.Glob(filepath.Join(load.Dir, "*", "*"))
	if len(kept) != 1 {
		t.Fatalf("the machine code is in %v", kept)
	}
	// A folder in its place can be neither read nor replaced, even by root.
	if err := os.Remove(kept[0]); err != nil {
		t.Fatal(err)
	}
	if err := os.Mkdir(kept[0], 0o700); err != nil {
		t.Fatal(err)
	}
	if done := lastDone(t, guest.BoxMessage{Load: &load}); done.Failure != "" {
		t.Errorf("the disk's trouble gave %+v", done)
	}
	if done := lastDone(t, guest.BoxMessage{Load: &guest.Load{Dir: load.Dir}}); done.Failure == "" || done.NotCommand {
		t.Errorf("a later worker, which may not compile, gave %+v", done)
	}
}
