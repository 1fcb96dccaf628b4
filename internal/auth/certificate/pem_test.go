package certificate

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
)

func TestAChainIsTakenWholeOrRefused(t *testing.T) {
	authority := certificatetest.NewAuthority(t)
	pair := authority.Issue(time.Hour, "ride.example")
	issuer := string(authority.PEM)
	leaf := strings.TrimSuffix(string(pair.Chain), issuer)
	for scenario, c := range map[string]struct {
		chain string
		want  int
	}{
		"byte order marks":        {chain: "\ufeff" + leaf + "\ufeff" + issuer, want: 2},
		"no newline between them": {chain: strings.TrimSpace(leaf) + issuer, want: 2},
		"Windows line endings":    {chain: strings.ReplaceAll(leaf+issuer, "\n", "\r\n"), want: 2},
		"cut short":               {chain: leaf + issuer[:100]},
		"a stray character":       {chain: leaf + issuer[:100] + "!" + issuer[100:]},
	} {
		given, _ := check([]byte(c.chain), pair.Key, time.Now())
		if len(given.Certificate) != c.want {
			t.Errorf("%s: the network takes %d certificates", scenario, len(given.Certificate))
		}
		file := filepath.Join(t.TempDir(), "own.pem")
		if err := os.WriteFile(file, []byte(string(pair.Key)+c.chain), 0o600); err != nil {
			t.Fatal(err)
		}
		store, err := Open(Files{Cert: file, Key: file}, slog.Default())
		if (err == nil) != (c.want > 0) || err == nil && len(store.own.Certificate) != c.want {
			t.Errorf("%s: a box's own file is not taken whole or refused: %v", scenario, err)
		}
	}
}
