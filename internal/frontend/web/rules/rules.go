// Package rules reads a site's _headers and _redirects, in the format that Netlify and Cloudflare Pages share,
// and says what they make of a path. The command line and the boxes both use it, so they refuse the same files.
package rules

import (
	"errors"
	"fmt"
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"

	"harborline.example/tidewater/internal/object"
)

const (
	// maxPatterns bounds the rules of a file that have a * or a placeholder. A read tries each of those, and looks the others up.
	maxPatterns = 100
	// maxLineBytes allows a long Content-Security-Policy.
	maxLineBytes = 8 << 10
)

// Rules are one release's. They never change. Every path given to them is decoded, and begins with a slash.
type Rules struct {
	headers   table[[]Header]
	redirects table[redirect]
}

// Parse refuses bad rules as Malformed, with the file and the line. hosts are the site's own names, through which a loop may lead.
func Parse(files object.RuleFiles, hosts []string) (*Rules, error) {
	err := checkSize(files)
	if err != nil {
		return nil, err
	}
	r := &Rules{}
	err = r.parseHeaders(files.Headers)
	if err != nil {
		return nil, err
	}
	err = r.parseRedirects(files.Redirects)
	if err != nil {
		return nil, err
	}
	err = r.checkLoops(hosts)
	if err != nil {
		return nil, err
	}
	return r, nil
}

// checkSize names the line at which the files pass their limit.
func checkSize(files object.RuleFiles) error {
	file := object.HeadersFile
	text := files.Headers
	roomBytes := object.MaxRuleBytes
	if len(text) <= roomBytes {
		roomBytes -= len(text)
		file = object.RedirectsFile
		text = files.Redirects
	}
	if len(text) <= roomBytes {
		return nil
	}
	at := line{file: file, number: 1 + strings.Count(text[:roomBytes], "\n")}
	return at.refuse(fmt.Errorf("%s and %s may have %d bytes together", object.HeadersFile, object.RedirectsFile, object.MaxRuleBytes))
}

// A line is one of a file's, without the space around it.
type line struct {
	file   string
	number int
	text   string
}

// linesOf yields every line but the blank ones.
func linesOf(file, text string) iter.Seq[line] {
	const byteOrderMark = "\ufeff"
	return func(yield func(line) bool) {
		number := 0
		for raw := range strings.Lines(strings.TrimPrefix(text, byteOrderMark)) {
			number++
			l := line{file: file, number: number, text: strings.Trim(raw, " \t\r\n")}
			if l.text != "" && !yield(l) {
				return
			}
		}
	}
}

func (l line) isComment() bool { return l.text[0] == '#' }

// check refuses text that could not be stored, or could end a header early.
func (l line) check() error {
	isControl := func(r rune) bool { return r != '\t' && unicode.IsControl(r) }
	if !utf8.ValidString(l.text) || strings.ContainsFunc(l.text, isControl) {
		return errors.New("a line must be UTF-8 without control characters")
	}
	if len(l.text) > maxLineBytes {
		return fmt.Errorf("a line may have at most %d bytes", maxLineBytes)
	}
	return nil
}

func (l line) refuse(why error) error {
	return object.Refuse(object.Malformed, "%s:%d: %v", l.file, l.number, why)
}
