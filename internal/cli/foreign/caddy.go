package foreign

import (
	"regexp"
	"strings"
)

var (
	caddyToken = regexp.MustCompile(`#.*|"(\\.|[^"\\])*"|\n|\S+`)
	// caddyAddress matches what begins a site.
	caddyAddress  = whole(`((localhost|\S*[.:$]\S*),? ?)+`)
	caddyHarmless = whole(`(encode|header|log|handle_errors|tls|precompressed|index|admin|email|auto_https|persist_config)( .*)?|` +
		`file_server( browse)?|browse|handle|try_files (\{path\}\S+ )*\{path\}( .*)?|@\S+ path .*`)
	// caddyNoGuard matches the blocks in which nothing can keep a reader from a file.
	caddyNoGuard = whole(`(encode|header|log|handle_errors)( .*)?`)
	caddyStatus  = whole(`30\d|permanent|temporary`)
)

func doubtCaddy(text string, s site) int {
	return firstDirectiveNot(text, caddyToken, "\n", s.isHarmlessToCaddy)
}

func (s site) isHarmlessToCaddy(d *directive) bool {
	if d.within(caddyNoGuard) != nil || caddyHarmless.MatchString(d.String()) || d.parent == nil && caddyAddress.MatchString(d.String()) {
		return true
	}
	words := d.words
	if caddyStatus.MatchString(words[len(words)-1]) {
		words = words[:len(words)-1]
	}
	if len(words) == 2 {
		words = []string{words[0], "*", words[1]}
	}
	if len(words) != 3 || strings.HasPrefix(words[1], "@") {
		return false
	}
	switch words[0] {
	case "root":
		return words[1] == "*" && !s.hasFolder(words[2])
	case "redir", "rewrite":
		return !s.isDiverted(byGlob(words[1]), words[2])
	}
	return false
}
