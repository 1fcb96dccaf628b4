package harness

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/internal/devnet/process"
)

// A Prometheus is the address of a real one.
type Prometheus string

// A Series is one result of a query.
type Series struct {
	Metric map[string]string
	Value  [2]any
}

// StartPrometheus runs one with the settings and alerts that are shipped, pointed at a trusted box with a new observer's token.
// edits are pairs of a text in those settings and its replacement. Without the program the test is skipped, except in CI.
func StartPrometheus(t testing.TB, through *Box, edits ...string) Prometheus {
	t.Helper()
	program, err := exec.LookPath("prometheus")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	Must(t, err)
	module, err := exec.Command("go", "env", "GOMOD").Output()
	Must(t, err)
	deploy := filepath.Join(filepath.Dir(string(module)), "deploy")
	settings, err := os.ReadFile(filepath.Join(deploy, "prometheus.yml"))
	Must(t, err)
	alerts, err := os.ReadFile(filepath.Join(deploy, "alerts.yml"))
	Must(t, err)
	var keys struct{ Token string }
	made := MustRun(t, "token", "create", "--role", "observer", "--json", "--admin-url", through.AdminURL, "--token", through.Token)
	Must(t, json.Unmarshal([]byte(made), &keys))
	secrets := WriteFolder(t, map[string][]byte{"tidewater.token": []byte(keys.Token)})
	scheme, _, _ := strings.Cut(through.AdminURL, ":")
	edits = append([]string{"https://publish.example:7401", through.AdminURL, "scheme: https", "scheme: " + scheme, "/etc/prometheus", secrets}, edits...)
	dir := WriteFolder(t, map[string][]byte{
		"prometheus.yml": []byte(strings.NewReplacer(edits...).Replace(string(settings))),
		"alerts.yml":     alerts,
	})
	lease, err := ports.Reserve(dir, []string{"web"})
	Must(t, err)
	t.Cleanup(lease.Close)
	argv := []string{program, "--config.file", dir + "/prometheus.yml", "--storage.tsdb.path", dir + "/data", "--web.listen-address", lease.Addr("web")}
	server, err := process.Start(argv, nil, filepath.Join(dir, "log"))
	Must(t, err)
	t.Cleanup(func() {
		server.Kill()
		if t.Failed() {
			t.Logf("Prometheus's log ends:\n%s", server.LastWords())
		}
	})
	return Prometheus("http://" + lease.Addr("web"))
}

// Query gives an expression's present value.
func (p Prometheus) Query(query string) ([]Series, error) {
	a := Do(http.MethodGet, string(p)+"/api/v1/query?query="+url.QueryEscape(query), nil)
	if err := a.Has(http.StatusOK); err != nil {
		return nil, err
	}
	var answer struct{ Data struct{ Result []Series } }
	err := json.Unmarshal(a.Body, &answer)
	return answer.Data.Result, err
}
