//go:build linux

package box

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/cli"
	"harborline.example/tidewater/internal/client"
)

func TestAPutThatAProxyHoldsLandsAfterNoLaterCommandOfItsUser(t *testing.T) {
	cache := t.TempDir()
	t.Setenv("XDG_CACHE_HOME", cache)
	n := newNetwork(t)
	command := func(args ...string) {
		root := &cobra.Command{SilenceUsage: true, SilenceErrors: true}
		root.AddCommand(cli.Commands(t.TempDir())...)
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs(append(args, "--url", "http://"+n.configs["quay-1"].Listen, "--token", access.Root(n.founder.Secret()).Token))
		if err := root.ExecuteContext(t.Context()); err != nil {
			t.Fatalf("%q: %v", args, err)
		}
	}
	folderOf := func(page string) string {
		folder := t.TempDir()
		must(0, os.WriteFile(filepath.Join(folder, "page"), []byte(page), 0o600))
		return folder
	}
	n.publish("quay-1", "site/other", []byte("text"))
	command("deploy", folderOf("first"), "site")
	for _, later := range [][]string{{"deploy", folderOf("second"), "site"}, {"rollback", "site"}, {"rm", "--prefix", "site/new/"}} {
		name := "site/page"
		if later[0] == "rm" {
			name = "site/new/page"
		}
		ctx, interrupt := context.WithCancel(t.Context())
		held := make(chan forward, 1)
		c := n.proxy(filepath.Join(cache, "tidewater", "writes"), func(to forward) *http.Response {
			held <- to
			interrupt()
			return &http.Response{StatusCode: http.StatusGatewayTimeout, Body: http.NoBody}
		})
		if _, err := putText(ctx, c, name, "given up", client.PutOptions{}); !errors.Is(err, client.ErrUnsure) {
			t.Fatalf("the put got %v", err)
		}
		command(later...)
		if status := (<-held)("depot-1").StatusCode; status != http.StatusConflict {
			t.Errorf("after %s, the put that was given up got %d", later[0], status)
		}
	}
}
