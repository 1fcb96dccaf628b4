package foreign

import (
	"regexp"
	"strings"
)

// maxDepth bounds how deeply any settings may nest. Real ones go five or six deep.
const maxDepth = 32

// A directive is one of nginx's or Caddy's.
type directive struct {
	words  []string
	parent *directive // nil at the top
}

func (d *directive) String() string { return strings.Join(d.words, " ") }

// within finds the nearest block round a directive whose opening matches, or gives nil.
func (d *directive) within(opening *regexp.Regexp) *directive {
	block := d.parent
	for block != nil && !opening.MatchString(block.String()) {
		block = block.parent
	}
	return block
}

// firstDirectiveNot gives the line where the first directive that fails a test ends. end is the token that ends one with no block.
func firstDirectiveNot(text string, tokens *regexp.Regexp, end string, isHarmless func(*directive) bool) int {
	d := &directive{}
	line := 1
	depth := 0
	for _, token := range tokens.FindAllString(text+"\n", -1) {
		isEnd := token == end || token == "{" || token == "}"
		switch {
		case isEnd && len(d.words) > 0 && !isHarmless(d), token == "}" && depth == 0, depth > maxDepth:
			return line
		case token == "{":
			depth++
			d = &directive{parent: d}
		case token == "}":
			depth--
			d = &directive{parent: d.parent.parent}
		case token == end:
			d = &directive{parent: d.parent}
		case token != "\n" && token[0] != '#':
			d.words = append(d.words, strings.Trim(token, `"'`))
		}
		line += strings.Count(token, "\n")
	}
	if len(d.words) > 0 { // a directive with no end, so the text is in some other format
		return line - 1
	}
	return 0
}
