package backup

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"strings"
	"sync"
	"testing"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// A publicFolder stands for an S3 bucket that anybody can read.
type publicFolder struct{ folder }

func (publicFolder) IsPublic(context.Context, string) (bool, error) { return true, nil }

func (n *network) setPrivate(bucket string, isPrivate bool) {
	n.do(catalog.Command{Op: catalog.OpConfigure, Key: bucket, Bucket: object.BucketChange{Private: &isPrivate}}, nil)
}

func (n *network) release(name object.Name, v object.Version) {
	n.do(catalog.Command{Op: catalog.OpErase, Record: object.Record{Name: name, Version: v}}, nil)
}

// meanwhile has something happen once a backup has its catalogue, and then makes the backup catch up.
func (n *network) meanwhile(happen func()) {
	old := n.publish("menus/today", "soup")
	once := sync.OnceFunc(func() {
		happen()
		n.publish("menus/today", "fish")
		n.release("menus/today", old)
	})
	n.beforeRead = func(object.Version) error {
		once()
		return nil
	}
}

func TestNoPrivateNameOrByteReachesAPublicStore(t *testing.T) {
	const secret = "the-payroll"
	keepSecret := func(n *network) object.Version {
		n.setPrivate("staff", true)
		return n.publish("staff/"+secret, secret)
	}
	for name, arrange := range map[string]func(*network){
		"from the start":    func(n *network) { keepSecret(n) },
		"during the backup": func(n *network) { n.meanwhile(func() { keepSecret(n) }) },
		"for a moment of the backup": func(n *network) {
			n.meanwhile(func() {
				n.release("staff/"+secret, keepSecret(n))
				n.setPrivate("staff", false)
			})
		},
		"in a URL to fetch from": func(n *network) {
			urls := []string{"https://example.com/hooks/" + secret}
			n.do(catalog.Command{Op: catalog.OpConfigure, Key: "app", Bucket: object.BucketChange{AllowFetch: &urls}}, nil)
		},
		"in a URL that was allowed for a moment of the backup": func(n *network) {
			n.meanwhile(func() {
				for _, url := range []string{"https://example.com/hooks/" + secret, ""} {
					n.do(catalog.Command{Op: catalog.OpConfigure, Key: "app", Bucket: object.BucketChange{AllowFetch: &[]string{url}}}, nil)
				}
			})
		},
		"in lost+found": func(n *network) {
			n.do(catalog.Command{Op: catalog.OpAdopt, Record: recordOf(object.LostFound+"/"+secret, []byte(secret))}, []byte(secret))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t)
			arrange(n)
			dir := t.TempDir()
			_, err := n.take(t.Context(), publicFolder{folder: folder(dir)})
			if err == nil || !strings.Contains(err.Error(), "anybody can read") {
				t.Errorf("the backup ended with %v", err)
			}
			must(0, fs.WalkDir(os.DirFS(dir), ".", func(path string, _ fs.DirEntry, err error) error {
				content, _ := fs.ReadFile(os.DirFS(dir), path)
				if bytes.Contains(content, []byte(secret)) {
					t.Errorf("%s has the secret", path)
				}
				return err
			}))
		})
	}
}

func TestANetworkWithNothingPrivateIsBackedUpToAPublicStore(t *testing.T) {
	n := newNetwork(t)
	n.meanwhile(func() {})
	store := publicFolder{folder: folder(t.TempDir())}
	r := must(n.take(t.Context(), store))
	if r.Files != 1 || restored(t, store).Position() != n.catalogue.Position() {
		t.Errorf("it gave %+v", r)
	}
}
