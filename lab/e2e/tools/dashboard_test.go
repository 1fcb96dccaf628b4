package tools

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/internal/devnet/process"
	"harborline.example/tidewater/lab/harness"
)

// A prometheus is the address of a real one.
type prometheus string

// startPrometheus has one scrape the boxes every second, as docs/guides/operations.md says to.
func startPrometheus(t *testing.T, boxes []*harness.Box) prometheus {
	config := "global: {scrape_interval: 1s}\nscrape_configs:\n- job_name: tidewater\n  tls_config: {insecure_skip_verify: true}\n  static_configs:\n"
	for _, b := range boxes {
		scheme, addr, _ := strings.Cut(b.AdminURL, "://")
		config += fmt.Sprintf("  - {targets: [%q], labels: {__scheme__: %s}}\n", addr, scheme)
	}
	dir := tree{"prometheus.yml": []byte(config)}.write(t)
	lease, err := ports.Reserve(dir, []string{"web"})
	harness.Must(t, err)
	t.Cleanup(lease.Close)
	server, err := process.Start([]string{
		need(t, "prometheus").path, "--config.file", dir + "/prometheus.yml", "--storage.tsdb.path", dir + "/data", "--web.listen-address", lease.Addr("web"),
	}, nil, filepath.Join(dir, "log"))
	harness.Must(t, err)
	t.Cleanup(func() { server.Kill() })
	return prometheus("http://" + lease.Addr("web"))
}

// gives checks that a query has a number to show, in series that have the labels which the legend uses.
func (p prometheus) gives(query, legend string) error {
	a := harness.Do(http.MethodGet, string(p)+"/api/v1/query?query="+url.QueryEscape(query), nil)
	var answer struct {
		Data struct {
			Result []struct {
				Metric map[string]string
				Value  [2]any
			}
		}
	}
	if err := a.Has(http.StatusOK); err != nil {
		return err
	} else if err := json.Unmarshal(a.Body, &answer); err != nil {
		return err
	}
	labels := regexp.MustCompile(`{{(\w+)}}`).FindAllStringSubmatch(legend, -1)
	for _, series := range answer.Data.Result {
		if series.Value[1] != "NaN" && !slices.ContainsFunc(labels, func(label []string) bool { return series.Metric[label[1]] == "" }) {
			return nil
		}
	}
	return fmt.Errorf("%s, with the legend %q, gives %s", query, legend, a.Body)
}

func TestEveryQueryOfTheDashboardHasSomethingToShow(t *testing.T) {
	t.Parallel()
	need(t, "prometheus")
	var dashboard struct {
		Templating struct {
			List []struct{ Name, AllValue string }
		}
		Panels []struct {
			Title   string
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	text, err := os.ReadFile("../../../deploy/dashboard.json")
	harness.Must(t, err)
	harness.Must(t, json.Unmarshal(text, &dashboard))
	variables := []string{"$__rate_interval", "1m"}
	for _, v := range dashboard.Templating.List {
		variables = append(variables, "$"+v.Name, v.AllValue)
	}

	n := harness.Start(t, 2, 2)
	near := n.Box("s0-0")
	far := n.Box("s1-0")
	secure := n.Box("s1-1")
	pair := certificatetest.NewAuthority(t).Issue(time.Hour, "ride.example")
	own := tree{"pair.pem": append(pair.Chain, pair.Key...)}.write(t) + "/pair.pem"
	secure.Stop()
	secure.Argv = append(secure.Argv, "--tls-cert", own, "--tls-key", own)
	secure.AdminURL = strings.Replace(secure.AdminURL, "http:", "https:", 1)
	secure.Start()
	server := startPrometheus(t, n.Boxes)

	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for _, request := range []func(){
		func() { near.Put("menus/north", []byte("pies")) },
		func() { far.Get("menus/north") },
		func() { far.Get("menus/north", "Tidewater-Min-Version", "999999") }, // for a 503
	} {
		clients.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
				request()
			}
		})
	}
	// A selector is also tried alone, since "or vector(0)" would hide a mistake in it.
	selectors := regexp.MustCompile(`\b(tidewater|process)_\w+({[^}]*})?`)
	queries := 0
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			query := strings.NewReplacer(variables...).Replace(target.Expr)
			harness.Within(t, 30*time.Second, panel.Title, func() error { return server.gives(query, target.LegendFormat) })
			for _, selector := range selectors.FindAllString(query, -1) {
				harness.Within(t, 30*time.Second, panel.Title, func() error { return server.gives(selector, "") })
			}
			queries++
		}
	}
	if queries == 0 {
		t.Error("the dashboard has no queries")
	}
}

func TestTheReferenceListsExactlyTheMetricsThatABoxHas(t *testing.T) {
	t.Parallel()
	box := harness.Start(t, 3, 1).Boxes[0]
	box.Publish("menus/north", []byte("pies"))
	reference, err := os.ReadFile("../../../docs/reference/metrics.md")
	harness.Must(t, err)
	var exported, listed []string
	metrics := string(harness.Do(http.MethodGet, box.AdminURL+"/metrics", nil).Body)
	for _, match := range regexp.MustCompile(`(?m)^# TYPE tidewater_(\w+) (\w+)`).FindAllStringSubmatch(metrics, -1) {
		exported = append(exported, match[1])
		saysHistogram := regexp.MustCompile("(?m)^\\| `" + match[1] + `\b[^|]*\| Histogram`).Match(reference)
		if strings.HasSuffix(match[1], "_total") != (match[2] == "counter") || saysHistogram != (match[2] == "histogram") {
			t.Errorf("%s is a %s", match[1], match[2])
		}
	}
	for _, firstCell := range regexp.MustCompile(`(?m)^\|[^|]*`).FindAllString(string(reference), -1) {
		for _, match := range regexp.MustCompile(" `(\\w+)").FindAllStringSubmatch(firstCell, -1) {
			listed = append(listed, match[1])
		}
	}
	for _, name := range slices.Concat(exported, listed) {
		if has, says := slices.Contains(exported, name), slices.Contains(listed, name); has != says {
			t.Errorf("%s: on a box %v, in docs/reference/metrics.md %v", name, has, says)
		}
	}
}
