//go:build unix

package client

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestADownloadKeepsAFilesOwnerAndGroup(t *testing.T) {
	const owner = 33
	const group = 34
	file := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(file, []byte("old"), 0o666); err != nil {
		t.Fatal(err)
	}
	if err := os.Chown(file, owner, group); err != nil {
		t.Skipf("this needs root: %v", err)
	}
	rider := patientClientOf(t, serving(t, holding(map[string]uint64{"/b/k": 6})))
	if _, err := rider.Download(t.Context(), "b/k", file, ReadOptions{}); err != nil {
		t.Fatal(err)
	}
	info, err := os.Stat(file)
	if err != nil {
		t.Fatal(err)
	}
	if now := info.Sys().(*syscall.Stat_t); now.Uid != owner || now.Gid != group {
		t.Errorf("the file now belongs to %d:%d", now.Uid, now.Gid)
	}
}
