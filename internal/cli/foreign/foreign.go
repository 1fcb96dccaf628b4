// Package foreign judges the files in a deployed folder that were meant for another server.
//
// A box obeys none of them, so whatever they guard would be public. No list of guards can be complete. So such a file passes
// only if all of it is understood to keep nobody from any file of the release.
package foreign

import (
	"fmt"
	"regexp"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// MaxBytes is the most of a file that is judged. Longer settings are not understood.
const MaxBytes = 1 << 20

var (
	// hostSettings matches the files in which other hosts keep a site's rules and its secrets.
	hostSettings = whole(`netlify\.toml|(staticwebapp\.config|vercel|firebase)\.json|wrangler\.(toml|jsonc?)|(.*/)?(\.htaccess|web\.config)`)
	// strayRules matches our own two files, even if they are misnamed or misplaced.
	strayRules = whole(`(.*/)?_(headers|redirects)(\.txt)?`)
	// secrets matches the files of passwords, and the folders that Tomcat and IIS never serve.
	secrets = regexp.MustCompile(`^(AUTH|Staticfile\.auth|(.*/)?\.ht(passwd|digest)|(WEB-INF|App_Data)/.*)$`)
)

// beside matches the folders where a site keeps its server's settings. Further down they are taken for files for download.
const beside = `((conf|conf\.d|config|deploy|docker|etc|nginx|caddy|apache2?)/)*`

// A format is one server's way to write its settings.
type format struct {
	keys *regexp.Regexp
	// firstDoubt gives the first line that is not understood to be harmless, or zero.
	firstDoubt func(text string, s site) (line int)
}

var formats = []format{
	{keys: whole(`(.*/)?\.htaccess|` + beside + `(httpd|apache2?)\.conf`), firstDoubt: doubtApache},
	{keys: whole(beside + `\.?[^/._][^/]*\.conf(\.(template|erb|tmpl))?`), firstDoubt: doubtNginx},
	{keys: whole(beside + `Caddyfile`), firstDoubt: doubtCaddy},
	{keys: whole(`(.*/)?web\.config`), firstDoubt: iis.firstDoubt},
	{keys: whole(`netlify\.toml`), firstDoubt: netlify.firstDoubt},
	{keys: whole(`vercel\.json`), firstDoubt: vercel.firstDoubt},
	{keys: whole(`firebase\.json`), firstDoubt: firebase.firstDoubt},
	{keys: whole(`staticwebapp\.config\.json`), firstDoubt: azure.firstDoubt},
	{keys: whole(`wrangler\.toml`), firstDoubt: wrangler(parseTOML).firstDoubt},
	{keys: whole(`wrangler\.jsonc?`), firstDoubt: wrangler(parseJSON).firstDoubt},
	{keys: whole(`(.*/)?_headers(\.txt)?`), firstDoubt: doubtHeaders},
	{keys: whole(`(.*/)?_redirects(\.txt)?`), firstDoubt: doubtRedirects},
	{keys: whole(`\.(assets|vercel|now|surge|cf|gcloud|slug)ignore`), firstDoubt: doubtIgnoreList},
	{keys: whole(`app\.ya?ml|Staticfile|Procfile|` + beside + `(caddy\.json|haproxy\.cfg|traefik\.(toml|ya?ml)|[^/]*\.vcl)`), firstDoubt: doubtAll},
}

// IsHostSettings reports whether a file is another host's settings, which may hold secrets and are no page.
func IsHostSettings(key string) bool { return hostSettings.MatchString(key) }

// IsStrayRules reports whether a file looks like a site's rules, but is misnamed or misplaced.
func IsStrayRules(key string) bool { return !object.IsRuleFile(key) && strayRules.MatchString(key) }

// MayGuard reports whether a file's name calls for a Check.
func MayGuard(key string) bool {
	return secrets.MatchString(key) || formatOf(key) != nil || languageOf(key) != nil
}

func formatOf(key string) *format {
	for i := range formats {
		if formats[i].keys.MatchString(key) && !object.IsRuleFile(key) {
			return &formats[i]
		}
	}
	return nil
}

// Check refuses a file that may have guarded some of a release. text is its first MaxBytes and one more, and no error quotes it.
func Check(key, text string, files []object.File) error {
	if secrets.MatchString(key) {
		return fmt.Errorf("%s is where another server keeps passwords or private files", key)
	}
	code := languageOf(key)
	if code != nil && code.mayRun(text) {
		return fmt.Errorf("%s may be a server's code, which a box would serve and not run", key)
	}
	settings := formatOf(key)
	if settings == nil {
		return nil
	}
	if len(text) > MaxBytes || strings.Contains(text, "\x00") {
		return fmt.Errorf("%s is another server's settings, and can't be checked: it is not UTF-8 text of at most 1 MiB", key)
	}
	text = strings.NewReplacer("\ufeff", "", "\r\n", "\n", "\r", "\n").Replace(text)
	line := settings.firstDoubt(text, site{files: files, folder: key[:strings.LastIndexByte(key, '/')+1]})
	if line != 0 {
		return fmt.Errorf("%s:%d is a setting for another server, and may keep readers from some files", key, line)
	}
	return nil
}

// whole compiles a pattern for all of a text, in either case.
func whole(pattern string) *regexp.Regexp { return regexp.MustCompile(`(?is)^(?:` + pattern + `)$`) }

// firstLineNot gives the first line, other than a blank or a comment, whose words fail a test.
func firstLineNot(text string, isHarmless func(words []string) bool) int {
	for i, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		for j := range words {
			if strings.HasPrefix(words[j], "#") {
				words = words[:j]
				break
			}
			words[j] = strings.Trim(words[j], `"'`)
		}
		if len(words) > 0 && !isHarmless(words) {
			return i + 1
		}
	}
	return 0
}

// doubtAll is for a format of which nothing is understood.
func doubtAll(text string, _ site) int {
	return firstLineNot(text, func([]string) bool { return false })
}
