// Package tools tests Tidewater with the programs that people already have, unmodified, on real processes.
package tools

import (
	"bytes"
	"context"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// repairedIn is how soon a corrupt copy is promised to be replaced.
const repairedIn = 60 * time.Second

func TestMain(m *testing.M) { harness.Main(m) }

// A tool is a program, and the environment in which it runs.
type tool struct {
	t     *testing.T
	path  string
	env   []string
	stdin []byte
}

// need finds a program. Without it the test is skipped, except in CI, which installs them all.
func need(t *testing.T, program string, env ...string) tool {
	t.Helper()
	path, err := exec.LookPath(program)
	if err != nil && os.Getenv("CI") == "true" {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
	// None of the user's own settings or proxies may reach it.
	inherited := slices.DeleteFunc(os.Environ(), func(v string) bool {
		return strings.HasPrefix(v, "AWS_") || strings.HasPrefix(v, "RCLONE_") || strings.Contains(strings.ToLower(v), "_proxy=")
	})
	return tool{t: t, path: path, env: append(inherited, env...)}
}

func (tl tool) try(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(tl.t.Context(), 2*time.Minute)
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, tl.path, args...)
	cmd.Env = tl.env
	cmd.Stdin = bytes.NewReader(tl.stdin)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		out = append(out, stderr.Bytes()...)
	}
	return string(out), err
}

func (tl tool) run(args ...string) string {
	tl.t.Helper()
	out, err := tl.try(args...)
	if err != nil {
		tl.t.Fatalf("%s %s: %v\n%s", tl.path, strings.Join(args, " "), err, out)
	}
	return out
}

// A tree is files' contents, by path.
type tree map[string][]byte

// awkwardTree has the names that break signatures and listings, and a file large enough to go in parts.
func awkwardTree() tree {
	files := tree{"empty": {}, "clips/goal.mp4": harness.Noise("goal", 12_000_000)}
	for _, name := range []string{
		"plain.txt", "two  spaces .txt", "a+b=c&d.txt", "100%25 sure%.txt", "what?#.txt", "café/東京 🚉.txt",
		"quotes'\"<>.txt", "a;b,c:d@e$f!(g)*~[h].txt", "deep/er/and/deep/er/.hidden", "deep-er", "deep0",
	} {
		files[name] = []byte(name)
	}
	return files
}

func (files tree) write(t *testing.T) string { return harness.WriteFolder(t, files) }

func readTree(t *testing.T, dir string) tree {
	files := tree{}
	harness.Must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[name], err = os.ReadFile(filepath.Join(dir, name))
		}
		return err
	}))
	return files
}

func (files tree) mustEqual(t *testing.T, got tree) {
	t.Helper()
	if !maps.EqualFunc(files, got, bytes.Equal) {
		t.Fatalf("the trees differ, in names or in bytes:\n%q\n%q", slices.Sorted(maps.Keys(files)), slices.Sorted(maps.Keys(got)))
	}
}

// catchUp returns once far has heard of everything that near has acknowledged.
func catchUp(t *testing.T, near, far *harness.Box) {
	harness.AwaitVisible(t, []*harness.Box{far}, near.Publish("marks/"+t.Name(), nil), time.Now())
}
