package foreign

import (
	"regexp"
	"strings"
)

var (
	nginxToken    = regexp.MustCompile(`#.*|"(\\.|[^"\\])*"|'(\\.|[^'\\])*'|[{};\n]|(\$\{\w+\}|[^\s{};])+`)
	nginxHarmless = whole(`(http|server|events|types|location|listen|server_name|server_tokens|index|charset|default_type|add_header|expires|etag|` +
		`error_page|access_log|error_log|log_format|log_not_found|user|pid|daemon|worker_\w+|multi_accept|sendfile|tcp_\w+|keepalive_\w+|http2|` +
		`gzip\w*|brotli\w*|autoindex\w*|open_file_cache\w*|types_hash_\w+|client_\w+|\w+_temp_path|absolute_redirect|port_in_redirect|` +
		`ssl_(certificate\w*|protocols|ciphers|prefer_server_ciphers|session_\w+|stapling\w*|dhparam))( .*)?|` +
		`include (\S*/)?mime\.types|allow all|try_files (\$uri\S+ )*\$uri .*|if \( ?\$(scheme|host|http_x_forwarded_proto) .*`)
	// apacheSection matches the end of one, in a file that was only taken for nginx's.
	apacheSection = regexp.MustCompile(` </[A-Z]\w+>`)
	nginxLocation = whole(`location .+`)
	// nginxNoPage matches the block of types, and the locations of hidden files, which are not deployed, and of an error page, which anyone is shown.
	nginxNoPage = whole(`types|location (~\*? /\\\.(ht|git|env|\(\?!well-known\)(\.\*)?)?|= /(custom_|error_?)?[45]0[0-9x]\.html)`)
	nginxAnswer = whole(`return (200|204|30\d)( .*)?|try_files .+`)
)

func doubtNginx(text string, s site) int {
	return firstDirectiveNot(text, nginxToken, ";", s.isHarmlessToNginx)
}

func (s site) isHarmlessToNginx(d *directive) bool {
	location := d.within(nginxLocation)
	last := d.words[len(d.words)-1]
	switch {
	case apacheSection.MatchString(d.String()):
		return false
	case d.within(nginxNoPage) != nil, nginxHarmless.MatchString(d.String()):
		return true
	case d.words[0] == "root" && (location == nil || location.String() == "location /"):
		return !s.hasFolder(last)
	case d.words[0] == "root", d.words[0] == "alias", nginxAnswer.MatchString(d.String()):
		return !s.isDiverted(pathsAt(location), last)
	case d.words[0] == "rewrite" && len(d.words) > 2:
		return !s.isDiverted(byRegexp(d.words[1]), d.words[2])
	}
	return false
}

// pathsAt gives those that a location, if there is one, may be chosen for.
func pathsAt(location *directive) *regexp.Regexp {
	if location == nil {
		return anyPath
	}
	spelt := strings.Join(location.words[1:], "")
	switch {
	case strings.HasPrefix(spelt, "~"):
		return byRegexp(strings.TrimLeft(spelt, "~*"))
	case strings.HasPrefix(spelt, "="):
		return byGlob(spelt[1:])
	}
	return byGlob(strings.TrimPrefix(spelt, "^~") + "*")
}
