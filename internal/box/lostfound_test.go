package box

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
)

type foundObject struct {
	Name    string
	Version uint64
}

// awaitFound waits until lost+found has one object, which must be meant for a name, and have some bytes on three disks.
func (n *network) awaitFound(meant, content string) foundObject {
	n.t.Helper()
	var listing struct{ Objects []foundObject }
	n.eventually("it is adopted", func() bool {
		return json.Unmarshal(n.get("mall-1", "-/list/lost+found/").body, &listing) == nil && len(listing.Objects) > 0
	})
	if len(listing.Objects) != 1 || !strings.HasPrefix(listing.Objects[0].Name, "lost+found/"+meant+"@") {
		n.t.Fatalf("lost+found has %v", listing.Objects)
	}
	n.eventually("it is read, and has its floor", func() bool {
		return string(n.get("mall-1", listing.Objects[0].Name).body) == content && n.floorFilesOf(content) == 3
	})
	return listing.Objects[0]
}

func (n *network) floorFilesOf(content string) (count int) {
	for _, path := range must(filepath.Glob(filepath.Join(n.dir, "*", "data", "floor", "*"))) {
		if held, _ := os.ReadFile(path); string(held) == content {
			count++
		}
	}
	return count
}

// restartAll does something to each box's configuration while all are stopped.
func (n *network) restartAll(meanwhile func(Config) error) {
	for _, stop := range n.stops {
		stop()
	}
	for _, cfg := range n.configs {
		if err := meanwhile(cfg); err != nil {
			n.t.Fatal(err)
		}
	}
	for name := range n.configs {
		n.launch(name)
	}
}

// giveUp has every ledger lose some writes. The boxes that are named are then recovered, as in a restore.
func (n *network) giveUp(write func(), recovered ...string) {
	n.restartAll(func(cfg Config) error {
		return errors.Join(
			os.CopyFS(cfg.CredentialsDir+".image", os.DirFS(cfg.CredentialsDir)),
			os.CopyFS(cfg.CredentialsDir+".ledger", os.DirFS(cfg.LedgerDir())))
	})
	write()
	n.restartAll(func(cfg Config) error {
		err := errors.Join(
			os.RemoveAll(cfg.CredentialsDir),
			os.RemoveAll(cfg.LedgerDir()),
			os.Rename(cfg.CredentialsDir+".image", cfg.CredentialsDir),
			os.Rename(cfg.CredentialsDir+".ledger", cfg.LedgerDir()))
		if err == nil && slices.Contains(recovered, string(cfg.Name)) {
			_, err = Recover(n.t.Context(), cfg, RecoveryOptions{Force: true})
		}
		return err
	})
}

// No disk shows that the ledgers went back, and none has the commit.
func TestAnAcknowledgedVersionThatEveryLedgerHasLostIsInLostAndFoundUntilItIsReleased(t *testing.T) {
	t.Parallel()
	const content = "acknowledged after the backup"
	n := newNetwork(t)
	n.giveUp(func() { n.publish("depot-1", "maps/a", []byte(content)) })

	found := n.awaitFound("maps/a", content)
	url := n.configs["mall-1"].Listen + "/" + found.Name
	anonymous := must(http.Get("http://" + url))
	anonymous.Body.Close()
	overwrite := n.ask("PUT", url, []byte("other bytes"))
	if anonymous.StatusCode != http.StatusUnauthorized || overwrite.status != http.StatusForbidden {
		t.Errorf("a read with no token gets %d, and a publish %d", anonymous.StatusCode, overwrite.status)
	}
	if !n.shows("mall-1", "lost_found_bytes 256") {
		t.Error("no metric shows it")
	}
	n.eventually("its release frees the disks", func() bool {
		n.ask("DELETE", fmt.Sprint(url, "?version=", found.Version), nil)
		return n.floorFilesOf(content) == 0
	})
}

func TestAFileThatAnEarlierFormatSetAsideIsAdoptedUnderItsName(t *testing.T) {
	t.Parallel()
	const content = "given up by a recovery"
	n := newNetwork(t)
	n.restartAll(func(cfg Config) error {
		if cfg.Name == "mall-1" {
			return nil
		}
		path := filepath.Join(cfg.DataDir, "set-aside", fmt.Sprintf("%x.v3.h9f", object.UploadID{7}))
		return errors.Join(
			os.Mkdir(filepath.Dir(path), 0o700),
			os.WriteFile(path, []byte(content), 0o600),
			os.WriteFile(path+".name", []byte("3 maps/a\n"), 0o600))
	})
	n.awaitFound("maps/a", content)
	n.eventually("no orphan is left", func() bool { return n.shows("depot-1", "floor_orphans 0") && n.shows("quay-1", "floor_orphans 0") })
	if left := must(filepath.Glob(filepath.Join(n.dir, "*", "data", "set-aside"))); len(left) > 0 {
		t.Errorf("%v are still there", left)
	}
}

// takeFloorFiles removes a box's floor and kept files that have some content, and gives the floor's paths.
func takeFloorFiles(cfg Config, content string) (paths []string) {
	for _, dir := range []string{"floor", "kept"} {
		for _, path := range must(filepath.Glob(filepath.Join(cfg.DataDir, dir, "*"))) {
			held, _ := os.ReadFile(path)
			if string(held) == content && os.Remove(path) == nil && dir == "floor" {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

func TestAFileThatWasAdoptedWithNoNameIsListedOnceAfterAnotherHolderShowsItsIntent(t *testing.T) {
	for name, areCopiesLost := range map[string]bool{"with its floor": false, "with no copy left": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			content := strings.Repeat("too large for the log of small copies ", 4000)
			n := newNetwork(t)
			late := n.configs["quay-1"]
			intents := filepath.Join(late.DataDir, store.SidecarDir)
			var lateFiles []string
			n.giveUp(func() {
				n.publish("depot-1", "maps/a.png", []byte(content))
				n.stopEach("depot-1", "quay-1", "mall-1")
				if err := os.Rename(intents, late.CredentialsDir+".intents"); err != nil {
					t.Fatal(err)
				}
				lateFiles = takeFloorFiles(late, content)
				takeFloorFiles(n.configs["mall-1"], content)
				for _, cfg := range n.configs {
					if err := os.RemoveAll(filepath.Join(cfg.DataDir, store.SidecarDir)); err != nil {
						t.Fatal(err)
					}
				}
			})
			n.awaitFound("-/unnamed", content)

			n.restartAll(func(cfg Config) error {
				if areCopiesLost {
					takeFloorFiles(cfg, content)
				}
				if cfg.Name != late.Name {
					return nil
				}
				return errors.Join(os.RemoveAll(intents), os.Rename(late.CredentialsDir+".intents", intents), os.WriteFile(lateFiles[0], []byte(content), 0o600))
			})
			n.eventually("it has its name", func() bool {
				return strings.Contains(string(n.get("mall-1", "-/list/lost+found/").body), "lost+found/maps/a.png@")
			})
			found := n.awaitFound("maps/a.png", content)
			n.eventually("its erasure frees the disks", func() bool {
				n.ask("DELETE", fmt.Sprint(n.configs["mall-1"].Listen, "/", found.Name, "?version=", found.Version), nil)
				return n.floorFilesOf(content) == 0
			})
		})
	}
}
