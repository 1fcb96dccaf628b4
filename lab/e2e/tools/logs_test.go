package tools

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

func TestLogsShowAnObserverNoPrivateNameAndAnOrdinaryBoxNoOthersLog(t *testing.T) {
	t.Parallel()
	origin := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer origin.Close()
	n := harness.Start(t, 3, 2, "--trusted", "1")
	term := terminal{t, n.Dir}
	term.says("", "bucket", "payroll", "--private", "--origin", origin.URL)
	var observer struct{ Token string }
	harness.Must(t, json.Unmarshal([]byte(term.says("", "token", "create", "--role", "observer", "--json")), &observer))
	var puller string
	harness.Within(t, time.Minute, "the failed fetch is logged", func() error {
		n.Boxes[0].Get("payroll/redundancies.csv", "Authorization", "Bearer "+n.Token)
		for _, b := range n.Boxes {
			said, _ := harness.Run(t, "logs", b.Name, "--since", "1d", "--dir", n.Dir)
			if strings.Contains(said, "payroll/redundancies.csv") {
				puller = b.Name
				return nil
			}
		}
		return errors.New("no log has it")
	})
	harness.Within(t, time.Minute, "an observer reads the log", func() error {
		said, _ := harness.Run(t, "logs", puller, "--token", observer.Token, "--dir", n.Dir)
		if strings.Contains(said, "redundancies") {
			t.Fatalf("an observer was shown:\n%s", said)
		}
		if !strings.Contains(said, "payroll/[private]") {
			return errors.New(said)
		}
		return nil
	})
	for _, path := range []string{"/v1/boxes/s0-0/log", "/v1/boxes/s0-0/metrics", "/v1/targets"} {
		harness.Within(t, time.Minute, "an ordinary box refuses", func() error {
			return harness.Do(http.MethodGet, n.Box("s1-1").AdminURL+path, nil, "Authorization", "Bearer "+observer.Token).Has(http.StatusForbidden)
		})
	}
}
