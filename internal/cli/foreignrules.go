package cli

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// maxSettingsBytes is the most of another server's settings that is searched for an access rule.
const maxSettingsBytes = 1 << 20

const keepPrivate = "Take it out, and deploy what is not for everyone to a bucket of its own, after: tidewater bucket BUCKET --private"

var (
	// hostSettings matches the files in which other hosts keep a site's rules and its secrets. They are no pages.
	hostSettings = regexp.MustCompile(`(?i)^(netlify\.toml|(staticwebapp\.config|vercel|firebase)\.json|wrangler\.(toml|jsonc?)|(.*/)?(\.htaccess|web\.config))$`)
	// serverSettings matches those of a server that the folder is the root of. They may as well be files for download.
	serverSettings = regexp.MustCompile(`(?i)^((nginx|httpd|lighttpd)\.conf|Caddyfile|app\.ya?ml)$`)
	// passwords matches the files in which Surge and Cloud Foundry keep a site's.
	passwords = regexp.MustCompile(`^(AUTH|Staticfile\.auth)$`)
	// ignoreList matches the files that tell other hosts what not to publish.
	ignoreList = regexp.MustCompile(`^\.(assets|vercel|surge)ignore$`)
	// strayRules matches our own two files, even if they are misnamed or misplaced.
	strayRules = regexp.MustCompile(`(?i)^(.*/)?_(headers|redirects)(\.txt)?$`)
	// accessRule matches whatever in such settings speaks of who may read, whether it lets in or keeps out.
	accessRule = regexp.MustCompile(`(?im)` + strings.Join([]string{
		// Netlify, Azure, Vercel and Cloudflare
		`\b(basic-auth|allowedRoles)\b|\b(role|country|cookie|signed)"?\s*=`,
		`\bstatus(code)?"?\s*[=:]\s*["']?(401|403|451)\b|[ \t](401|403|4[0-9]{2}!)[ \t]*$`,
		`\bstatus\s*=\s*4[0-9]{2}[^\[]*\bforce\s*=\s*true|\bforce\s*=\s*true[^\[]*\bstatus\s*=\s*4[0-9]{2}`,
		`"(route|src|source)"\s*:\s*"\^?/\w[^{}]*"status(code)?"\s*:\s*4|"status(code)?"\s*:\s*4[^{}]*"(route|src|source)"\s*:\s*"\^?/\w`,
		// IIS
		`<(\w+:)?(deny\w*|authorization|authentication|ipSecurity|hiddenSegments)\b|\ballowed\s*=\s*["']false|\bAbortRequest\b|\bCustomResponse\b|\bHttp(Forbidden|NotFound)Handler\b`,
		// nginx, Caddy, lighttpd and App Engine
		`\b(auth_basic_user_file|auth_request|basic_?auth|forward_auth|auth\.require|url\.access-deny)\b|\bdeny\s+\S+;|\binternal;|\breturn\s+40[13]\b|\blogin:\s*(required|admin)\b`,
		// Apache
		`^[ \t]*(Require|Deny|Allow|Order|Satisfy|Auth\w+|SSLRequire|SSLVerifyClient)[ \t]+[^=:\s].*`,
		`^[ \t]*Redirect(Match)?[ \t]+(gone|4[0-9]{2})\b`,
		`^[ \t]*RewriteRule[ \t].*[ \t]"?\[(\S*, *)*(F|G|forbidden|gone|R(edirect)?=4[0-9]{2})(,.*)?\]`,
		`%\{(REMOTE_\w+|HTTP_COOKIE|HTTP:Cookie)\}`,
	}, "|"))
	// letsAllIn matches the access rules that keep nobody out.
	letsAllIn = regexp.MustCompile(`(?i)^\s*(Require\s+all\s+granted|Allow\s+from\s+all|Order\s+deny,\s*allow|Satisfy\s+any)\s*$`)
	// allowsAllFirst is how an older Apache lets everyone in. That Order alone would keep everyone out.
	allowsAllFirst = regexp.MustCompile(`(?i)Order[ \t]+allow,[ \t]*deny(\s+Allow[ \t]+from[ \t]+all)`)
	// harmless matches the start of IIS's elements that only name the page for a status, or ask for no password,
	// and nginx's blocks for hidden files or an error page.
	harmless = regexp.MustCompile(`(?i)<(error|remove)[ \t][^>\n]*|<authentication\s+mode="None"\s*/>|` +
		`\blocation\s+(~\*?\s*/\\\.\S*|=\s*/\w*[45]0[0-9x]\.html)\s*\{[^{}]*\}`)
	// comment has the start of a line, up to a # that begins a word outside quotes.
	comment = regexp.MustCompile(`(?m)^((?:[^"'#\n]|"[^"\n]*"|'[^'\n]*')*[ \t])?#.*`)
	// serverCode matches the code that Cloudflare Pages or Netlify runs, and never serves.
	serverCode = regexp.MustCompile(`^(_worker\.js(/.*)?|netlify/(edge-)?functions/.*|functions/(.*/)?_middleware\.[jt]s)$`)
	// mayBeServerCode matches scripts in the folders where Cloudflare, Netlify, Firebase and Vercel look for a handler. A page's own may lie there too.
	mayBeServerCode = regexp.MustCompile(`^((functions|api)/.*|middleware)\.([cm]?[jt]sx?|py|go|rb)$`)
	// handler matches the export by which those hosts call a script.
	handler = regexp.MustCompile(`\b(export\s+(async\s+)?(function|const|let|var)\s+|export\s*\{[^}]*\b|exports\.|https\.)(onRequest\w*|handler|middleware|GET|POST)\b|\bexport\s+default\s+(async\s+)?function\s+(handler|middleware)\b|` +
		`\b(module\.exports\s*=|export\s+default)\s*(async\s*)?(function\s*\w*\s*)?\(\s*_?(req|request)\b[^(),]*,\s*_?res|` +
		`\bclass\s+handler\(|(?m:^)(app|Handler)\s*=\s*[A-Z]\w+[.(]|\bhttp\.ResponseWriter\b`)
	// mayBeServerPage matches the files that Apache, IIS or Tomcat would run, and codeTag what it would run in them.
	mayBeServerPage = regexp.MustCompile(`(?i)\.(php[0-9]?|phtml|aspx?|jsp)$`)
	codeTag         = regexp.MustCompile(`(?i)<\?(php|=|\s)|<%[^=-]`)
)

