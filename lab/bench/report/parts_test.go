package report

import (
	"strings"
	"testing"

	"harborline.example/tidewater/lab/bench/figures"
)

func TestContendersAreComparedByClassAndByAge(t *testing.T) {
	root := t.TempDir()
	part := func(name string, p99 float64, stale int) figures.Part {
		return figures.Part{Name: name, Reads: 200, Stale: stale, Wait: figures.Waits{P99: &p99}}
	}
	for system, ages := range map[string][]figures.Part{
		"tidewater": {part("under 0.1 s", 90, 50), part("1 to 3 s", 2, 0)},
		"nginx":     {part("under 0.1 s", 40, 0), part("0.3 to 1 s", 30, 0), part("1 to 3 s", 20, 0)},
	} {
		dir := fakeRun(t, root, "match-night", system, 10, 100)
		report, err := figures.Read(dir)
		if err != nil {
			t.Fatal(err)
		}
		report.Total.Ages = ages
		report.Total.Classes = []figures.Class{{Part: part("live/*.ts", *ages[0].Wait.P99, 1)}}
		report.Write(dir)
	}
	r, err := Load(root)
	if err != nil {
		t.Fatal(err)
	}
	text := strings.Join(strings.Fields(r.Markdown()), " ")
	for _, want := range []string{
		"| live/*.ts | 90.0 / 0.50 | 40.0 / 0.50 |",
		"| under 0.1 s | 90.0 / 25.0 | 40.0 / 0 | | 0.3 to 1 s | – / – | 30.0 / 0 | | 1 to 3 s | 2.00 / 0 | 20.0 / 0 |",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("%q is missing from:\n%s", want, r.Markdown())
		}
	}
}
