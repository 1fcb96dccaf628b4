package workload

import (
	"bufio"
	"compress/gzip"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A table is one of a workload's four files. Its optional columns, or the first few of them, may follow the header's.
type table struct{ file, header, optional string }

func sitesTable() table {
	return table{file: "sites.csv", header: "site,boxes,uplink_mbit,box_mbit,disk_mb", optional: ",loss_pct,jitter_ms,rival_flows"}
}

func rttTable() table     { return table{file: "rtt.csv", header: "a,b,rtt_ms"} }
func objectsTable() table { return table{file: "objects.csv", header: "name,bytes,site"} }
func eventsTable() table {
	return table{file: "events.csv", header: "ms,op,client,box,object,arg"}
}

// errStop ends a table's reading early, without complaint.
var errStop = errors.New("stop")

// path is the table's file in dir: the gzipped one if there is no other.
func (t table) path(dir string) string {
	plain := filepath.Join(dir, t.file)
	if _, err := os.Stat(plain); errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(plain + ".gz"); err == nil {
			return plain + ".gz"
		}
	}
	return plain
}

// read calls each for every row after the header, and adds the file and line to its error.
// It returns the number of the last line.
func (t table) read(dir string, each func(row []string) error) (lines int, err error) {
	path := t.path(dir)
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var text io.Reader = bufio.NewReaderSize(file, 64<<10)
	if strings.HasSuffix(path, ".gz") {
		text, err = gzip.NewReader(text)
		if err != nil {
			return 0, lineError(path, 1, err)
		}
	}
	rows := csv.NewReader(text)
	rows.ReuseRecord = true
	rows.FieldsPerRecord = -1
	columns := strings.Split(t.header, ",")
	for {
		row, err := rows.Read()
		if err == io.EOF && lines > 0 {
			return lines, nil
		} else if err == io.EOF {
			return 0, lineError(path, 1, fmt.Errorf("the header %q is missing", t.header))
		} else if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			return 0, lineError(path, syntax.StartLine, syntax.Err)
		} else if err != nil {
			return 0, lineError(path, lines+1, err)
		}
		isHeader := lines == 0
		lines, _ = rows.FieldPos(0)
		switch {
		case isHeader:
			row[0] = strings.TrimPrefix(row[0], "\ufeff") // spreadsheets begin with a byte order mark
			all := strings.Split(t.header+t.optional, ",")
			if len(row) > len(columns) {
				columns = all[:min(len(row), len(all))]
			}
			if !slices.Equal(row, columns) {
				err = fmt.Errorf("the header must be %q", strings.Join(columns, ","))
			}
		case len(row) != len(columns):
			err = fmt.Errorf("found %d columns, but %q has %d", len(row), strings.Join(columns, ","), len(columns))
		default:
			err = each(row)
		}
		if err == errStop {
			return lines, nil
		} else if err != nil {
			return 0, lineError(path, lines, err)
		}
	}
}

func lineError(path string, line int, err error) error {
	return fmt.Errorf("%s:%d: %w", path, line, err)
}

func parseCount(column, s string, least int64) (int64, error) {
	n, err := strconv.ParseInt(s, 10, 64)
	if err != nil || n < least {
		return 0, fmt.Errorf("%s must be a whole number of at least %d, not %q", column, least, s)
	}
	return n, nil
}

func parsePositive(column, s string) (float64, error) {
	x, err := strconv.ParseFloat(s, 64)
	if err != nil || !(x > 0) || math.IsInf(x, 0) {
		return 0, fmt.Errorf("%s must be a number above 0, not %q", column, s)
	}
	return x, nil
}

// longestMs is about 30 years, which keeps a time.Duration from overflowing.
const longestMs = 1e12

func parseMs(column, s string) (time.Duration, error) {
	ms, err := strconv.ParseFloat(s, 64)
	if err != nil || !(ms >= 0 && ms <= longestMs) {
		return 0, fmt.Errorf("%s must be a number of milliseconds, 0 or more, not %q", column, s)
	}
	return time.Duration(math.Round(ms * float64(time.Millisecond))), nil
}
