package peers

import (
	"context"
	_ "embed"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"text/template"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
)

//go:embed nginx.conf.tmpl
var nginxTemplate string

const (
	// edgeUses is how often a box must be asked for an object before it keeps a copy beside the shield's.
	edgeUses = 8
	// fetchSlack is allowed on top of a fetch's round trip and transfer, before a merged miss stops waiting for it.
	fetchSlack = 5 * time.Millisecond
	// alarmInterval keeps the one entry of the alarm cache always about to expire: see the template.
	alarmInterval = 700 * time.Millisecond
)

type nginx struct{}

func (nginx) program() string { return "nginx" }

func (nginx) configure(s setup) ([]string, error) {
	fetch := func(bytes int64) time.Duration {
		return s.OriginRTT + fetchSlack + time.Duration(float64(bytes)*8000/s.UplinkMbit)
	}
	file := filepath.Join(s.RunDir, "nginx.conf")
	return []string{"-p", s.RunDir, "-e", "stderr", "-c", file}, render(file, nginxTemplate, struct {
		setup
		Root, Alone            bool
		EdgeUses               int
		SmallFetch, SliceFetch time.Duration
	}{s, os.Geteuid() == 0, len(s.Shields) == 1, edgeUses, fetch(100_000), fetch(2 * s.SliceBytes)})
}

func (nginx) tend(ctx context.Context, client *http.Client, s setup) {
	for ctx.Err() == nil {
		get(ctx, client, "http://"+s.Addr+"/alarm") // fails while the box is down, which is no matter
		sleep.For(ctx, alarmInterval)
	}
}

func render(file, text string, data any) error {
	t, err := template.New(filepath.Base(file)).Parse(text)
	if err != nil {
		return err
	}
	var out strings.Builder
	if err := t.Execute(&out, data); err != nil {
		return err
	}
	return os.WriteFile(file, []byte(out.String()), 0o644)
}
