package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/object"
)

// readRules reads the folder's _headers and _redirects, if it has them. The box will check them again, knowing the site's host names.
func readRules(folder *os.Root, listed listing, harmless ...string) (files object.RuleFiles, err error) {
	err = checkForeignRules(folder, listed, harmless)
	if err != nil {
		return files, err
	}
	for key, text := range map[string]*string{object.HeadersFile: &files.Headers, object.RedirectsFile: &files.Redirects} {
		e, found := listed.entries[key]
		if !found {
			continue
		}
		*text, err = readText(folder, e.path, object.MaxRuleBytes+1) // enough to tell that it is too long
		if err != nil {
			return files, err
		}
	}
	parsed, err := rules.Parse(files, nil)
	if err != nil {
		return files, err
	}
	return files, parsed.CheckFiles(listed.files, object.Bucket{}.IndexKey())
}

// readText gives the start of a file.
func readText(folder *os.Root, path string, mostBytes int64) (string, error) {
	in, err := folder.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%s: %w; try again when the folder is finished", path, errChanged)
	}
	if err != nil {
		return "", err
	}
	defer in.Close()
	text, err := io.ReadAll(io.LimitReader(in, mostBytes))
	return string(text), err
}
