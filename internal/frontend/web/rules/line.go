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

// maxLineBytes allows a long Content-Security-Policy.
const maxLineBytes = 8 << 10

// A line is one of a file's, without the space around it.
type line struct {
	file   string
	number int
	text   string
	// indent is how many spaces and tabs came before the text.
	indent int
}

// linesOf yields every line but blank ones and comments. A byte order mark may begin any line of files that were joined.
func linesOf(file, text string) iter.Seq[line] {
	const byteOrderMark = '\ufeff'
	isMargin := func(r rune) bool { return unicode.IsSpace(r) || r == byteOrderMark }
	if !strings.Contains(strings.TrimSpace(text), "\n") {
		text = strings.ReplaceAll(text, "\r", "\n") // or a comment at the top would hide every rule
	}
	return func(yield func(line) bool) {
		number := 0
		for raw := range strings.Lines(text) {
			number++
			l := line{file: file, number: number, text: strings.TrimFunc(raw, isMargin)}
			l.indent = len(raw) - len(strings.TrimLeft(raw, " \t"))
			isComment := strings.HasPrefix(l.text, "#") && l.check() == nil
			if l.text != "" && !isComment && !yield(l) {
				return
			}
		}
	}
}

// withoutComment cuts text at a # that begins a word, outside double quotes.
func withoutComment(text string) string {
	isQuoted := false
	previous := ' '
	for i, r := range text {
		if r == '#' && !isQuoted && unicode.IsSpace(previous) {
			return strings.TrimSpace(text[:i])
		}
		if r == '"' && previous != '\\' {
			isQuoted = !isQuoted
		}
		previous = r
	}
	return text
}

// check refuses text that could not be stored, or could end a header early.
func (l line) check() error {
	isControl := func(r rune) bool { return r != '\t' && unicode.IsControl(r) }
	if !utf8.ValidString(l.text) || strings.ContainsFunc(l.text, isControl) {
		return errors.New("a line must be UTF-8 without control characters; save the file as UTF-8")
	}
	if len(l.text) > maxLineBytes {
		return fmt.Errorf("a line may have at most %d bytes", maxLineBytes)
	}
	return nil
}

func (l line) refuse(why error) error {
	return object.Refuse(object.Malformed, "%s:%d: %v", l.file, l.number, why)
}
