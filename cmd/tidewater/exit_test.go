package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

// everyCommand gives each one's words, such as "token revoke".
func everyCommand(below *cobra.Command) (all [][]string) {
	for _, cmd := range below.Commands() {
		all = append(all, strings.Fields(cmd.CommandPath())[1:])
		all = append(all, everyCommand(cmd)...)
	}
	return all
}

func execute(ctx context.Context, args ...string) (warnings string, _ error) {
	var errOut strings.Builder
	root := newRootCommand()
	root.SetIn(strings.NewReader(""))
	root.SetOut(io.Discard)
	root.SetErr(&errOut)
	root.SetArgs(args)
	err := root.ExecuteContext(ctx)
	return errOut.String(), err
}

func TestEveryCommandRefusesStrayWords(t *testing.T) {
	for _, words := range everyCommand(newRootCommand()) {
		cmd, _, _ := newRootCommand().Find(words)
		stray := []string{"stray", "words", "here"}
		if cmd.HasSubCommands() {
			stray = stray[:1]
		}
		if !cmd.Runnable() || cmd.ValidateArgs(stray) == nil {
			t.Errorf("tidewater %s takes %q", strings.Join(words, " "), stray)
		}
	}
}

// outOfTouch is a box that has no word from the leader: it marks its answers, and takes no order.
func outOfTouch(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.URL.Path == "/healthz":
		fmt.Fprintln(w, "ok")
	case r.Method == http.MethodGet && !strings.HasPrefix(r.URL.Path, "/-/uploads/") && !strings.HasPrefix(r.URL.Path, "/v1/backup"):
		w.Header().Set("Tidewater-Stale", "1")
		fmt.Fprintln(w, "null")
	default:
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

// olderBuild is a box that finds nothing to do in any order, and lacks this build's questions.
func olderBuild(w http.ResponseWriter, r *http.Request) {
	switch {
	case r.URL.Path == "/healthz":
		fmt.Fprintln(w, "ok")
	case r.Method == http.MethodGet:
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(http.StatusNotFound)
	default:
		w.WriteHeader(http.StatusNoContent)
	}
}

// A use is one way to run a command. An order must fail without the leader's word, and a question must at least warn.
type use struct {
	args    []string
	isOrder bool
}

func TestNoCommandSucceedsQuietlyWithoutTheLeadersWord(t *testing.T) {
	folder := t.TempDir()
	file := filepath.Join(folder, "index.html")
	if err := os.WriteFile(file, []byte("text"), 0o600); err != nil {
		t.Fatal(err)
	}
	order := func(args ...string) use { return use{args: args, isOrder: true} }
	question := func(args ...string) use { return use{args: args} }
	uses := map[string][]use{
		"put":              {order("b/k", file)},
		"rm":               {order("b/k"), order("b/k", "--version", "7"), order("b/", "--prefix")},
		"ls":               {order("b/"), order("b/k", "--versions")},
		"deploy":           {order(folder, "b")},
		"rollback":         {order("b")},
		"uploads":          {order("b"), order("b", "--abort", strings.Repeat("a", 32))},
		"purge":            {order("b/")},
		"sign":             {order("b/", "--for", "1h")},
		"secret":           {order("b/s")},
		"bucket":           {question(), order("b", "--private")},
		"retain":           {question(), order("b", "--off")},
		"site":             {question(), order("s", "--metered")},
		"expect":           {question(), order("b/", "--sites", "s"), order("b/", "--wait"), order("--withdraw", "b/")},
		"certificate":      {question(), order("--off"), order(file, file)},
		"token create":     {order()},
		"token ls":         {question()},
		"token revoke":     {order("TW1")},
		"where":            {question("b/k")},
		"audit":            {question()},
		"allow":            {order("box", "--disk-mb", "1")},
		"drain":            {order("box"), order("box", "--cancel")},
		"revoke":           {order("box"), order("box", "--force")},
		"fsck":             {order()},
		"vouch":            {order("box")},
		"backup":           {order(t.TempDir())},
		"confirm-recovery": {order()},
		"dismiss-fork":     {order()},
		"upgrade start":    {order(file)},
		"upgrade stop":     {order()},
		"upgrade finish":   {order()},
	}
	// These work on this machine's files, or give one box's view as such, and say when it is out of touch.
	ofOneBox := []string{"init", "invite", "serve", "dev", "version", "completion", "recover", "restore", "get", "watch", "status", "top", "logs"}
	box := httptest.NewServer(http.HandlerFunc(outOfTouch))
	t.Cleanup(box.Close)
	for _, words := range everyCommand(newRootCommand()) {
		name := strings.Join(words, " ")
		cmd, _, _ := newRootCommand().Find(words)
		if uses[name] == nil && !slices.Contains(ofOneBox, words[0]) && !cmd.HasSubCommands() && !cmd.Hidden {
			t.Errorf("nothing says what exit 0 means for %s", name)
		}
		for _, u := range uses[name] {
			t.Setenv("XDG_CACHE_HOME", t.TempDir()) // or an order would fail for the writes that earlier ones left in doubt
			// Some orders are tried again for a while, which the limit ends. A success comes at once.
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			warnings, err := execute(ctx, slices.Concat(words, u.args, []string{"--url", box.URL, "--admin-url", box.URL, "--token", "token"})...)
			cancel()
			if err == nil && (u.isOrder || !strings.Contains(warnings, "out of date")) {
				t.Errorf("tidewater %s %q succeeded, and warned %q", name, u.args, warnings)
			}
		}
	}
}

func TestAnUpgradeIsNotCalledFinishedOnAnOlderBuildsWord(t *testing.T) {
	box := httptest.NewServer(http.HandlerFunc(olderBuild))
	defer box.Close()
	_, err := execute(t.Context(), "upgrade", "finish", "--admin-url", box.URL, "--token", "token")
	if err == nil || !strings.Contains(err.Error(), "older build") {
		t.Errorf("it gave: %v", err)
	}
}
