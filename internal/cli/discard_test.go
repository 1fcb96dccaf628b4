package cli

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
)

func TestADeployWhoseReleaseIsRefusedGivesBackItsFilesRoom(t *testing.T) {
	folder, _ := folderWithFile(t)
	var isStaged atomic.Bool
	_, err := run(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPut:
			isStaged.Store(true)
			w.WriteHeader(http.StatusCreated)
			io.WriteString(w, `{"version": 7}`)
		case r.Method == http.MethodDelete && r.URL.RawQuery == "version=7":
			isStaged.Store(false)
			w.WriteHeader(http.StatusNoContent)
		case isStaged.Load():
			w.WriteHeader(http.StatusInsufficientStorage)
		default:
			io.WriteString(w, `{"missing": ["index.html"]}`)
		}
	}, "deploy", folder, "app")
	if err == nil || isStaged.Load() {
		t.Errorf("it ended with %v, and its file is still staged: %t", err, isStaged.Load())
	}
}

func TestADeployUploadsAFileThatAnotherHasJustReleased(t *testing.T) {
	folder, _ := folderWithFile(t)
	var refusedKey atomic.Value
	var isStaged atomic.Bool
	_, err := run(t, func(w http.ResponseWriter, r *http.Request) {
		key := r.Header.Get("Idempotency-Key")
		switch {
		case r.Method == http.MethodPut:
			isStaged.Store(true)
			w.WriteHeader(http.StatusCreated)
			io.WriteString(w, `{"version": 7}`)
		case r.Method != http.MethodPost:
			io.WriteString(w, `{}`)
		case refusedKey.CompareAndSwap(nil, key) || refusedKey.Load() == key:
			w.WriteHeader(http.StatusPreconditionFailed)
		case isStaged.Load():
			w.WriteHeader(http.StatusCreated)
			io.WriteString(w, `{"release": 8}`)
		default:
			io.WriteString(w, `{"missing": ["index.html"]}`)
		}
	}, "deploy", folder, "app")
	if err != nil || !isStaged.Load() {
		t.Errorf("it ended with %v, and its file is staged: %t", err, isStaged.Load())
	}
}
