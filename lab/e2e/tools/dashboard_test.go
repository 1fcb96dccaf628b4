package tools

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
	"harborline.example/tidewater/lab/harness"
)

// gives checks that a query has a number to show, in series that have the labels which the legend uses.
func gives(p harness.Prometheus, query, legend string) error {
	found, err := p.Query(query)
	labels := regexp.MustCompile(`{{(\w+)}}`).FindAllStringSubmatch(legend, -1)
	for _, series := range found {
		if series.Value[1] != "NaN" && !slices.ContainsFunc(labels, func(label []string) bool { return series.Metric[label[1]] == "" }) {
			return nil
		}
	}
	return fmt.Errorf("%s, with the legend %q, gives %v, %v", query, legend, found, err)
}

// pageWithAFinding kills a box of three, and gives the first one's metrics once they say so.
func pageWithAFinding(t *testing.T, n *harness.Network) (page []byte) {
	n.Boxes[2].Kill()
	harness.Within(t, time.Minute, "there is a finding", func() error {
		page = harness.Do(http.MethodGet, n.Boxes[0].AdminURL+"/metrics", nil).Body
		if !bytes.Contains(page, []byte(`tidewater_finding{kind="cut-off",severity="critical",site="s2"} 1`)) {
			return errors.New("there is none")
		}
		return nil
	})
	return page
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

	n := harness.Start(t, 2, 3, "--trusted", "2")
	near := n.Box("s0-0")
	far := n.Box("s1-0")
	secure := n.Box("s1-1")
	pair := certificatetest.NewAuthority(t).Issue(time.Hour, "ride.example")
	own := tree{"pair.pem": append(pair.Chain, pair.Key...)}.write(t) + "/pair.pem"
	secure.Stop()
	secure.Argv = append(secure.Argv, "--tls-cert", own, "--tls-key", own)
	secure.AdminURL = strings.Replace(secure.AdminURL, "http:", "https:", 1)
	secure.Start()
	n.Box("s1-2").Kill() // for a finding
	server := harness.StartPrometheus(t, near, "scrape_interval: 1m", "scrape_interval: 3s", "replacement: 15s", "replacement: 3s")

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
			harness.Within(t, 30*time.Second, panel.Title, func() error { return gives(server, query, target.LegendFormat) })
			for _, selector := range selectors.FindAllString(query, -1) {
				harness.Within(t, 30*time.Second, panel.Title, func() error { return gives(server, selector, "") })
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
	n := harness.Start(t, 3, 1)
	n.Boxes[0].Publish("menus/north", []byte("pies"))
	reference, err := os.ReadFile("../../../docs/reference/metrics.md")
	harness.Must(t, err)
	var exported, listed []string
	metrics := string(pageWithAFinding(t, n))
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
