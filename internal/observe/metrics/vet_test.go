package metrics

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/observe/tally"
)

func vetText(text string, isTrusted bool) (string, error) {
	packed, _ := Pack(func(w io.Writer) error {
		_, err := io.WriteString(w, text)
		return err
	})
	vetted, err := Vet(packed, isTrusted)
	if err != nil {
		return "", err
	}
	page, _ := Unpack(vetted)
	kept, err := io.ReadAll(page)
	return string(kept), err
}

func TestAnHonestPageIsPassedOnWhole(t *testing.T) {
	var page strings.Builder
	err := New(func(p *Page) {
		p.Frontends(new(tally.Tally).Stats())
		p.Requests("web", []tally.BucketCounts{{Name: "lost+found", Answers: map[int]uint64{200: 1}}})
		p.Gauge("finding", "What `tidewater status` says.", 1, "site", "quay", "kind", "cut-off")
	}).Write(&page)
	kept, vetErr := vetText(page.String(), true)
	if err != nil || vetErr != nil || kept != page.String() {
		t.Errorf("%v, %v: of\n%s\nit kept\n%s", err, vetErr, &page, kept)
	}
}

func TestAThiefsLinesThatCouldMisleadAreDropped(t *testing.T) {
	const honest = "tidewater_ready 1\n"
	for _, line := range []string{
		`up 1`, `ALERTS{alertname="x"} 1`, `node_load1 9`, `tidewater_finding{kind="cut-off"} 1`, `tidewater_findings_known 1`,
		`tidewater_ready{instance="quay-1"} 0`, `tidewater_ready{a="b",job="x"} 0`, `tidewater_ready{site="quay"} 0`,
		`tidewater_ready{__name__="up"} 0`, `tidewater_ready{"up"} 0`, `{"up"} 0`, `tidewater_ready {instance="a"} 0`,
		`tidewater_ready{a="b\",instance=\"c"} 0`, `tidewater_ready{a="b"}{instance="c"} 0`, `tidewater_ready{a="b" ,instance="c"} 0`,
		`tidewater_ready 1 1700000000000`, `tidewater_ready{a="b"} 1 1700000000000`,
		`tidewater_floor_copies_short NaN`, `tidewater_floor_copies_short -5`, `tidewater_floor_copies_short +Inf`,
		"# HELP tidewater_ready \x1b[2J", "tidewater_ready{a=\"\u202e\"} 1", "tidewater_ready 1\rup 1", "# TYPE tidewater_ready info", "# EOF", "",
		`tidewater_ready{a="` + strings.Repeat("a", maxLineBytes) + `"} 1`,
	} {
		kept, err := vetText(line+"\n"+honest, false)
		if err != nil || kept != honest {
			t.Errorf("%q gave %q, %v", line, kept, err)
		}
	}
}

func TestAThiefsPageIsBounded(t *testing.T) {
	var flood strings.Builder
	for i := range 3 * maxLines {
		fmt.Fprintf(&flood, "tidewater_a%d{n=\"%d\"} 1\n", i%3, i)
	}
	kept, err := vetText(flood.String(), false)
	if err != nil || strings.Count(kept, "\n") != maxLines {
		t.Errorf("it kept %d lines: %v", strings.Count(kept, "\n"), err)
	}
	for _, bomb := range []string{strings.Repeat("\n", 2*maxPageBytes), strings.Repeat("a", maxPageBytes/2)} {
		_, err = vetText(bomb, false)
		if err == nil {
			t.Errorf("a page of %d bytes was taken", len(bomb))
		}
	}
}
