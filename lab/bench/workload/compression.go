package workload

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const compressionFile = "compression.txt"

func (l *loader) loadCompression() error {
	path := filepath.Join(l.dir, compressionFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	l.Compression, err = parsePositive("the compression", strings.TrimSpace(string(text)))
	if err != nil {
		return lineError(path, 1, err)
	}
	return nil
}

func (w *Workload) writeCompression(dir string) error {
	path := filepath.Join(dir, compressionFile)
	if w.Compression == 0 {
		return os.RemoveAll(path) // an earlier workload's
	}
	return os.WriteFile(path, []byte(formatNumber(w.Compression)+"\n"), 0o644)
}
