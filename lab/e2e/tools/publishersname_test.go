package tools

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
	"harborline.example/tidewater/lab/harness"
)

func TestNoNameIsBothTheRidersAndThePublishers(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, 3, 2, "--trusted", "1")
	term := terminal{t, n.Dir}
	authority := certificatetest.NewAuthority(t)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority.PEM)
	files := func(names ...string) (chain, key string) {
		p := authority.Issue(time.Hour, names...)
		dir := tree{"chain.pem": p.Chain, "key.pem": p.Key}.write(t)
		return dir + "/chain.pem", dir + "/key.pem"
	}
	depot := n.Box("s1-0")
	answers := func(status int, method, url, host, authorization string) {
		t.Helper()
		client := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: host}}, Timeout: time.Minute}
		harness.Within(t, time.Minute, fmt.Sprint(method, " ", url, " at ", host, " gets ", status), func() error {
			request, _ := http.NewRequest(method, strings.Replace(url, "http:", "https:", 1), nil)
			request.Header.Set("Authorization", authorization)
			answer, err := client.Do(request)
			if err != nil {
				return err
			}
			defer answer.Body.Close()
			body, _ := io.ReadAll(answer.Body)
			if answer.StatusCode != status || status == http.StatusForbidden && !strings.Contains(string(body), "can pose as it") {
				return fmt.Errorf("%s: %s", answer.Status, body)
			}
			return nil
		})
	}

	chain, key := files("*.edge.test")
	term.says(`\*.edge.test`, "certificate", "--box", "s0-0", chain, key)
	depot.Stop()
	chain, key = files("publish.edge.test", "publish.depot.test")
	depot.Argv = append(depot.Argv, "--tls-cert", chain, "--tls-key", key)
	depot.Start()
	token := "Bearer " + n.Token
	answers(http.StatusCreated, http.MethodPut, depot.URL+"/menus/north", "publish.depot.test", token)
	for _, host := range []string{"publish.edge.test", "unlisted.edge.test"} {
		answers(http.StatusForbidden, http.MethodPut, depot.URL+"/menus/north", host, token)
		answers(http.StatusForbidden, http.MethodGet, depot.URL+"/menus/north", host, token)
		answers(http.StatusForbidden, http.MethodGet, depot.AdminURL+"/v1/certificate", host, token)
		answers(http.StatusOK, http.MethodGet, depot.URL+"/menus/north", host, "Bearer of-some-service")
	}
	harness.Within(t, time.Minute, "status finds the overlap", func() error {
		if said, _ := harness.Run(t, "status", "--dir", n.Dir, "--box", "s0-0"); !strings.Contains(said, "covers a publishers' name") {
			return fmt.Errorf("it says:\n%s", said)
		}
		return nil
	})

	// Another box refuses for it, once the names are in the ledger.
	harness.Within(t, time.Minute, "a second wildcard is refused", func() error {
		chain, key := files("*.edge.test")
		said, err := harness.Run(t, "certificate", "--dir", n.Dir, "--box", "s0-0", chain, key)
		if err == nil || !strings.Contains(said, "overlaps the publishers' publish.edge.test") {
			return fmt.Errorf("%v: %s", err, said)
		}
		return nil
	})
	chain, key = files("ride.test")
	term.says("ride.test", "certificate", "--box", "s0-0", chain, key)
	answers(http.StatusCreated, http.MethodPut, depot.URL+"/menus/north", "publish.edge.test", token)
}
