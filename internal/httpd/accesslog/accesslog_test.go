package accesslog

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode"
)

func TestALineIsInTheCombinedFormatAndNoClientCanForgeAnother(t *testing.T) {
	e := Entry{
		Client:    "[::1]:9",
		Method:    "GET",
		Path:      "/menus/north \"stand\"\n",
		RawQuery:  "version=7",
		Protocol:  "HTTP/1.1",
		Referer:   "https://app.example/a",
		UserAgent: "x\" \"\n\\é",
		Status:    206,
		BodyBytes: 4,
	}
	const want = `::1 - - [03/Feb/2001:04:05:06 +0000] "GET /menus/north%20%22stand%22%0A?version=7 HTTP/1.1" 206 4 ` +
		`"https://app.example/a" "x\x22 \x22\x0A\x5C\xC3\xA9"` + "\n"
	if got := string(e.appendLine(nil, time.Date(2001, 2, 3, 4, 5, 6, 0, time.UTC))); got != want {
		t.Errorf("got  %swant %s", got, want)
	}
}

func TestAJSONLineHasHostWaitAndSourceAndKeepsAClientsTextAsText(t *testing.T) {
	const agent = "x\",\"status\":500}\n{\x1b[2J\\é"
	e := Entry{Client: "[::1]:9", Host: "menus.example", Path: "/a b\xff", UserAgent: agent, Status: 200, Source: "site", Wait: 1500 * time.Microsecond}
	line := e.appendJSON(nil, time.Date(2001, 2, 3, 4, 5, 6, 0, time.UTC))
	var got jsonLine
	err := json.Unmarshal(line, &got)
	want := jsonLine{Time: "2001-02-03T04:05:06.000Z", Client: "::1", Host: e.Host, Path: "/a%20b%FF", Status: 200, WaitMs: 1.5, Source: "site", UserAgent: agent}
	if err != nil || got != want || strings.IndexFunc(string(line), unicode.IsControl) != len(line)-1 {
		t.Errorf("%s: %v", line, err)
	}
}

func TestSecretsAreLeftOutOfTheAccessLog(t *testing.T) {
	for _, e := range []Entry{
		{Path: "/paid/a", RawQuery: "tidewater-signature=SECRET&version=3"},
		{Path: "/paid/a", RawQuery: "X-Amz-Signature=SECRET&SECRET&version=3;sig=SECRET"},
		{Path: "/-/signed/sig=SECRET/paid/a"},
		{Referer: "https://me:SECRET@app.example/-/signed/SECRET/paid/a?sig=SECRET#SECRET"},
		{Referer: "/-/%73igned/SECRET/paid/a"},
	} {
		for _, line := range []string{string(e.appendLine(nil, time.Now())), string(e.appendJSON(nil, time.Now()))} {
			if strings.Contains(line, "SECRET") || !strings.Contains(line, "/paid/a") {
				t.Error(line)
			}
		}
	}
}

func TestLinesThatTheDiskHasNoTimeForAreDroppedAndCounted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "access.log")
	l, err := Open(path, Combined, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	const requests = 100_000
	for range requests { // with nothing writing, as when the disk hangs
		l.Add(Entry{Path: "/menus/north"})
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	l.Run(stopped)
	written, _ := os.ReadFile(path)
	if lines := strings.Count(string(written), "\n"); len(written) > maxPendingBytes || lines == 0 || uint64(lines)+l.Dropped() != requests {
		t.Errorf("%d lines in %d bytes, and %d dropped", lines, len(written), l.Dropped())
	}
}
