package foreign

import (
	"path"
	"strings"
)

func doubtIgnoreList(text string, s site) int { return s.firstToIgnore(strings.Split(text, "\n")) }

// firstToIgnore gives the number of a pattern, in the form of a .gitignore's, that keeps a file of the release from being published, or zero.
func (s site) firstToIgnore(patterns []string) int {
	for _, file := range s.files {
		ignoredBy := 0
		for i, line := range patterns {
			pattern, isException := strings.CutPrefix(strings.TrimSpace(line), "!")
			switch {
			case !ignores(pattern, file.Key):
			case isException:
				ignoredBy = 0
			default:
				ignoredBy = i + 1
			}
		}
		if ignoredBy != 0 {
			return ignoredBy
		}
	}
	return 0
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
