package foreign

import (
	"path"
	"strings"
)

func doubtIgnoreList(text string, s site) int { return s.firstToIgnore(strings.Split(text, "\n")) }

// firstToIgnore gives the number of a pattern, in the form of a .gitignore's, that keeps a file of the release from being published, or zero.
// No exception brings back what is in an ignored folder.
func (s site) firstToIgnore(patterns []string) int {
	for _, file := range s.files {
		segments := strings.Split(file.Key, "/")
		for depth := 1; depth <= len(segments); depth++ {
			ignoredBy := lastToIgnore(patterns, strings.Join(segments[:depth], "/"), depth < len(segments))
			if ignoredBy != 0 {
				return ignoredBy
			}
		}
	}
	return 0
}

// lastToIgnore takes a pattern that it can't read to ignore everything, and to except nothing.
func lastToIgnore(patterns []string, key string, isFolder bool) (ignoredBy int) {
	for i, line := range patterns {
		line, isException := strings.CutPrefix(strings.TrimSpace(line), "!")
		line, isForFolders := strings.CutSuffix(line, "/")
		if line == "" || line[0] == '#' || isForFolders && !isFolder {
			continue
		}
		for _, pattern := range alternatives(line) {
			_, malformed := path.Match(pattern, "")
			isRead := malformed == nil && !strings.ContainsAny(pattern, "{(") && !strings.Contains(pattern, "[!") && !strings.Contains(pattern, "[:")
			if isException && isRead && covers(pattern, key) {
				ignoredBy = 0
			} else if !isException && (!isRead || mayCover(pattern, key) || mayCover(line, key)) {
				ignoredBy = i + 1
			}
		}
	}
	return ignoredBy
}

// mayCover disregards case, as some hosts do.
func mayCover(pattern, key string) bool {
	return covers(strings.ToLower(pattern), strings.ToLower(key)) || covers(pattern, key)
}

// covers takes braces for plain characters, as some hosts do.
func covers(pattern, key string) bool {
	if !strings.Contains(pattern, "/") {
		pattern = "**/" + pattern
	}
	return matches(strings.Split(key, "/"), strings.Split(strings.TrimPrefix(path.Clean(pattern), "/"), "/"))
}

// alternatives spells out a pattern's first pair of braces, as in *.{csv,sql}.
func alternatives(pattern string) (all []string) {
	start, rest, _ := strings.Cut(pattern, "{")
	choices, end, hasBraces := strings.Cut(rest, "}")
	if !hasBraces || strings.Contains(choices, "..") {
		return []string{pattern}
	}
	for choice := range strings.SplitSeq(choices, ",") {
		all = append(all, start+choice+end)
	}
	return all
}

// matches tests segments against patterns, of which ** stands for any number, and at the end for at least one.
func matches(segments, patterns []string) bool {
	switch {
	case len(patterns) == 0 || len(segments) == 0:
		return len(patterns) == len(segments)
	case patterns[0] == "**":
		return len(patterns) == 1 || matches(segments, patterns[1:]) || matches(segments[1:], patterns)
	}
	isMatch, _ := path.Match(patterns[0], segments[0]) // lastToIgnore sees to a malformed pattern
	return isMatch && matches(segments[1:], patterns[1:])
}
