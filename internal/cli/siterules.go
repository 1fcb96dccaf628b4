package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"strings"

	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/object"
)

// maxSettingsBytes is how much of another server's settings is searched for an access rule.
const maxSettingsBytes = 1 << 20

var (
	// hostSettings matches the files in which other hosts keep a site's rules and its secrets. They are no pages.
	hostSettings = regexp.MustCompile(`(?i)^(netlify\.toml|(staticwebapp\.config|vercel|firebase)\.json|wrangler\.(toml|jsonc?)|(.*/)?(\.htaccess|web\.config))$`)
	// strayRules matches our own two files, even if they are misnamed or misplaced.
	strayRules = regexp.MustCompile(`(?i)^(.*/)?_(headers|redirects)(\.txt)?$`)
	// accessRule matches a line of those that keeps some readers out.
	accessRule = regexp.MustCompile(`(?im)^[^#\n]*\b(basic-auth|allowedRoles|AuthUserFile|deny\s+users|AuthType\s|Require\s+(valid-user|user|group|ip)\b|(role|country|cookie|signed)"?\s*=)`)
	// serverCode matches the code that Cloudflare Pages or Netlify runs, and never serves.
	serverCode = regexp.MustCompile(`^(_worker\.js(/.*)?|netlify/(edge-)?functions/.*|functions/(.*/)?_middleware\.[jt]s)$`)
	// mayBeServerCode matches scripts in the folders where Cloudflare, Netlify, Firebase and Vercel look for a handler. A page's own may lie there too.
	mayBeServerCode = regexp.MustCompile(`^(functions|api)/.*\.[cm]?[jt]sx?$`)
	// handler matches the export by which those hosts call a script.
	handler = regexp.MustCompile(`\b(export\s+(async\s+)?(function|const|let|var)\s+|export\s*\{[^}]*\b|exports\.|https\.)(onRequest\w*|handler|GET|POST)\b|\bexport\s+default\s+(async\s+)?function\s+handler\b`)
)

func isForeignSettings(key string) bool {
	return hostSettings.MatchString(key) || !object.IsRuleFile(key) && strayRules.MatchString(key)
}

// readRules reads the folder's _headers and _redirects, if it has them. The box will check them again, knowing the site's host names.
func readRules(folder *os.Root, listed listing) (files object.RuleFiles, err error) {
	err = checkForeignRules(folder, listed)
	if err != nil {
		return files, err
	}
	for key, text := range map[string]*string{object.HeadersFile: &files.Headers, object.RedirectsFile: &files.Redirects} {
		e, found := listed.entries[key]
		if !found {
			continue
		}
		*text, err = readText(folder, e.path, object.MaxRuleBytes+1) // enough to tell that it is too long
		if err != nil {
			return files, err
		}
	}
	parsed, err := rules.Parse(files, nil)
	if err != nil {
		return files, err
	}
	return files, parsed.CheckFiles(listed.files)
}

// checkForeignRules refuses a folder that would be protected at the host that it was made for, and public here.
func checkForeignRules(folder *os.Root, listed listing) error {
	const advice = "Take it out, and deploy what is not for everyone to a bucket of its own, after: tidewater bucket BUCKET --private"
	for key, e := range listed.entries {
		isCode, err := isServerCode(folder, key, e.path)
		if err != nil {
			return err
		}
		if isCode {
			return fmt.Errorf("%s is a server's code, which may guard the site: a box would not run it, and anyone could read it. %s", key, advice)
		}
		if !isForeignSettings(key) {
			continue
		}
		text, err := readText(folder, e.path, maxSettingsBytes)
		if err != nil {
			return err
		}
		found := accessRule.FindStringIndex(text)
		if found != nil {
			line := 1 + strings.Count(text[:found[0]], "\n")
			return fmt.Errorf("%s:%d keeps some readers out, and has no effect at a box, so the pages would be public. %s", key, line, advice)
		}
	}
	return nil
}

func isServerCode(folder *os.Root, key, path string) (bool, error) {
	if serverCode.MatchString(key) {
		return true, nil
	}
	if !mayBeServerCode.MatchString(key) {
		return false, nil
	}
	text, err := readText(folder, path, maxSettingsBytes)
	return handler.MatchString(text), err
}

// readText gives the start of a file.
func readText(folder *os.Root, path string, mostBytes int64) (string, error) {
	in, err := folder.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%s: %w; try again when the folder is finished", path, errChanged)
	}
	if err != nil {
		return "", err
	}
	defer in.Close()
	text, err := io.ReadAll(io.LimitReader(in, mostBytes))
	return string(text), err
}
