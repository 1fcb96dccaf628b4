package foreign

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"regexp"
	"strings"
)

// A section is one object of JSON, table of TOML or element of XML, without those that are inside it.
type section struct {
	// path has the names that lead to it, each followed by a dot. A place in a list has no name.
	path   string
	fields []field
}

// A field is a plain value. Each item of a list is one, and so is an empty list or object.
type field struct {
	name, value string
	line        int
}

// value is that of the last field with any of some names. In TOML, a name may follow its table's.
func (s *section) value(names ...string) (value string) {
	for _, f := range s.fields {
		for _, name := range names {
			if strings.EqualFold(f.name, name) || strings.HasSuffix(f.name, "."+name) {
				value = f.value
			}
		}
	}
	return value
}

// A parser gives a file's sections, or else the first line that it can't read.
type parser func(text string) (sections []*section, badLine int)

// jsonExtras matches a string, or else what some hosts allow beyond JSON: a comment or a last comma.
var jsonExtras = regexp.MustCompile(`("(?:\\.|[^"\\])*")|//.*|/\*(?s:.*?)\*/|,(\s*[}\]])`)

func parseJSON(text string) ([]*section, int) {
	p := jsonParser{text: jsonExtras.ReplaceAllString(text, "$1$2"), line: 1, sections: []*section{{}}}
	p.tokens = json.NewDecoder(strings.NewReader(p.text))
	if !p.readValue(p.sections[0], "", 0) || p.tokens.More() {
		return nil, p.line
	}
	return p.sections, 0
}

type jsonParser struct {
	text     string
	tokens   *json.Decoder
	offset   int64 // up to which lines are counted
	line     int
	sections []*section
}

func (p *jsonParser) next() (json.Token, bool) {
	token, err := p.tokens.Token()
	p.line += strings.Count(p.text[p.offset:p.tokens.InputOffset()], "\n")
	p.offset = p.tokens.InputOffset()
	return token, err == nil
}

func (p *jsonParser) readValue(in *section, name string, depth int) bool {
	token, ok := p.next()
	opening, isNested := token.(json.Delim)
	if !isNested {
		in.fields = append(in.fields, field{name: name, value: fmt.Sprint(token), line: p.line})
		return ok
	}
	if !p.tokens.More() && depth > 0 {
		in.fields = append(in.fields, field{name: name, line: p.line})
	}
	if opening == '{' && depth > 0 {
		in = &section{path: in.path + name + "."}
		p.sections = append(p.sections, in)
	}
	for p.tokens.More() {
		if opening == '{' {
			token, ok = p.next()
			name = fmt.Sprint(token)
		}
		if !ok || depth > maxDepth || !p.readValue(in, name, depth+1) {
			return false
		}
	}
	_, ok = p.next()
	return ok
}

// parseXML gives each element a field with no name, since even an empty one means something.
func parseXML(text string) (sections []*section, badLine int) {
	tokens := xml.NewDecoder(strings.NewReader(text))
	var names []string
	for {
		token, err := tokens.Token()
		line, _ := tokens.InputPos()
		if err == io.EOF {
			return sections, 0
		}
		if err != nil || len(names) > maxDepth {
			return nil, line
		}
		switch element := token.(type) {
		case xml.StartElement:
			names = append(names, element.Name.Local)
			s := &section{path: strings.Join(names, ".") + ".", fields: []field{{line: line}}}
			for _, attribute := range element.Attr {
				s.fields = append(s.fields, field{name: attribute.Name.Local, value: attribute.Value, line: line})
			}
			sections = append(sections, s)
		case xml.EndElement:
			names = names[:len(names)-1]
		}
	}
}

const tomlPlain = `"""(?s:.*?)"""|'''(?s:.*?)'''|"(?:\\.|[^"\\\n])*"|'[^'\n]*'|[\w.:+-]+`

// tomlStatement matches a gap, a comment, a table's name, or a key and its value. A list or an inline table is one value, and may not nest.
var tomlStatement = regexp.MustCompile(`^(?:\s+|#.*|\[\[?\s*([\w."'/-]+)\s*\]\]?|([\w."'-]+)[ \t]*=[ \t]*(` + tomlPlain + `|\[[^\[\]{}]*\]|\{[^{}]*\}))`)

func parseTOML(text string) ([]*section, int) {
	sections := []*section{{}}
	for line := 1; text != ""; {
		found := tomlStatement.FindStringSubmatch(text)
		switch {
		case found == nil:
			return nil, line
		case found[1] != "":
			sections = append(sections, &section{path: found[1] + "."})
		case found[2] != "":
			in := sections[len(sections)-1]
			in.fields = append(in.fields, field{name: strings.Trim(found[2], `"'`), value: strings.Trim(found[3], `"'`), line: line})
		}
		line += strings.Count(found[0], "\n")
		text = text[len(found[0]):]
	}
	return sections, 0
}
