package harness

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// An overlay gives the text of some source files, by path, for a build of the program that a test
// needs. It is told where Go and this module are.
type overlay func(goroot, module string) (map[string]string, error)

// buildAt builds the program, with the package's clocks and any other overlays.
func buildAt(binary string, overlays ...overlay) error {
	if built.withClocks {
		overlays = append(overlays, skewClocks)
	}
	path, err := writeOverlays(filepath.Dir(binary), overlays)
	if err != nil {
		return err
	}
	if out, err := exec.Command("go", "build", "-overlay="+path, "-o", binary, "harborline.example/tidewater/cmd/tidewater").CombinedOutput(); err != nil {
		return fmt.Errorf("building tidewater: %v\n%s", err, out)
	}
	return nil
}

// writeOverlays writes their files in dir, and returns the path to give to go build.
func writeOverlays(dir string, overlays []overlay) (string, error) {
	out, err := exec.Command("go", "env", "GOROOT", "GOMOD").Output()
	if err := errors.Join(err, os.MkdirAll(dir, 0o755)); err != nil {
		return "", err
	}
	goroot, goMod, _ := strings.Cut(strings.TrimSpace(string(out)), "\n")
	replace := map[string]string{}
	for _, each := range overlays {
		texts, failure := each(goroot, filepath.Dir(goMod))
		err = errors.Join(err, failure)
		for path, text := range texts {
			replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), filepath.Base(path)))
			err = errors.Join(err, os.WriteFile(replace[path], []byte(text), 0o644))
		}
	}
	listing, _ := json.Marshal(map[string]any{"Replace": replace})
	path := filepath.Join(dir, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, listing, 0o644))
}
