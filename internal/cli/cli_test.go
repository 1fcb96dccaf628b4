package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/object"
)

// run gives a command one server as both of its URLs.
func run(t *testing.T, handler http.HandlerFunc, args ...string) (output string, err error) {
	var out strings.Builder
	err = runTo(t, &out, handler, args...)
	return out.String(), err
}

func runTo(t *testing.T, out io.Writer, handler http.HandlerFunc, args ...string) error {
	t.Setenv("XDG_CACHE_HOME", t.TempDir()) // or one test would give up another's writes
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/problem+json") // as a box's refusal has
		handler(w, r)
	}))
	defer server.Close()
	root := &cobra.Command{SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(Commands(t.TempDir())...)
	root.SetOut(out)
	root.SetErr(io.Discard)
	root.SetIn(strings.NewReader("bytes"))
	root.SetArgs(append(args, "--url", server.URL, "--admin-url", server.URL))
	return root.ExecuteContext(t.Context())
}

// folderWithFile returns the paths of both.
func folderWithFile(t *testing.T) (folder, file string) {
	folder = t.TempDir()
	file = filepath.Join(folder, "index.html")
	if err := os.WriteFile(file, []byte("text"), 0o600); err != nil {
		t.Fatal(err)
	}
	return folder, file
}

func TestAnEmptyValueIsNotTakenForOneLeftOut(t *testing.T) {
	folder, _ := folderWithFile(t)
	for _, args := range [][]string{
		{"token", "create", "--bucket", ""},
		{"put", "menus/north", "--if-match", ""},
		{"put", "menus/north", "--token", ""},
		{"deploy", folder, "app", "--immutable", "assets/,"},
		{"bucket", "app", "--quota", ""},
		{"sign", "", "--for", "1h"},
	} {
		_, err := run(t, func(w http.ResponseWriter, r *http.Request) {
			t.Errorf("%q sent %s %s", args, r.Method, r.URL)
			w.WriteHeader(http.StatusBadRequest)
		}, args...)
		if err == nil {
			t.Errorf("%q succeeded", args)
		}
	}
}

func TestNoOrderIsSentToThePortForObjects(t *testing.T) {
	_, file := folderWithFile(t)
	for _, args := range [][]string{{"revoke", "quay-1"}, {"token", "revoke", "TW1"}, {"certificate", file, file}, {"drain", "quay-1", "--cancel"}} {
		for _, status := range []int{http.StatusNotFound, http.StatusOK} { // at a host name, /healthz may be an object
			_, err := run(t, func(w http.ResponseWriter, r *http.Request) {
				if r.Method != http.MethodGet {
					t.Errorf("%q sent %s %s", args, r.Method, r.URL)
				}
				w.Header().Set("Tidewater-Version", "7")
				w.WriteHeader(status)
			}, args...)
			if err == nil {
				t.Errorf("%q succeeded", args)
			}
		}
	}
}

func TestNoCommandTakesARedirectedWriteForDone(t *testing.T) {
	folder, _ := folderWithFile(t)
	for _, args := range [][]string{{"deploy", folder, "app"}, {"rollback", "app"}, {"purge", "app/"}, {"revoke", "quay-1"}, {"token", "create"}} {
		output, err := run(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodGet {
				http.Redirect(w, r, "/elsewhere", http.StatusMovedPermanently)
				return
			}
			if r.URL.Path == "/healthz" {
				fmt.Fprintln(w, "ok")
				return
			}
			fmt.Fprint(w, "{}")
		}, args...)
		if err == nil {
			t.Errorf("%q said: %s", args, output)
		}
	}
}

func TestNoCommandBelievesAServerThatAgreesToAnything(t *testing.T) {
	for _, args := range [][]string{{"purge", "app/"}, {"token", "create"}, {"bucket", "app", "--private"}} {
		output, err := run(t, func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/-/purge/") {
				w.WriteHeader(http.StatusNoContent)
				return
			}
			fmt.Fprint(w, "{}")
		}, args...)
		if err == nil {
			t.Errorf("%q said: %s", args, output)
		}
	}
}

func TestLsShowsAStaleListingAndFails(t *testing.T) {
	output, err := run(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Tidewater-Stale", "1")
		fmt.Fprint(w, `{"objects": [{"name": "menus/north", "version": 7}]}`)
	}, "ls")
	if err == nil || !strings.Contains(output, "menus/north") {
		t.Errorf("ls gave %v, and printed: %s", err, output)
	}
}

func TestGetDoesNotTakeAStaleDeletionForFinal(t *testing.T) {
	_, err := run(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Tidewater-Version", "5")
		w.Header().Set("Tidewater-Stale", "1")
		w.WriteHeader(http.StatusNotFound)
	}, "get", "menus/north")
	if !errors.Is(err, client.ErrStale) {
		t.Errorf("get gave: %v", err)
	}
}

func TestRmReportsWhatTheLedgerDidWhateverAReadSays(t *testing.T) {
	for _, ofRead := range []int{http.StatusNotFound, http.StatusUnauthorized} {
		for ofLedger, want := range map[int]string{
			http.StatusNoContent:          "deleted menus/north at version 5",
			http.StatusPreconditionFailed: "there is no menus/north",
			http.StatusServiceUnavailable: client.ErrUnsure.Error(),
		} {
			output, err := run(t, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Tidewater-Version", "5")
				switch {
				case r.Method != http.MethodDelete:
					w.WriteHeader(ofRead)
				case r.Header.Get("If-Match") == "*" || ofLedger == http.StatusServiceUnavailable:
					w.WriteHeader(ofLedger)
				default:
					w.WriteHeader(http.StatusNoContent)
				}
			}, "rm", "menus/north")
			if said := fmt.Sprint(output, err); !strings.Contains(said, want) || (err == nil) != (ofLedger == http.StatusNoContent) {
				t.Errorf("with %d for a read, and %d from the ledger, rm said: %s", ofRead, ofLedger, said)
			}
		}
	}
}

