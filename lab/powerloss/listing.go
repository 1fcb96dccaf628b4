package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"harborline.example/tidewater/internal/custody/store"
)

// holders has, for each sum, the site of each box that has those bytes.
type holders map[string]map[string]string

func (h holders) add(site, box, sum string) {
	if h[sum] == nil {
		h[sum] = map[string]string{}
	}
	h[sum][box] = site
}

// check fails unless an acknowledged version is on three boxes in two sites.
func (h holders) check(a ack) error {
	sites := map[string]bool{}
	for _, site := range h[a.sum] {
		sites[site] = true
	}
	if len(h[a.sum]) < 3 || len(sites) < 2 {
		return fmt.Errorf("it is only on %v", h[a.sum])
	}
	return nil
}

func sumOf(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

// eachFile visits the content of each file in a folder.
func eachFile(folder string, visit func(name string, content []byte)) error {
	files, err := os.ReadDir(folder)
	if err != nil {
		return err
	}
	for _, file := range files {
		content, err := os.ReadFile(filepath.Join(folder, file.Name()))
		if err != nil {
			return err
		}
		visit(file.Name(), content)
	}
	return nil
}

// eachPlainCopy visits the sum of each of a box's floor files.
func eachPlainCopy(dataDir string, visit func(sum string)) error {
	return eachFile(filepath.Join(dataDir, "floor"), func(_ string, content []byte) { visit(sumOf(content)) })
}

// eachLoggedCopy visits the sum of each floor copy that the box's next start would put back.
func eachLoggedCopy(dataDir string, visit func(sum string)) error {
	return eachFile(filepath.Join(dataDir, store.CopyLogDir), func(name string, segment []byte) {
		for path, content := range store.LoggedCopies(name, segment) {
			if strings.HasPrefix(path, "floor/") {
				visit(sumOf(content))
			}
		}
	})
}

func list(site, box, dataDir string) error {
	printLine := func(sum string) { fmt.Println(site, box, sum) }
	if err := eachPlainCopy(dataDir, printLine); err != nil {
		return err
	}
	return eachLoggedCopy(dataDir, printLine)
}
