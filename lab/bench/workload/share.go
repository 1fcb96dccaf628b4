package workload

import (
	"cmp"
	"compress/gzip"
	"encoding/csv"
	"os"
	"path/filepath"
	"strings"
)

// WriteShares writes, in a folder of dir for each host, the events less the reads at other hosts' boxes.
// With all 400,000 reads a second to sift, a machine would spend more on that than on playing its own.
func (w *Workload) WriteShares(dir string, hostOf map[string]string) (err error) {
	shares := map[string]*csv.Writer{}
	for _, host := range hostOf {
		if shares[host] != nil {
			continue
		}
		if err := os.MkdirAll(filepath.Join(dir, host), 0o755); err != nil {
			return err
		}
		file, errCreate := os.Create(filepath.Join(dir, host, eventsTable().file+".gz"))
		if errCreate != nil {
			return errCreate
		}
		zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // fails only on a wrong level
		rows := csv.NewWriter(zip)
		defer func() {
			rows.Flush()
			err = cmp.Or(err, rows.Error(), zip.Close(), file.Close())
		}()
		rows.Write(strings.Split(eventsTable().header, ",")) // rows.Error keeps any failure
		shares[host] = rows
	}
	// Every share also has the first event and the last, so that all agree on the first phase and on when the run ends.
	write := func(e Event, toAll bool) {
		if e.Op == Get && !toAll {
			shares[hostOf[e.Box]].Write(e.row())
			return
		}
		for _, rows := range shares {
			rows.Write(e.row())
		}
	}
	var previous Event
	count := 0
	for e, err := range w.Events {
		if err != nil {
			return err
		} else if count > 0 {
			write(previous, count == 1)
		}
		previous = e
		count++
	}
	if count > 0 {
		write(previous, true)
	}
	return nil
}