func TestRmTakesAFileDownThoughItsOriginCannotBeAsked(t *testing.T) {
	_, err := run(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodDelete || r.Header.Get("If-Match") != "" {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Tidewater-Version", "5")
		w.WriteHeader(http.StatusNoContent)
	}, "rm", "assets/leak.pdf")
	if err != nil {
		t.Error(err)
	}
}

func TestCommandsPassOverABoxThatIsOutOfTouch(t *testing.T) {
	_, file := folderWithFile(t)
	cutOff := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet || r.URL.Path == "/menus/north" {
			t.Errorf("the box that is cut off was sent %s %s", r.Method, r.URL)
		}
		w.Header().Set("Tidewater-Stale", "1")
		fmt.Fprintln(w, "ok")
	}))
	defer cutOff.Close()
	for _, args := range [][]string{{"get", "menus/north"}, {"rm", "menus/north"}, {"put", "menus/north", file}, {"token", "revoke", "TW1"}} {
		_, err := run(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/healthz" {
				fmt.Fprintln(w, "ok")
				return
			}
			w.WriteHeader(http.StatusTeapot)
		}, append(args, "--url", cutOff.URL, "--admin-url", cutOff.URL)...)
		if !strings.Contains(fmt.Sprint(err), "teapot") {
			t.Errorf("%q did not end with the second box's answer: %v", args, err)
		}
	}
}

func TestATokenWithALastNewlineIsSent(t *testing.T) {
	output, err := run(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"objects": [{"name": %q}]}`, r.Header.Get("Authorization"))
	}, "ls", "--token", "key\r\n")
	if err != nil || !strings.Contains(output, "Bearer key") {
		t.Errorf("ls gave %v, and printed: %s", err, output)
	}
}

func TestASizeIsReadAsItWasMeantOrRefused(t *testing.T) {
	const refused = -1
	for text, want := range map[string]int64{"0": 0, "0GB": 0, "010GB": 10e9, "1.5 GB": 1.5e9, "1,5GB": refused, "1,500MB": refused, "0.5": refused, "9EiB": refused} {
		got, err := parseSize("quota", text)
		if err != nil {
			got = refused
		}
		if got != want {
			t.Errorf("%q is %d, not %d", text, got, want)
		}
	}
}

func TestGetAddsToTheFileThatIsItsStandardOutputAndDoesNotReplaceIt(t *testing.T) {
	_, path := folderWithFile(t)
	log, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	err = runTo(t, log, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Tidewater-Version", "5")
		fmt.Fprint(w, ", object")
	}, "get", "menus/north", path)
	fmt.Fprint(log, ", more")
	if got, _ := os.ReadFile(path); err != nil || string(got) != "text, object, more" {
		t.Errorf("get gave %v, and the file has %q", err, got)
	}
}

func TestAQuestionPassesOverABoxThatIsOutOfTouchOrWarns(t *testing.T) {
	box := func(answer string, stale bool) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if stale {
				w.Header().Set("Tidewater-Stale", "1")
			}
			fmt.Fprint(w, answer)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	cutOff := box(`{"old": 1}`, true)
	for other, want := range map[string]string{box(`{"new": 2}`, false): "map[new:2] false", box(`{}`, true): "map[old:1] true"} {
		var warnings strings.Builder
		in := invocation{adminURLs: []string{cutOff, other}, errOut: &warnings}
		var answer map[string]int
		err := in.admin(t.Context(), http.MethodGet, "/v1/buckets", nil, &answer)
		if got := fmt.Sprint(answer, warnings.Len() > 0); err != nil || got != want {
			t.Errorf("got %s and %v, want %s", got, err, want)
		}
	}
}

func TestPutSendsAllOfAFileWhoseSizeIsNotItsLength(t *testing.T) {
	const file = "/proc/version"
	want, err := os.ReadFile(file)
	if err != nil {
		t.Skip("this system has no", file)
	}
	run(t, func(w http.ResponseWriter, r *http.Request) {
		if got, _ := io.ReadAll(r.Body); !bytes.Equal(got, want) {
			t.Errorf("sent %q", got)
		}
		w.WriteHeader(http.StatusForbidden)
	}, "put", "box/version", file)
}

func TestAFileThatChangesWhileItIsReadIsNeverSentWhole(t *testing.T) {
	_, file := folderWithFile(t)
	body, closeBody, err := openBody(file, nil, false)
	if err != nil {
		t.Fatal(err)
	}
	defer closeBody()
	body.Read(make([]byte, 2))
	if err := os.WriteFile(file, []byte("another text"), 0o600); err != nil {
		t.Fatal(err)
	}
	if rest, err := io.ReadAll(body); len(rest) > 0 || !errors.Is(err, errChanged) {
		t.Errorf("the rest was %q, with %v", rest, err)
	}
}

func TestDeployTakesNoFileThatHasGrownSinceItWasMeasured(t *testing.T) {
	path, _ := folderWithFile(t)
	folder, err := os.OpenRoot(path)
	if err != nil {
		t.Fatal(err)
	}
	defer folder.Close()
	if _, err := rootOf(folder, object.File{Key: "index.html", Bytes: 2}, make([]byte, object.ChunkBytes)); !errors.Is(err, errChanged) {
		t.Errorf("got %v", err)
	}
}
