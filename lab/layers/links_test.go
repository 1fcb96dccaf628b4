package layers

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// repository is the top of the tree, as seen from this package.
const repository = "../.."

var (
	fencedCode   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCode   = regexp.MustCompile("`[^`]*`")
	relativeLink = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	heading      = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	notInAnchor  = regexp.MustCompile(`[^\pL\pN _-]`)
	documentPath = regexp.MustCompile(`\b(docs|journal)/[\w/-]+\.md\b`)
)

func TestEveryLinkBetweenDocumentsLeadsSomewhere(t *testing.T) {
	for _, file := range filesEndingIn(t, ".md") {
		prose := inlineCode.ReplaceAllString(fencedCode.ReplaceAllString(contents(t, file), ""), "")
		for _, link := range relativeLink.FindAllStringSubmatch(prose, -1) {
			target := file
			anchor := link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(file), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which is not there", file, link[1])
			} else if anchor != "" && !slices.Contains(anchors(contents(t, target)), anchor) {
				t.Errorf("%s links to #%s, which is no heading of %s", file, anchor, target)
			}
		}
	}
}

func TestEveryDocumentThatAMessageOrACommentNamesExists(t *testing.T) {
	for _, file := range filesEndingIn(t, ".go", ".js", ".yml", ".conf", ".service") {
		for _, path := range documentPath.FindAllString(contents(t, file), -1) {
			if _, err := os.Stat(filepath.Join(repository, path)); err != nil {
				t.Errorf("%s names %s, which is not there", file, path)
			}
		}
	}
}

// anchors lists the names by which a document's headings can be linked to, as GitHub makes them.
func anchors(document string) (names []string) {
	for _, h := range heading.FindAllStringSubmatch(fencedCode.ReplaceAllString(document, ""), -1) {
		names = append(names, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-"))
	}
	return names
}

func filesEndingIn(t *testing.T, extensions ...string) (files []string) {
	err := filepath.WalkDir(repository, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != repository && (entry.Name()[0] == '.' || entry.Name() == "node_modules"):
			return fs.SkipDir
		case slices.Contains(extensions, filepath.Ext(path)):
			files = append(files, path)
		}
		return nil
	})
	if err != nil || len(files) == 0 {
		t.Fatalf("found %d files: %v", len(files), err)
	}
	return files
}

func contents(t *testing.T, file string) string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
