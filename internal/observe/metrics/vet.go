package metrics

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
)

// Another box's page is untrusted text. Vet keeps only the lines that an honest box writes, which are a small part of
// Prometheus's format: no escapes, no timestamps and only printable ASCII. It holds one line at a time, where the
// library's parser would build the whole page in memory, at many times its size.

const (
	// maxPageBytes is twice the page of a box that has given every status for every bucket.
	maxPageBytes = 2 << 20
	maxLineBytes = 512
	// maxLines bounds the series that one box adds to Prometheus at a time. maxOfName leaves room after the requests of many buckets.
	maxLines  = 6000
	maxOfName = 4000
	// findingPrefix begins the names that speak of other boxes.
	findingPrefix = "tidewater_finding"
)

// Pack compresses a page. It keeps no window, which would add a megabyte to the box's memory.
func Pack(write func(io.Writer) error) ([]byte, error) {
	var page, packed bytes.Buffer
	if err := write(&page); err != nil {
		return nil, err
	}
	packer, err := gzip.NewWriterLevel(&packed, gzip.StatelessCompression)
	if err != nil {
		return nil, err
	}
	_, err = packer.Write(page.Bytes())
	err = errors.Join(err, packer.Close())
	return packed.Bytes(), err
}

// Unpack undoes Pack. Its reader stops at the size of the largest page.
func Unpack(packed []byte) (*io.LimitedReader, error) {
	page, err := gzip.NewReader(bytes.NewReader(packed))
	return &io.LimitedReader{R: page, N: maxPageBytes}, err
}

// Vet gives a packed page without the lines that could harm Prometheus or a terminal, or pass for another box's.
func Vet(packed []byte, isTrusted bool) ([]byte, error) {
	page, err := Unpack(packed)
	if err != nil {
		return nil, err
	}
	return Pack(func(vetted io.Writer) error {
		lines := bufio.NewScanner(page)
		kept := 0
		ofName := map[string]int{}
		for lines.Scan() {
			line := lines.Text()
			name := nameIn(line)
			mayHave := isBoxMetric(name) && (isTrusted || !strings.HasPrefix(name, findingPrefix))
			if mayHave && kept < maxLines && ofName[name] < maxOfName {
				kept++
				ofName[name]++
				io.WriteString(vetted, line)
				io.WriteString(vetted, "\n")
			}
		}
		if page.N == 0 {
			return errors.New("vet a page: it is too long")
		}
		return lines.Err()
	})
}

// isBoxMetric leaves out the names that Prometheus makes itself, such as up and ALERTS, and other programs'.
func isBoxMetric(name string) bool {
	family, _, _ := strings.Cut(name, "_")
	return isWord(name) && (family == "tidewater" || family == "go" || family == "process")
}

func isWord(s string) bool {
	isOther := func(r rune) bool { return r != '_' && (r < 'a' || r > 'z') && (r < '0' || r > '9') }
	return s != "" && s[0] >= 'a' && !strings.ContainsFunc(s, isOther)
}

// nameIn gives the metric that a line is about, or "" if an honest box would not write it.
func nameIn(line string) string {
	if len(line) > maxLineBytes || strings.ContainsFunc(line, func(r rune) bool { return r < ' ' || r > '~' || r == '\\' }) {
		return ""
	}
	if help, isHelp := strings.CutPrefix(line, "# HELP "); isHelp {
		name, _, _ := strings.Cut(help, " ")
		return name
	}
	if declared, isType := strings.CutPrefix(line, "# TYPE "); isType {
		name, kind, _ := strings.Cut(declared, " ")
		if !slices.Contains([]string{"counter", "gauge", "histogram", "summary"}, kind) {
			return ""
		}
		return name
	}
	end := strings.LastIndexByte(line, ' ')
	if end < 0 || !isAmount(line[end+1:]) {
		return ""
	}
	name, labels, hasLabels := strings.Cut(line[:end], "{")
	if hasLabels && !areOwnLabels(labels, strings.HasPrefix(name, findingPrefix)) {
		return ""
	}
	return name
}

// isAmount refuses what would cancel or spoil a sum over the fleet, and so silence an alert.
func isAmount(text string) bool {
	value, err := strconv.ParseFloat(text, 64)
	return err == nil && value >= 0 && value <= math.MaxUint64 && !strings.ContainsAny(text, "xX_")
}

// areOwnLabels reads what follows a brace, and refuses the labels that say whose a series is.
func areOwnLabels(text string, mayNameSite bool) bool {
	for {
		label, rest, _ := strings.Cut(text, `="`)
		_, rest, isClosed := strings.Cut(rest, `"`)
		isReserved := slices.Contains([]string{"instance", "job", "box", "box_site", "alertname"}, label) || label == "site" && !mayNameSite
		if !isClosed || !isWord(label) || isReserved {
			return false
		}
		var hasMore bool
		text, hasMore = strings.CutPrefix(rest, ",")
		if !hasMore {
			return rest == "}"
		}
	}
}
