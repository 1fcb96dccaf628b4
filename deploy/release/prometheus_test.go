package main

import (
	"os"
	"regexp"
	"testing"
)

// Prometheus's default is plain HTTP, which would carry the token.
func TestPrometheusScrapesByTheSchemeThatItDiscoversBy(t *testing.T) {
	settings, err := os.ReadFile("../prometheus.yml")
	if err != nil {
		t.Fatal(err)
	}
	for _, line := range []string{`scheme: https\b`, `- url: https://`} {
		if !regexp.MustCompile(`(?m)^ +` + line).Match(settings) {
			t.Errorf("the settings lack %s", line)
		}
	}
}
