package nat

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

var asShipped = flag.Bool("as-shipped", false, "scrape as seldom as deploy/prometheus.yml does, and wait for the alert to fire")

func TestPrometheusWatchesVenuesBehindNATThroughOneTrustedBox(t *testing.T) {
	t.Parallel()
	const alertTime = 2 * time.Minute
	n := newInternet(t, 9, "--warm-peers", "4") // so that some boxes are asked by way of others
	for i, venue := range []string{"arena", "mall", "quay"} {
		router := n.router(10 + i)
		n.start(n.behind(router, 2), venue+"-1")
		n.start(n.behind(router, 3), venue+"-2")
	}
	n.awaitReady()
	front := n.boxes[0]
	edits := []string{"scrape_interval: 1m", "scrape_interval: 8s", "replacement: 15s", "replacement: 8s"}
	alert := `ALERTS{alertname="TidewaterSiteCutOff"}`
	if *asShipped {
		edits = nil
		alert = `ALERTS{alertname="TidewaterSiteCutOff", alertstate="firing"}`
	}
	machine{t: t, pid: strconv.Itoa(os.Getpid())}.sh("ip link set lo up")
	prometheus := harness.StartPrometheus(t, front, edits...)
	awaitLabels := func(query, label string, want ...string) {
		t.Helper()
		harness.Within(t, alertTime, query, func() error {
			found, err := prometheus.Query(query)
			var got []string
			for _, series := range found {
				got = append(got, series.Metric[label])
			}
			slices.Sort(got)
			if err != nil || !slices.Equal(got, want) {
				return fmt.Errorf("got %q, %v", got, err)
			}
			return nil
		})
	}
	venues := []string{"arena-1", "arena-2", "mall-1", "mall-2", "quay-1", "quay-2"}
	awaitLabels("last_over_time(tidewater_undialable[10m]) == 1", "instance", venues...)
	awaitLabels("last_over_time(tidewater_findings_known[10m]) == 1", "instance", "dc1-1", "dc2-1", "dc3-1")
	awaitLabels(alert, "site")

	logOf := func(box string) (string, error) {
		return harness.Run(t, "logs", box, "--admin-url", front.AdminURL, "--token", n.token)
	}
	restarted := n.boxes[3]
	restarted.Stop()
	restarted.Start()
	harness.Within(t, alertTime, "the log has both runs", func() error {
		said, err := logOf(restarted.Name)
		_, after, _ := strings.Cut(said, "msg=stopping")
		if err != nil || !strings.Contains(after, "msg=ready") {
			return fmt.Errorf("%v: %s", err, said)
		}
		return nil
	})

	for _, b := range n.boxes[7:] {
		n.machines[b].sh("ip route replace blackhole default")
	}
	cut := time.Now()
	awaitLabels(alert, "site", "quay")
	t.Logf("the alert named the venue after %v", time.Since(cut).Round(time.Second))
	harness.Must(t, harness.Do(http.MethodGet, front.AdminURL+"/v1/boxes/quay-1/metrics", nil, "Authorization", "Bearer "+n.token).Has(http.StatusBadGateway))
	harness.Must(t, harness.Do(http.MethodGet, front.AdminURL+"/v1/boxes/mall-1/metrics", nil).Has(http.StatusUnauthorized))
	said, err := logOf("quay-1")
	if err == nil || !strings.Contains(said, "does not answer") {
		t.Errorf("the log of a box that is cut off: %v: %s", err, said)
	}
}
