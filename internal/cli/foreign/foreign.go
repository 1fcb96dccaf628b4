// Package foreign finds the files in a deployed folder that were meant for another server.
//
// A box obeys none of them, so whatever they guard would be public. Settings are known by their
// names and never read, because a parser that misses one way to deny access causes a leak.
package foreign

import (
	"fmt"
	"regexp"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// MaxBytes is the most of a script that is read.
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

// settings matches the files that tell another server or host what to serve, and to whom.
var settings = whole(strings.Join([]string{
	beside + `\.?[^/._][^/]*\.conf(\.(template|erb|tmpl))?`,
	beside + `(Caddyfile|caddy\.json|haproxy\.cfg|traefik\.(toml|ya?ml)|[^/]*\.vcl)`,
	`\.(assets|vercel|now|surge|cf|gcloud|slug)ignore`,
	`app\.ya?ml|Staticfile|Procfile`,
}, "|"))

// IsHostSettings reports whether a file is another host's settings, which may hold secrets and are no page.
func IsHostSettings(key string) bool { return hostSettings.MatchString(key) }

// IsStrayRules reports whether a file looks like a site's rules, but is misnamed or misplaced.
func IsStrayRules(key string) bool { return !object.IsRuleFile(key) && strayRules.MatchString(key) }

// MayGuard reports whether a file's name calls for a Check.
func MayGuard(key string) bool {
	return secrets.MatchString(key) || isSettings(key) || languageOf(key) != nil
}

func isSettings(key string) bool {
	return settings.MatchString(key) || IsHostSettings(key) || IsStrayRules(key)
}

// Check refuses a file that may have guarded some of a release. It calls read only for a script,
// and no error quotes the text.
func Check(key string, read func() (string, error)) error {
	if secrets.MatchString(key) {
		return fmt.Errorf("%s is where another server keeps passwords or private files", key)
	}
	if IsStrayRules(key) {
		return fmt.Errorf("%s would have no effect: the rules are _headers and _redirects, at the folder's top", key)
	}
	if isSettings(key) {
		return fmt.Errorf("%s is another server's settings, and may keep readers from some files", key)
	}
	code := languageOf(key)
	if code == nil {
		return nil
	}
	text, err := read()
	if err == nil && code.mayRun(text) {
		return fmt.Errorf("%s may be a server's code, which a box would serve and not run", key)
	}
	return err
}

// whole compiles a pattern for all of a text, in either case.
func whole(pattern string) *regexp.Regexp { return regexp.MustCompile(`(?is)^(?:` + pattern + `)$`) }
