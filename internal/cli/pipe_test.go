package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// putFromPipe runs put with "bytes" in a pipe on its standard input, and gives the bodies that it sent.
func putFromPipe(t *testing.T, args ...string) (sent []string, err error) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPut {
			http.NotFound(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		sent = append(sent, string(body))
		w.Header().Set("Tidewater-Version", "1")
		w.WriteHeader(http.StatusCreated)
		io.WriteString(w, `{"version": 1}`)
	}))
	pipe, producer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	producer.WriteString("bytes")
	producer.Close() // as the kernel also does for one that is killed
	root := &cobra.Command{SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(Commands(t.TempDir())...)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetIn(pipe)
	root.SetArgs(append([]string{"put", "--url", server.URL, "--token", "t"}, args...))
	err = root.ExecuteContext(t.Context())
	server.Close()
	return sent, err
}

func sha256Of(text string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(text))) }

func TestPutPublishesInputThatIsKnownToBeWhole(t *testing.T) {
	_, file := folderWithFile(t)
	for _, c := range []struct {
		args []string
		want string
	}{
		{args: []string{"a/b", "--size", "5"}, want: "bytes"},
		{args: []string{"a/b", "--sha256", sha256Of("bytes")}, want: "bytes"},
		{args: []string{"a/b", "-", "--trust-eof"}, want: "bytes"},
		{args: []string{"a/b", "--", "tr", "b", "B"}, want: "Bytes"},
		{args: []string{"a/b", "--", "printf", "%s|%s|%s", "", "--size", "$HOME"}, want: "|--size|$HOME"},
		{args: []string{"a/b", "--", "sh", "-c", "printf a; (sleep 0.05; printf b) &"}, want: "ab"},
		{args: []string{"a/b", file, "--sha256", strings.ToUpper(sha256Of("text"))}, want: "text"},
		{args: []string{"--", "a/b", file}, want: "text"},
		{args: []string{"a/b", os.DevNull}, want: ""},
	} {
		if sent, err := putFromPipe(t, c.args...); err != nil || !slices.Equal(sent, []string{c.want}) {
			t.Errorf("%q sent %q, with %v", c.args, sent, err)
		}
	}
}

func TestPutPublishesNothingThatMayBeCutShort(t *testing.T) {
	_, file := folderWithFile(t)
	for why, args := range map[string][]string{
		"--trust-eof":        {"a/b"},
		"--size says 6":      {"a/b", "--size", "6"},
		"--size says 0":      {"a/b", "--size", "0", "--trust-eof"},
		"--size says 3":      {"a/b", file, "--size", "3"},
		"not that of --sha2": {"a/b", "--sha256", sha256Of("bytes, and more")},
		"64 hex digits":      {"a/b", "--sha256", "abcd"},
		"exit status 3":      {"a/b", "--", "sh", "-c", "echo half; exit 3"},
		"signal: killed":     {"a/b", "--", "sh", "-c", "echo half; kill -9 $$"},
		"can't run":          {"a/b", "--", "no-such-program"},
		"usage":              {"a/b", file, "--", "cat"},
		"put BUCKET/KEY [":   {"a/b", "--"},
	} {
		if sent, err := putFromPipe(t, args...); err == nil || !strings.Contains(err.Error(), why) || sent != nil {
			t.Errorf("%q sent %q, with %v", args, sent, err)
		}
	}
}

// An interrupter ends a context at the first write.
type interrupter context.CancelFunc

func (interrupt interrupter) Write(p []byte) (int, error) {
	interrupt()
	return len(p), nil
}

func TestAnInterruptedPutEndsItsCommandAndGivesNoBody(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, _, err := outputOf(ctx, []string{"sh", "-c", "echo half; echo begun >&2; exec sleep 600"}, nil, interrupter(interrupt))
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