func isForeignSettings(key string) bool {
	return hostSettings.MatchString(key) || ignoreList.MatchString(key) || !object.IsRuleFile(key) && strayRules.MatchString(key)
}

// checkForeignRules refuses a folder that would be protected at the host that it was made for, and public here.
func checkForeignRules(folder *os.Root, listed listing) error {
	for _, key := range slices.Sorted(maps.Keys(listed.entries)) {
		e := listed.entries[key]
		isCode, err := isServerCode(folder, key, e.path)
		if err != nil {
			return err
		}
		if isCode {
			return fmt.Errorf("%s is a server's code, which may guard the site: a box would not run it, and anyone could read it. %s", key, keepPrivate)
		}
		if passwords.MatchString(key) {
			return fmt.Errorf("%s is where another host keeps a site's passwords: a box asks for none, so the pages would be public. %s", key, keepPrivate)
		}
		if !isForeignSettings(key) && !serverSettings.MatchString(key) {
			continue
		}
		text, err := readSettings(folder, key, e.path)
		if err != nil {
			return err
		}
		if ignoreList.MatchString(key) {
			err = checkIgnoreList(key, strings.Split(text, "\n"), listed.files)
		} else {
			err = cmp.Or(checkAccessRules(key, text), checkIgnoreList(key, ignoredInJSON(text), listed.files))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readSettings gives all of a file, with plain line endings and without its comments. What can't be searched is refused.
func readSettings(folder *os.Root, key, path string) (string, error) {
	text, err := readText(folder, path, maxSettingsBytes+1)
	if err != nil {
		return "", err
	}
	if len(text) > maxSettingsBytes || strings.Contains(text, "\x00") {
		return "", fmt.Errorf("%s may keep some readers out, but is not UTF-8 text of at most %s, so that can't be checked; save it so, or take it out", key, size(maxSettingsBytes))
	}
	text = strings.NewReplacer("\ufeff", "", "\r\n", "\n", "\r", "\n").Replace(text)
	return comment.ReplaceAllString(text, "$1"), nil
}

func checkAccessRules(key, text string) error {
	onlyLineEnds := func(found string) string { return strings.Repeat("\n", strings.Count(found, "\n")) }
	text = harmless.ReplaceAllStringFunc(allowsAllFirst.ReplaceAllString(text, "$1"), onlyLineEnds)
	for _, found := range accessRule.FindAllStringIndex(text, -1) {
		if !letsAllIn.MatchString(text[found[0]:found[1]]) {
			line := 1 + strings.Count(text[:found[0]], "\n")
			return fmt.Errorf("%s:%d keeps some readers out, and has no effect at a box, so the pages would be public. %s", key, line, keepPrivate)
		}
	}
	return nil
}

// checkIgnoreList refuses a list, in the form of a .gitignore, that names a file of the release.
func checkIgnoreList(key string, patterns []string, files []object.File) error {
	for _, file := range files {
		ignoredBy := ""
		for _, line := range patterns {
			pattern, isException := strings.CutPrefix(strings.TrimSpace(line), "!")
			switch {
			case !ignores(pattern, file.Key):
			case isException:
				ignoredBy = ""
			default:
				ignoredBy = pattern
			}
		}
		if ignoredBy != "" {
			return fmt.Errorf("%s keeps %s from being published, by %q, and has no effect here. %s", key, file.Key, ignoredBy, keepPrivate)
		}
	}
	return nil
}

var (
	jsonIgnoreList = regexp.MustCompile(`"ignore"\s*:\s*\[((?:\s*"[^"]*"\s*,?)*)`)
	jsonString     = regexp.MustCompile(`"([^"]*)"`)
)

// ignoredInJSON gives the patterns of Firebase's lists.
func ignoredInJSON(text string) (patterns []string) {
	for _, list := range jsonIgnoreList.FindAllStringSubmatch(text, -1) {
		for _, item := range jsonString.FindAllStringSubmatch(list[1], -1) {
			patterns = append(patterns, item[1])
		}
	}
	return patterns
}

func ignores(pattern, key string) bool {
	if !strings.Contains(strings.TrimSuffix(pattern, "/"), "/") {
		pattern = "**/" + pattern
	}
	return pattern != "**/" && beginsWith(strings.Split(key, "/"), strings.Split(strings.Trim(pattern, "/"), "/"))
}

// beginsWith matches segments against patterns, of which ** stands for any number.
func beginsWith(segments, patterns []string) bool {
	switch {
	case len(patterns) == 0 || len(segments) == 0:
		return len(patterns) == 0
	case patterns[0] == "**":
		return beginsWith(segments, patterns[1:]) || beginsWith(segments[1:], patterns)
	}
	matches, _ := path.Match(patterns[0], segments[0]) // a malformed pattern matches nothing at the other host either
	return matches && beginsWith(segments[1:], patterns[1:])
}

func isServerCode(folder *os.Root, key, path string) (bool, error) {
	mark := handler
	switch {
	case serverCode.MatchString(key):
		return true, nil
	case mayBeServerPage.MatchString(key):
		mark = codeTag
	case !mayBeServerCode.MatchString(key):
		return false, nil
	}
	text, err := readText(folder, path, maxSettingsBytes)
	return mark.MatchString(text), err
}
