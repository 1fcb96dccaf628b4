package foreign

import (
	"cmp"
	"regexp"
	"strings"
)

// A schema says which of a host's settings are harmless.
type schema struct {
	parse parser
	// known matches the path and name of each field that is understood.
	known *regexp.Regexp
	// hides reports whether the values in one of the sections keep readers from a file.
	hides func(s site, sections []*section, i int) bool
}

func (h schema) firstDoubt(text string, s site) int {
	sections, badLine := h.parse(text)
	for i, in := range sections {
		for _, f := range in.fields {
			isNoRule := f.value == "" && listOfRules.MatchString(f.name)
			if !isNoRule && !h.known.MatchString(in.path+f.name) || password.MatchString(f.name+f.value) {
				return f.line
			}
		}
		if len(in.fields) > 0 && h.hides(s, sections, i) {
			return in.fields[0].line
		}
	}
	return badLine
}

var (
	// password is the one header by which a host guards a page. Others are only sent.
	password = regexp.MustCompile(`(?i)basic-auth`)
	// listOfRules matches the names of those that mean nothing when they are empty.
	listOfRules = whole(`\w*headers|rewrites|redirects|routes|env|vars|mimeTypes`)
	// serves matches a rule's status, if it has one, unless that is a refusal.
	serves = whole(`|200|30\d`)
)

var netlify = schema{
	parse: parseTOML,
	known: whole(`(build|context\.[^.]+)\.(base|command|publish|ignore|functions|(environment|processing)(\..*)?)|(dev|plugins|template|images|functions)\..*|` +
		`headers\.(for|values(\..*)?)|redirects\.(from|to|status|force)`),
	hides: func(s site, sections []*section, i int) bool {
		in := sections[i]
		if in.path == "redirects." {
			return s.isHiddenByRedirect(in.value("from"), in.value("to"), in.value("status"), in.value("force") == "true")
		}
		return s.hasFolder(in.value("publish")) || s.hasFolder(in.value("base")) || s.hasFolder(in.value("functions", "directory"))
	},
}

// isHiddenByRedirect judges one of Netlify's rules. A file comes before any that is not forced.
func (s site) isHiddenByRedirect(from, to, status string, isForced bool) bool {
	if !serves.MatchString(status) {
		return isForced || status != "404" && status != "410"
	}
	return isForced && s.isHiddenByRoute(byGlob(from), to, cmp.Or(status, "301"))
}

func doubtRedirects(text string, s site) int {
	return firstLineNot(text, func(words []string) bool {
		if len(words) == 2 {
			words = append(words, "301")
		}
		if len(words) != 3 {
			return false
		}
		status, isForced := strings.CutSuffix(words[2], "!")
		isForced = isForced || strings.HasPrefix(status, "3") // as at Cloudflare
		return !s.isHiddenByRedirect(words[0], words[1], status, isForced)
	})
}

func doubtHeaders(text string, _ site) int {
	return firstLineNot(text, func(words []string) bool { return !password.MatchString(words[0]) })
}

var vercel = schema{
	parse: parseJSON,
	known: whole(`\$schema|version|name|alias|public|regions|framework|cleanUrls|trailingSlash|(build|dev|install|ignore)Command|outputDirectory|(git|github|images|env|build\.env)\..*|` +
		`headers\..*|rewrites\.(source|destination)|redirects\.(source|destination|permanent|statusCode)|routes\.(handle|src|dest|status|continue|headers\..*)`),
	hides: func(s site, sections []*section, i int) bool {
		in := sections[i]
		switch in.path {
		case "redirects.":
			return !serves.MatchString(in.value("statusCode")) || s.isDiverted(byGlob(in.value("source")), in.value("destination"))
		case "routes.":
			isAfterFiles := lastValue(sections[:i], "routes.", "handle") == "filesystem"
			return !isAfterFiles && s.isHiddenByRoute(byRegexp("^(?:"+in.value("src")+")$"), in.value("dest"), in.value("status"))
		}
		return s.hasFolder(in.value("outputDirectory"))
	},
}

// isHiddenByRoute judges a rule that comes before any file. One with no target and no status only sets headers.
func (s site) isHiddenByRoute(from *regexp.Regexp, to, status string) bool {
	isProxied := !strings.HasPrefix(status, "3") && s.isProxied(from, to)
	return isProxied || !serves.MatchString(status) || to+status != "" && s.isDiverted(from, to)
}

// lastValue finds a field in the last section that has it, among those whose paths have some ending.
func lastValue(sections []*section, ending, name string) string {
	for i := len(sections) - 1; i >= 0; i-- {
		if strings.HasSuffix(sections[i].path, ending) && sections[i].value(name) != "" {
			return sections[i].value(name)
		}
	}
	return ""
}

var firebase = schema{
	parse: parseJSON,
	known: whole(`\$schema|(emulators|firestore|database|storage|functions)\..*|hosting\.(public|site|target|ignore|cleanUrls|trailingSlash|(pre|post)deploy|` +
		`headers\..*|rewrites\.(source|destination)|redirects\.(source|destination|type))`),
	hides: func(s site, sections []*section, i int) bool {
		in := sections[i]
		switch in.path {
		case "hosting.redirects.":
			return s.isDiverted(byGlob(in.value("source")), in.value("destination"))
		case "functions.":
			return s.hasFolder(in.value("source"))
		}
		var ignored []string
		for _, f := range in.fields {
			if f.name == "ignore" {
				ignored = append(ignored, f.value)
			}
		}
		return s.hasFolder(in.value("public")) || s.firstToIgnore(ignored) != 0
	},
}

var azure = schema{
	parse: parseJSON,
	known: whole(`\$schema|trailingSlash|(navigationFallback|responseOverrides|globalHeaders|mimeTypes)\..*|routes\.(route|rewrite|redirect|statusCode|headers\..*)`),
	hides: func(s site, sections []*section, i int) bool {
		in := sections[i]
		return in.path == "routes." && s.isHiddenByRoute(byGlob(in.value("route")), in.value("rewrite", "redirect"), in.value("statusCode"))
	},
}

func wrangler(parse parser) schema {
	return schema{
		parse: parse,
		known: whole(`\$schema|name|account_id|compatibility_(date|flags)|workers_dev|pages_build_output_dir|(vars|observability)\..*|` +
			`routes\.(pattern|custom_domain|zone_name)|assets\.(directory|html_handling|not_found_handling)`),
		hides: func(s site, sections []*section, i int) bool {
			return s.hasFolder(sections[i].value("directory", "pages_build_output_dir"))
		},
	}
}
