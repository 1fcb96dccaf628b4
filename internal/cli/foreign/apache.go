package foreign

import "strings"

var (
	apacheHarmless = whole(`</?(IfModule|Files|FilesMatch|VirtualHost)\b.*|` +
		`(Add(Type|Charset|DefaultCharset|Encoding|Language|OutputFilterByType)|Remove(Type|Language|Encoding|Charset)|DefaultLanguage|ForceType|` +
		`Expires\w+|Header|FileETag|BrowserMatch|ErrorDocument|DirectoryIndex|DirectorySlash|FallbackResource|IndexOptions|` +
		`ServerSignature|ServerName|ServerAlias|Listen|RewriteEngine|RewriteBase) .*|` +
		`Options( (-\w+|\+?(Indexes|MultiViews|FollowSymLinks|SymLinksIfOwnerMatch)))+|SetOutputFilter DEFLATE|` +
		`Require all granted|Allow from all|Order deny, ?allow|Satisfy any`)
	// apacheRuns matches the types by which it has files run, and not served.
	apacheRuns = whole(`(Add|Force)Type \S*(httpd|php|cgi|server-parsed).*`)
	// apacheDeniesFirst keeps everyone out, unless the next line lets them in.
	apacheDeniesFirst = whole(`Order allow, ?deny`)
	// apacheCondition matches those that go by what is asked for, and not by who asks.
	apacheCondition = whole(`RewriteCond (%\{((REQUEST|SCRIPT)_FILENAME|REQUEST_(URI|SCHEME)|THE_REQUEST|DOCUMENT_ROOT|HTTPS|HTTP_HOST|SERVER_PORT|` +
		`HTTP:(X-Forwarded-Proto|Accept-Encoding))\}[^% ]*)+ .*`)
	// apacheNoFile matches those that hold only for a path that is no file: it is missing, a folder or a clean URL.
	apacheNoFile = whole(`RewriteCond (%\{(REQUEST|SCRIPT)_FILENAME\}|%\{DOCUMENT_ROOT\}%\{REQUEST_URI\})( !-f| -d|\\?\.html -f)`)
	apacheOr     = whole(`.* \[(.*,)?(OR|ornext)(,.*)?\]`)
	apacheRule   = whole(`RewriteRule \S+ \S+( \[((L|END|NC|NE|QSA|QSD|PT|R|R=30\d|R=permanent|T=[^,\]]+|E=no-(gzip|brotli)(:1)?)(, ?|\]))+)?`)
	apacheMove   = whole(`Redirect(Match|Permanent|Temp)?( (30\d|permanent|temp))? [^\w ]\S* \S+`)
)

func doubtApache(text string, s site) int {
	a := apache{site: s}
	line := firstLineNot(text, a.isHarmless)
	if line == 0 && a.deniesAll {
		return 1 + strings.Count(strings.TrimRight(text, "\n"), "\n")
	}
	return line
}

// An apache is what earlier lines mean for the next.
type apache struct {
	site      site
	deniesAll bool
	// sparesFiles and hasAlternative describe the conditions of the next RewriteRule.
	sparesFiles, hasAlternative bool
}

func (a *apache) isHarmless(words []string) bool {
	line := strings.Join(words, " ")
	switch {
	case a.deniesAll:
		a.deniesAll = false
		return strings.EqualFold(line, "Allow from all")
	case apacheDeniesFirst.MatchString(line):
		a.deniesAll = true
		return true
	case apacheCondition.MatchString(line):
		a.sparesFiles = a.sparesFiles || apacheNoFile.MatchString(line)
		a.hasAlternative = a.hasAlternative || apacheOr.MatchString(line)
		return true
	case apacheRule.MatchString(line):
		sparesFiles := a.sparesFiles && !a.hasAlternative
		*a = apache{site: a.site}
		return sparesFiles || words[2] == "-" || !a.site.isDiverted(byRegexp(words[1]), words[2])
	case apacheMove.MatchString(line):
		from := byGlob(words[len(words)-2] + "*")
		if strings.EqualFold(words[0], "RedirectMatch") {
			from = byRegexp(words[len(words)-2])
		}
		return !a.site.isDiverted(from, words[len(words)-1])
	}
	return apacheHarmless.MatchString(line) && !apacheRuns.MatchString(line)
}
