package gate

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/observe/audit"
	"harborline.example/tidewater/lab/harness"
)

// makeKeys has the command make an admin token.
func (n *network) makeKeys(flags ...string) (made keys) {
	args := []string{"token", "create", "--role", "admin", "--json", "--admin-url", n.healthy.AdminURL, "--token", n.Token}
	harness.Must(n.t, json.Unmarshal([]byte(harness.MustRun(n.t, append(args, flags...)...)), &made))
	return made
}

func TestAnExpiredTokenWritesNothingAtAPausedBoxAndReadsNothingPrivate(t *testing.T) {
	n, trials := start(t, func(kind) bool { return true })
	secrets := &bucket{network: n, name: "secrets"}
	secrets.must(admin("PATCH /v1/buckets/{bucket}", `{"private": true}`))
	secrets.must(web("PUT /{bucket}/k", "secret"))
	together(trials, func(tr *trial) { tr.confirmed = tr.state() })
	lasting := n.makeKeys("--valid-for", "1d")
	doomed := n.makeKeys("--valid-for", "5s")
	// On a starved machine it may have expired already. There is then no link to try.
	link := find(`"query": ?"(.*?)"`, answerOn(secrets.send(n.healthy, doomed, web("POST /-/sign/{bucket}/?for=1h", ""))).body)
	secrets.insist(n.faulty, s3("GET /{bucket}?versions", ""))
	thaw := harness.Freeze(t, []*harness.Box{n.faulty})
	together(trials, func(tr *trial) { tr.conn = tr.send(n.faulty, doomed, tr.request) })
	harness.Within(t, patience, "the token has expired", func() error {
		a := answerOn(secrets.send(n.healthy, doomed, admin("GET /v1/tokens", "")))
		if a.status != http.StatusUnauthorized || !strings.Contains(a.body, "expired at") {
			return errors.New(a.body)
		}
		return nil
	})
	thaw()
	for _, box := range []*harness.Box{n.faulty, n.healthy} {
		reads := []request{web("GET /{bucket}/k", ""), web("GET /-/list/{bucket}/", ""), s3("GET /{bucket}/k", ""), s3("GET /{bucket}?list-type=2", "")}
		for _, read := range reads {
			if a := answerOn(secrets.send(box, doomed, read)); a.isSuccess() {
				t.Errorf("%s at %s got %v", read.line, box, a)
			}
		}
		if a := harness.Do(http.MethodGet, box.URL+"/secrets/k?"+link, nil); a.Status == http.StatusOK {
			t.Errorf("its link was taken at %s", box)
		}
		harness.Within(t, patience, "a token that has not expired reads", func() error {
			return box.Get("secrets/k", "Authorization", "Bearer "+lasting.Token).Has(http.StatusOK)
		})
	}
	n.judge(trials)
}

func TestEveryOrderIsAuditedWithItsTokenAndNoSecret(t *testing.T) {
	n, trials := start(t, func(k kind) bool { return !k.needsEmergency })
	trials = slices.DeleteFunc(trials, func(tr *trial) bool {
		return tr.request.port != "admin" && !strings.Contains(tr.title, "deploy") && !strings.Contains(tr.title, "purge")
	})
	tokens := map[*trial]keys{}
	for _, tr := range trials {
		tokens[tr] = n.makeKeys("--label", tr.title)
	}
	for _, removesBox := range []bool{false, true} {
		together(trials, func(tr *trial) {
			if tr.removesBox != removesBox {
				return
			}
			own := &bucket{network: &network{Network: n.Network, t: t, healthy: n.healthy, root: tokens[tr], origin: n.origin}, name: tr.name}
			if a := own.insist(n.faulty, tr.request); !a.isSuccess() {
				t.Errorf("%s got %v", tr.title, a)
			}
		})
	}
	harness.Within(t, patience, "each order is listed", func() error {
		said, err := harness.Run(t, "audit", "--since", "1h", "--json", "--admin-url", n.healthy.AdminURL, "--token", n.Token)
		var entries []audit.Entry
		if err != nil || json.Unmarshal([]byte(said), &entries) != nil || strings.Contains(said, "PRIVATE KEY") || strings.Contains(said, n.Token) {
			return fmt.Errorf("%v: %s", err, said)
		}
		for _, tr := range trials {
			isIts := func(e audit.Entry) bool { return e.Label == tr.title && e.Token == tokens[tr].AccessKey }
			if !slices.ContainsFunc(entries, isIts) {
				return fmt.Errorf("%s is missing", tr.title)
			}
		}
		return nil
	})
}
