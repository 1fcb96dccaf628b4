package rules

import (
	"net/url"
	"strings"
)

// spell escapes the values that a pattern took from a path. It keeps the escapes of spelt, if that is a spelling of the path.
func (p *pattern) spell(values map[string]string, path, spelt string) map[string]string {
	escaped := map[string]string{}
	for name, value := range values {
		escaped[name] = escapePath(value)
	}
	decoded, _ := url.PathUnescape(spelt)
	if decoded != path || spelt == path {
		return escaped
	}
	_, spelt = cutSpelt(spelt, len(p.start))
	for _, w := range p.wildcards {
		escaped[w.name], spelt = cutSpelt(spelt, len(values[w.name]))
		_, spelt = cutSpelt(spelt, len(w.then))
	}
	return escaped
}

// cutSpelt takes what stands for some bytes off a valid escaped path, and escapes any of them that a URL may not have.
func cutSpelt(spelt string, bytes int) (escaped, rest string) {
	const escapeBytes = len("%2F")
	var out strings.Builder
	for range bytes {
		if spelt[0] == '%' {
			out.WriteString(spelt[:escapeBytes])
			spelt = spelt[escapeBytes:]
		} else {
			out.WriteString(escapePath(spelt[:1]))
			spelt = spelt[1:]
		}
	}
	return out.String(), spelt
}
