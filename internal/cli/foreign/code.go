package foreign

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

// A language is that of the scripts which another server would look for in some places.
type language struct {
	keys *regexp.Regexp
	// mayRun reports whether that server might run a script, and so never serve it.
	mayRun func(text string) bool
}

// entryPoint matches a script's key, less its extension, where hosts look for a handler or an application. A page's own scripts may lie there too.
const entryPoint = `((functions|api)/.*|_?middleware|server)`

var languages = []language{
	{keys: whole(`_worker\.js(/.*)?|netlify/(edge-)?functions/.*|functions/(.*/)?_middleware\.[jt]s|config\.ru`), mayRun: func(string) bool { return true }},
	{keys: whole(entryPoint + `\.[cm]?[jt]sx?`), mayRun: mayBeJavaScriptHandler},
	{keys: whole(`(app|index|main)\.[cm]?[jt]s`), mayRun: isJavaScriptServer},
	{keys: whole(`(` + entryPoint + `|app|application|index|main|manage|\w*[aw]sgi)\.(py|rb|go|rs|cs|java)`), mayRun: definition.MatchString},
	{keys: whole(`.*\.(php[0-9]?|phtml|as[pchm]x|asp|jspx?|cfml?|cshtml)`), mayRun: codeTag.MatchString},
	{keys: whole(`(.*/)?cgi-bin/.*|.*\.f?cgi`), mayRun: program.MatchString},
}

// languageOf gives nil for a file that no server would run, as a hidden one is.
func languageOf(key string) *language {
	for i := range languages {
		if languages[i].keys.MatchString(key) && !strings.HasPrefix(path.Base(key), ".") {
			return &languages[i]
		}
	}
	return nil
}

var (
	// definition matches whatever could give a host something to call, in a language that no browser runs.
	definition = regexp.MustCompile(`(?i)\b(def|class|func|fn|lambda|app|application|handler)\b|\bimport\s+\*`)
	codeTag    = regexp.MustCompile(`(?i)<\?(php|=|\s)|<%[^=-]|<(cf\w|jsp:)|\brunat\s*=|@(\{|model\b|using\b)`)
	program    = regexp.MustCompile(`^(#!|\x7fELF)`)

	// serverModule matches the use of what only a server has.
	serverModule = regexp.MustCompile(`(\bfrom\s*|\brequire\s*\(\s*)["']((node:)?https?|express|koa|fastify|hono|next/server|firebase-functions[\w/]*|@azure/functions)["']|\b(Deno|Bun)\.serve\b`)
	// handler matches the exports that hosts call by name, or with a request and a response.
	handler = regexp.MustCompile(`\b(export\s+(default\s+)?(async\s+)?(function|const|let|var)\s+|export\s*(const\s*)?\{[^}]*\b|exports\.|https\.)` +
		`(onRequest\w*|handler|middleware|GET|HEAD|POST|PUT|PATCH|DELETE|OPTIONS)\b|` +
		`\b(module\.exports\s*=|export\s+default)\s*(async\s*)?(function\s*\w*\s*)?\(\s*_?(req|request)\b[^(),]*,\s*_?res`)
	usesPage = regexp.MustCompile(`\btypeof\s+(window|define)\b|(?m:^|[\s=(;,!{])(window|document)\.\w`)
	answers  = regexp.MustCompile(`\bnew\s+\w*Response\b|Response\.(json|redirect|next|rewrite)\(|\bprocess\.env\b|\.listen\(`)
	// defaultExport matches what a host calls whatever its name. Its group is set for a function that takes no response to write to.
	defaultExport = regexp.MustCompile(`(?:\bmodule\.exports\s*=|\bexports\.default\s*=|\bexport\s+default\b|\bexport\s*\{[^}]*\bdefault\b|\bexport\s*\*)` +
		`(\s*(?:async\s*)?(?:function\s*\w*\s*\(\s*\w*\s*\)|\(\s*\w*\s*\)\s*=>))?`)
)

// isJavaScriptServer is for the names that a page's own scripts have more often than a server's.
func isJavaScriptServer(text string) bool {
	return serverModule.MatchString(text) && !usesPage.MatchString(text)
}

// mayBeJavaScriptHandler passes a script that uses a page, or exports nothing that could answer a request.
func mayBeJavaScriptHandler(text string) bool {
	if handler.MatchString(text) || serverModule.MatchString(text) {
		return true
	}
	isOpaque := func(export []string) bool { return export[1] == "" }
	return !usesPage.MatchString(text) && (answers.MatchString(text) || slices.ContainsFunc(defaultExport.FindAllStringSubmatch(text, -1), isOpaque))
}
