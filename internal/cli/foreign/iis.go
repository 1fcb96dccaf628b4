package foreign

import "strings"

// iisCondition matches the inputs that go by what is asked for, and not by who asks.
var iisCondition = whole(`|\{(REQUEST_FILENAME|REQUEST_URI|URL|HTTPS|HTTP_HOST)\}`)

var iis = schema{
	parse: parseXML,
	known: whole(`(configuration\.)?(system\.web(Server)?\.)?(` +
		`staticContent\.((mimeMap|remove|clientCache)\.)?|httpProtocol\.(customHeaders\.((add|remove|clear)\.)?)?|defaultDocument\.(files\.((add|remove|clear)\.)?)?|` +
		`(httpErrors\.)?((error|remove|clear)\.)?|(directoryBrowse|urlCompression|authentication)\.|httpCompression\..*|` +
		`rewrite\.(rules\.(clear\.|rule\.((match|action|conditions|conditions\.add)\.)?)?)?)\w*`),
	hides: func(s site, sections []*section, i int) bool {
		in := sections[i]
		switch {
		case strings.HasSuffix(in.path, "authentication."):
			return in.value("mode") != "None"
		case strings.HasSuffix(in.path, ".rule."):
			return s.isHiddenByIISRule(in, sections[i+1:])
		}
		return !iisCondition.MatchString(in.value("input")) || in.value("configSource") != "" || isTypeWithdrawn(in, sections[i+1:])
	},
}

// isTypeWithdrawn reports whether an extension loses its type for good. IIS serves no such file.
func isTypeWithdrawn(in *section, later []*section) bool {
	if !strings.HasSuffix(in.path, "staticContent.remove.") {
		return false
	}
	for _, next := range later {
		if next.value("mimeType") != "" && next.value("fileExtension") == in.value("fileExtension") {
			return false
		}
	}
	return true
}

func (s site) isHiddenByIISRule(rule *section, later []*section) bool {
	var parts []*section
	sparesFiles := false
	for _, part := range later {
		if len(part.path) <= len(rule.path) {
			break
		}
		parts = append(parts, part)
		sparesFiles = sparesFiles || part.value("matchType") == "IsFile" && part.value("negate") == "true"
	}
	action := lastValue(parts, "action.", "type")
	if action != "Rewrite" && action != "Redirect" {
		return action != "None"
	}
	if sparesFiles && lastValue(parts, "conditions.", "logicalGrouping") != "MatchAny" {
		return false
	}
	from := byRegexp(lastValue(parts, "match.", "url"))
	if lastValue(parts, "match.", "negate") == "true" || rule.value("patternSyntax") != "" {
		from = anyPath
	}
	to := lastValue(parts, "action.", "url")
	return s.isDiverted(from, to) || action == "Rewrite" && s.isProxied(from, to)
}
