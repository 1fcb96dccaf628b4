// Package history is the record of a run, as files: what clients sent and got, which faults
// were applied, and what was seen on the disks. Every figure and verdict is worked out from these.
package history

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A Table is one gzipped CSV file of a run's folder, with rows of type T.
type Table[T any] struct {
	File   string
	header string
	// columns names a row's fields in order, and serves both to write and to read them.
	columns func(c *codec, row *T)
	// unfinished lets the file end anywhere.
	unfinished bool
}

// A Writer streams rows to a Table's file. It is safe for concurrent use.
type Writer[T any] struct {
	table Table[T]
	mu    sync.Mutex
	codec codec
	rows  *csv.Writer
	zip   *gzip.Writer
	disk  *bufio.Writer
	file  *os.File
}

// Create starts the table's file in dir.
func (t Table[T]) Create(dir string) (*Writer[T], error) {
	file, err := os.Create(filepath.Join(dir, t.File))
	if err != nil {
		return nil, err
	}
	w := &Writer[T]{table: t, file: file, disk: bufio.NewWriterSize(file, 64<<10)}
	w.zip, _ = gzip.NewWriterLevel(w.disk, gzip.BestSpeed) // fails only on a wrong level
	w.rows = csv.NewWriter(w.zip)
	w.rows.Write(strings.Split(t.header, ","))
	return w, w.Flush()
}

// Write adds a row. Close reports any failure.
func (w *Writer[T]) Write(row T) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.codec.fields = w.codec.fields[:0]
	w.table.columns(&w.codec, &row)
	w.rows.Write(w.codec.fields)
}

// Flush hands the rows so far to the kernel, so that they outlast the process.
func (w *Writer[T]) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rows.Flush()
	return cmp.Or(w.rows.Error(), w.zip.Flush(), w.disk.Flush())
}

// Close finishes the file.
func (w *Writer[T]) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rows.Flush()
	return cmp.Or(w.rows.Error(), w.zip.Close(), w.disk.Flush(), w.file.Close())
}

// Read yields the rows of the table's file in dir, from the start each time that it is ranged over.
func (t Table[T]) Read(dir string) iter.Seq2[T, error] {
	path := filepath.Join(dir, t.File)
	return func(yield func(T, error) bool) {
		if err := t.read(path, yield); err != nil {
			var none T
			yield(none, fmt.Errorf("reading %s: %w", path, err))
		}
	}
}

// leftBy is the table as that machine left it. If it was stopped, the file ends after its last whole row.
func (t Table[T]) leftBy(machine Timeline) Table[T] {
	t.unfinished = machine.Unfinished
	return t
}

// An endWatcher notes whether a gzipped file turned out to be cut short.
type endWatcher struct {
	io.Reader
	cutShort bool
}

func (w *endWatcher) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	w.cutShort = w.cutShort || err == io.ErrUnexpectedEOF
	return n, err
}

func (t Table[T]) read(path string, yield func(T, error) bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return err
	}
	source := &endWatcher{Reader: zip}
	rows := csv.NewReader(source)
	rows.ReuseRecord = true
	if header, err := rows.Read(); err != nil || strings.Join(header, ",") != t.header {
		return fmt.Errorf("the header must be %q", t.header)
	}
	var c codec
	var row, none T
	for {
		fields, err := rows.Read()
		if err == io.EOF || err != nil && t.unfinished && source.cutShort {
			return nil
		} else if err != nil {
			return err
		}
		c = codec{reading: true, fields: fields}
		row = none
		t.columns(&c, &row)
		if c.err != nil {
			line, _ := rows.FieldPos(0)
			return fmt.Errorf("line %d: %w", line, c.err)
		}
		if !yield(row, nil) {
			return nil
		}
	}
}

// All reads a whole table into memory.
func (t Table[T]) All(dir string) ([]T, error) {
	var rows []T
	for row, err := range t.Read(dir) {
		if err != nil {
			return nil, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// A codec moves one row's fields to text, or back.
type codec struct {
	reading bool
	fields  []string
	err     error
}

func column[V any](c *codec, v *V, format func(V) string, parse func(string) (V, error)) {
	if !c.reading {
		c.fields = append(c.fields, format(*v))
		return
	}
	var err error
	if c.fields[0] != "" {
		*v, err = parse(c.fields[0])
	}
	c.fields = c.fields[1:]
	c.err = cmp.Or(c.err, err)
}

func text[S ~string](c *codec, v *S) {
	column(c, v, func(s S) string { return string(s) }, func(s string) (S, error) { return S(s), nil })
}

func integer[N int | int64](c *codec, v *N) {
	column(c, v, func(n N) string { return strconv.FormatInt(int64(n), 10) }, func(s string) (N, error) {
		n, err := strconv.ParseInt(s, 10, 64)
		return N(n), err
	})
}

// serial is a positive number, or empty for none.
func serial(c *codec, v *uint64) {
	column(c, v, func(n uint64) string {
		if n == 0 {
			return ""
		}
		return strconv.FormatUint(n, 10)
	}, func(s string) (uint64, error) { return strconv.ParseUint(s, 10, 64) })
}

func flag(c *codec, v *bool) {
	column(c, v, func(b bool) string {
		if b {
			return "1"
		}
		return "0"
	}, strconv.ParseBool)
}

// millis is a time in milliseconds, to the microsecond.
func millis(c *codec, v *time.Duration) {
	column(c, v, func(d time.Duration) string {
		return strconv.FormatFloat(float64(d.Microseconds())/1000, 'f', -1, 64)
	}, func(s string) (time.Duration, error) {
		ms, err := strconv.ParseFloat(s, 64)
		return time.Duration(math.Round(ms*1000)) * time.Microsecond, err
	})
}
