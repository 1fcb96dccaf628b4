package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const noticesPreface = `Tidewater is built with the software of others, whose terms follow. They do not apply to Tidewater's own code.

The container image also has Mozilla's list of certificate authorities, which is under the Mozilla Public License 2.0
(https://mozilla.org/MPL/2.0/). Its source is part of NSS (https://firefox-source-docs.mozilla.org/security/nss/).
`

// writeNotices gathers the terms of everything that is linked into the program. A module that has none stops the release.
func (r *release) writeNotices() error {
	goEnv, err := run(nil, "go", "env", "GOVERSION", "GOROOT")
	if err != nil {
		return err
	}
	goVersion, goRoot, _ := strings.Cut(goEnv, "\n")
	paths := map[string]string{"The Go standard library " + goVersion: filepath.Join(goRoot, "LICENSE")} // by heading
	for _, arch := range architectures() {
		const format = "{{with .Module}}{{.Path}} {{.Version}}\t{{.Dir}}\t{{$.Dir}}{{end}}"
		packages, err := run(target(arch), "go", "list", "-buildvcs=false", "-deps", "-f", format, program)
		if err != nil {
			return err
		}
		for line := range strings.Lines(packages) {
			fields := strings.Split(strings.TrimSpace(line), "\t")
			if len(fields) != 3 || strings.HasPrefix(line, "harborline.example/") {
				continue
			}
			module := fields[0]
			root := fields[1]
			found := termsOf(fields[2], root)
			if len(found) == 0 {
				return fmt.Errorf("%s has no licence file", module)
			}
			for _, path := range found {
				paths[module+", "+strings.TrimPrefix(path, root+"/")] = path
			}
		}
	}
	notices := []byte(noticesPreface)
	for _, heading := range slices.Sorted(maps.Keys(paths)) {
		text, err := os.ReadFile(paths[heading])
		if err != nil {
			return err
		}
		notices = fmt.Appendf(notices, "\n\n%s\n%s\n\n%s", heading, strings.Repeat("=", len(heading)), text)
	}
	return os.WriteFile(r.path(noticesFile), notices, 0o644)
}

// termsOf looks in a package's folder and each above it in its module, since borrowed code keeps its own terms beside it.
func termsOf(dir, root string) (paths []string) {
	terms := regexp.MustCompile(`(?i)^(licen[cs]e|copying|copyright|notice|patents)(-\w+)?(\.txt|\.md)?$`)
	for ; strings.HasPrefix(dir, root); dir = filepath.Dir(dir) {
		entries, _ := os.ReadDir(dir)
		for _, e := range entries {
			if !e.IsDir() && terms.MatchString(e.Name()) {
				paths = append(paths, filepath.Join(dir, e.Name()))
			}
		}
	}
	return paths
}
