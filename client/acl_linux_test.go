package client

import (
	"bytes"
	"encoding/hex"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestADownloadKeepsItsFilesAccessControlList(t *testing.T) {
	// The owner may write, one user may read, and the group and others may do nothing.
	list, _ := hex.DecodeString("02000000" + "01000600ffffffff" + "0200040000000000" + "04000000ffffffff" + "10000400ffffffff" + "20000000ffffffff")
	path := filepath.Join(t.TempDir(), "payroll.csv")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setxattr(path, "system.posix_acl_access", list, 0); err != nil {
		t.Skipf("this file system has no such lists: %v", err)
	}
	rider := clientOf(t, serving(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(headerVersion, "5") }))
	if _, err := rider.Download(t.Context(), "staff/payroll.csv", path, ReadOptions{}); err != nil {
		t.Fatal(err)
	}
	kept := make([]byte, len(list))
	_, err := syscall.Getxattr(path, "system.posix_acl_access", kept)
	if !bytes.Equal(kept, list) {
		t.Errorf("its list is %x: %v", kept, err)
	}
}
