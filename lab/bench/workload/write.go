package workload

import (
	"cmp"
	"compress/gzip"
	"encoding/csv"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Write saves the workload in dir, with the two long files, objects and events, gzipped.
func (w *Workload) Write(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	sites := sitesTable()
	hard := slices.ContainsFunc(w.Sites, func(s Site) bool { return s.LossPct > 0 || s.Jitter > 0 || s.RivalFlows > 0 })
	if hard {
		sites.header += sites.optional
	}
	return cmp.Or(
		w.writeCompression(dir),
		sites.write(dir, false, func(row func(...string)) error {
			for _, s := range w.Sites {
				columns := []string{s.Name, strconv.Itoa(s.Boxes), formatNumber(s.UplinkMbit), formatNumber(s.BoxMbit), formatNumber(s.DiskMB)}
				if hard {
					columns = append(columns, formatNumber(s.LossPct), formatMs(s.Jitter), strconv.Itoa(s.RivalFlows))
				}
				row(columns...)
			}
			return nil
		}),
		rttTable().write(dir, false, func(row func(...string)) error {
			for _, r := range w.RTTs {
				row(r.A, r.B, formatMs(r.Time))
			}
			return nil
		}),
		objectsTable().write(dir, true, func(row func(...string)) error {
			for _, o := range w.Objects {
				row(o.Name, strconv.FormatInt(o.Bytes, 10), o.Site)
			}
			return nil
		}),
		w.writeEvents(dir, true),
	)
}

// WriteEvents saves the events alone, for LoadShare on the same machine. It doesn't stop to compress them.
func (w *Workload) WriteEvents(dir string) error { return w.writeEvents(dir, false) }

func (w *Workload) writeEvents(dir string, zipped bool) error {
	return cmp.Or(os.MkdirAll(dir, 0o755), eventsTable().write(dir, zipped, func(row func(...string)) error {
		for e, err := range w.Events {
			if err != nil {
				return err
			}
			row(e.row()...)
		}
		return nil
	}))
}

func (e Event) row() []string {
	client := ""
	if e.Op.ByClient() {
		client = strconv.FormatInt(e.Client, 10)
	}
	return []string{formatMs(e.At), string(e.Op), client, e.Box, e.Object, e.Arg}
}

func (t table) write(dir string, zipped bool, fill func(row func(...string)) error) error {
	path := filepath.Join(dir, t.file)
	if zipped {
		os.Remove(path) // Load would prefer an older plain file
		path += ".gz"
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	text := io.Writer(file)
	finish := func() error { return nil }
	if zipped {
		zip := gzip.NewWriter(file)
		text = zip
		finish = zip.Close
	}
	rows := csv.NewWriter(text)
	rows.Write(strings.Split(t.header, ","))
	err = fill(func(row ...string) { rows.Write(row) }) // rows.Error keeps any failure
	rows.Flush()
	return cmp.Or(err, rows.Error(), finish(), file.Close())
}

func formatNumber(x float64) string { return strconv.FormatFloat(x, 'f', -1, 64) }

func formatMs(d time.Duration) string { return formatNumber(float64(d.Microseconds()) / 1000) }
