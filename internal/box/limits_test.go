package box

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/internal/transport/identity"
)

// launchAndHold starts a stopped box, and holds it at its first read of its data directory, as a slow disk would.
func (n *network) launchAndHold(name string) (release func()) {
	path := filepath.Join(n.configs[name].DataDir, labelFile)
	text := must(os.ReadFile(path))
	must(0, os.Remove(path))
	must(0, syscall.Mkfifo(path, 0o600))
	n.launch(name)
	pipe := must(os.OpenFile(path, os.O_WRONLY, 0)) // which waits for the box to open it
	return func() {
		must(0, os.Remove(path))
		must(0, os.WriteFile(path, text, 0o600))
		must(pipe.Write(text))
		must(0, pipe.Close())
	}
}

func TestABoxThatIsStartingWithNoSiteMateToServeItsRidersRefusesNone(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.publish("depot-1", "menus/today", []byte("soup"))
	n.stopEach("quay-1")
	release := n.launchAndHold("quay-1")
	conn, symptom := net.Dial("tcp", n.configs["quay-1"].Listen)
	release()
	if symptom == nil {
		conn.Close()
	} else if !errors.Is(symptom, syscall.ECONNREFUSED) {
		t.Fatal(symptom)
	}
	n.awaitBody("quay-1", "menus/today", "soup")
	knownbug.Expect(t, "restarting-site-refuses-its-riders", symptom)
}

func TestAllOfABoxsDataDirectoryStaysWithinItsLimit(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	const limit = 32 << 10
	key := make([]byte, 500)
	for range limit/len(key) + 1 { // so that no compression can fit them in
		rand.Read(key)
		n.publish("depot-1", "menus/"+hex.EncodeToString(key), nil)
	}
	cfg := n.configure("pier-1")
	cfg.DiskBytes = limit
	cfg.Join = n.configs["depot-1"].PeerListen
	cfg.JoinToken = must(n.founder.Invite(identity.Invitation{Expires: time.Now().Add(time.Hour)}))
	n.configs["pier-1"] = cfg
	n.start("pier-1")

	var ledgerBytes, otherBytes int64
	_ = filepath.Walk(cfg.DataDir, func(path string, info fs.FileInfo, err error) error {
		switch {
		case err != nil || info.IsDir(): // a file may go meanwhile
		case strings.HasPrefix(path, cfg.LedgerDir()), strings.HasPrefix(path, filepath.Join(cfg.DataDir, store.SidecarDir)):
			ledgerBytes += info.Size()
		default:
			otherBytes += info.Size()
		}
		return nil
	})
	if otherBytes > cfg.DiskBytes {
		t.Fatalf("it has %d bytes of copies", otherBytes)
	}
	var symptom error
	if ledgerBytes+otherBytes > cfg.DiskBytes {
		symptom = fmt.Errorf("its records take %d bytes, and its limit is %d", ledgerBytes, cfg.DiskBytes)
	}
	knownbug.Expect(t, "ledger-is-outside-the-disk-limit", symptom)
}
