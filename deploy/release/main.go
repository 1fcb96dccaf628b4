// Command release makes everything that is handed to an operator:
//
//	go run -C deploy/release .
//
// The version is the first heading of CHANGELOG.md. The same commit and Go release give the same bytes.
// It is a module of its own, so that the packaging libraries are no dependencies of the product.
package main

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// repository is the way to it from this folder, in which both `go run -C` and `go test` run.
	repository  = "../.."
	program     = "./cmd/tidewater"
	summary     = "Edge boxes on which content places its own copies"
	noticesFile = "THIRD_PARTY_NOTICES.txt"
)

func architectures() []string { return []string{"amd64", "arm64"} }

// A release is one commit, on its way into a folder.
type release struct {
	version, commit string
	date            time.Time // the commit's, which every file is given
	out             string
	files           map[string]bool // made so far
}

func main() {
	log.SetFlags(0)
	out := flag.String("out", repository+"/dist", "the `folder` to fill")
	flag.Parse()
	r, err := newRelease(*out)
	if err == nil {
		err = r.make()
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("tidewater %s+%s is in %s:\n  %s\n", r.version, r.commit, r.out, strings.Join(slices.Sorted(maps.Keys(r.files)), "\n  "))
}

func newRelease(out string) (r *release, err error) {
	changelog, err := os.ReadFile(repository + "/CHANGELOG.md")
	if err != nil {
		return nil, err
	}
	heading := regexp.MustCompile(`(?m)^## (\d+\.\d+\.\d+)\b`).FindSubmatch(changelog)
	if heading == nil {
		return nil, errors.New(`CHANGELOG.md has no heading such as "## 1.2.3"`)
	}
	// Source that came without its history can be released all the same.
	r = &release{version: string(heading[1]), commit: "unknown", date: time.Unix(1, 0), files: map[string]bool{}}
	if stamp, err := run(nil, "git", "log", "-1", "--format=%ct"); err == nil {
		seconds, _ := strconv.ParseInt(stamp, 10, 64)
		r.date = time.Unix(seconds, 0)
		r.commit, err = run(nil, "git", "describe", "--always", "--abbrev=12", "--exclude=*", "--dirty=.modified")
		if err != nil {
			return nil, err
		}
	}
	r.out, err = filepath.Abs(out)
	if err != nil {
		return nil, err
	}
	return r, os.MkdirAll(r.out, 0o755)
}

func (r *release) make() error {
	if err := r.writeNotices(); err != nil {
		return err
	}
	for _, arch := range architectures() {
		// Symbols are kept, so that a profile taken in a station can be read.
		flags := "-ldflags=-w -X harborline.example/tidewater/internal/sys/build.release=" + r.version + "+" + r.commit
		if _, err := run(target(arch), "go", "build", "-trimpath", "-buildvcs=false", flags, "-o", r.binary(arch), program); err != nil {
			return err
		}
		if err := r.writeDeb(arch); err != nil {
			return err
		}
	}
	if err := r.writeImage(); err != nil {
		return err
	}
	return r.writeChecksums()
}

// path is where a file of the release goes.
func (r *release) path(name string) string {
	r.files[name] = true
	return filepath.Join(r.out, name)
}

func (r *release) binary(arch string) string {
	return r.path("tidewater_" + r.version + "_linux_" + arch)
}

func (r *release) writeChecksums() error {
	var sums []byte
	for _, name := range slices.Sorted(maps.Keys(r.files)) {
		content, err := os.ReadFile(r.path(name))
		if err != nil {
			return err
		}
		sums = fmt.Appendf(sums, "%x  %s\n", sha256.Sum256(content), name)
	}
	return os.WriteFile(r.path("SHA256SUMS"), sums, 0o644)
}

// target is the environment for a static binary that runs on the oldest processors of its kind.
func target(arch string) []string {
	return []string{"CGO_ENABLED=0", "GOOS=linux", "GOARCH=" + arch, "GOAMD64=v1", "GOARM64=v8.0", "GOFLAGS=", "GOWORK=off"}
}

// run runs a program in the repository, and gives its output.
func run(env []string, argv ...string) (string, error) {
	var stderr strings.Builder
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir = repository
	cmd.Env = append(os.Environ(), env...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s%s", strings.Join(argv, " "), err, out, &stderr)
	}
	return strings.TrimSpace(string(out)), nil
}
