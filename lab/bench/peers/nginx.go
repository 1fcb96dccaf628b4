package peers

import (
	"context"
	_ "embed"
	"fmt"
	"hash/crc32"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"text/template"
	"time"
)

//go:embed nginx.conf.tmpl
var nginxTemplate string

const (
	// edgeUses is how often a box must be asked for an object before it keeps a copy beside the shield's.
	edgeUses = 8
	// usualSmallBytes stands for any object that is not sliced, whose size a shield doesn't know until it comes.
	usualSmallBytes = 100_000
	// fetchSlack is allowed on top of a fetch's round trip and transfer.
	fetchSlack = 5 * time.Millisecond
	// A merged miss's short waits are long enough to show in $request_time, and end before nginx's own poll.
	leastWait = 12 * time.Millisecond
	mostWait  = 480 * time.Millisecond
	// lastWait outlasts a client's patience.
	lastWait = 35 * time.Second
	// checkInterval is between health checks, and how long each waits.
	checkInterval = 300 * time.Millisecond
	// Each health check leaves one of alarmEntries to expire. The cache manager removes one every trimInterval, so it is never done.
	alarmEntries = 64
	trimInterval = checkInterval + 50*time.Millisecond
	// The cache's index has room for a disk full of 10 KB objects, at 128 bytes each.
	diskPerIndexByte = 80
	leastIndexBytes  = 16 << 20
)

type nginx struct{}

func (nginx) program() string { return "nginx" }
func (nginx) hasTLS() bool    { return true }

func (nginx) configure(s setup) ([]string, error) {
	file := filepath.Join(s.RunDir, "nginx.conf")
	return []string{"-p", s.RunDir, "-e", "stderr", "-c", file}, render(file, tlsTemplate+nginxTemplate, struct {
		setup
		Root              bool
		EdgeUses          int
		TileSliceBytes    int
		IndexBytes        int64
		TrimInterval      time.Duration
		Suspects          string
		Waits             []wait
		No, Yes           string // keys that pick the first and the second of two servers
		OriginConnections int    // in each of a box's two pools
		ParentConnections int    // to each of the parent's shields
		IdleConnections   int
	}{
		setup: s, Root: os.Geteuid() == 0, EdgeUses: edgeUses, TileSliceBytes: tileSliceBytes,
		IndexBytes: max(leastIndexBytes, s.DiskBytes/diskPerIndexByte), TrimInterval: trimInterval, Suspects: suspects(s),
		Waits: append(waits(s, "small", usualSmallBytes), waits(s, "large", s.SliceBytes)...), No: keyFor(0), Yes: keyFor(1),
		OriginConnections: fetchesPerBox / 2, ParentConnections: fetchesPerBox / 2 / max(1, len(s.Parents)),
		IdleConnections: idleConnections(s.Boxes),
	})
}

// A wait is one stage of a merged miss's wait for the fetch that it has joined: see the template.
type wait struct {
	Location, Next string // the last has no Next
	Timeout        time.Duration
	First, Large   bool
}

// waits look for the object at intervals that grow from a third of the time that its fetch should take.
func waits(s setup, class string, bytes int64) (stages []wait) {
	fetch := s.OriginRTT + fetchSlack + time.Duration(float64(bytes)*8000/s.UplinkMbit)
	stage := wait{Location: "/" + class + "/", First: true, Large: class == "large"}
	for i, thirds := range []time.Duration{1, 1, 1, 2, 4} {
		stage.Next = fmt.Sprint("@", class, i)
		stage.Timeout = min(max(fetch*thirds/3, leastWait), mostWait)
		stages = append(stages, stage)
		stage.Location = stage.Next
		stage.First = false
	}
	stage.Next = ""
	stage.Timeout = lastWait
	return append(stages, stage)
}

// keyFor finds a key that nginx's plain hash gives to the first (0) or the second (1) of two servers.
func keyFor(server uint32) string {
	for i := 0; ; i++ {
		if key := strconv.Itoa(i); crc32.ChecksumIEEE([]byte(key))>>16&1 == server {
			return key
		}
	}
}

// suspects is a folder that exists while any box of the site fails its health check.
func suspects(s setup) string { return filepath.Join(filepath.Dir(s.RunDir), s.Site+".suspects") }

// maintain is the health check that nginx lacks.
func (nginx) maintain(ctx context.Context, client *http.Client, s setup) {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for i := 0; ctx.Err() == nil; i++ {
		checking, cancel := context.WithTimeout(ctx, checkInterval)
		mark := filepath.Join(suspects(s), s.Name)
		if get(checking, client, fmt.Sprintf("http://%s/alive/%d", s.Addr, i%alarmEntries)) != nil {
			os.MkdirAll(mark, 0o755)
		} else if os.Remove(mark) == nil {
			os.Remove(suspects(s)) // fails, as it should, while another box has a mark there
		}
		cancel()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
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
