package object

import (
	"encoding/hex"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// Servers differ in which paths they take for one file. These are the readings of the most lenient.

var (
	separators = strings.NewReplacer(`\`, "/", "+", " ")
	// shortName matches Windows' other name for a long one, with which it shares only its first two characters for certain.
	shortName = regexp.MustCompile(`^[^~.]{1,6}~[0-9]+(\.[^.]{1,3})?$`)
)

// decodeAll undoes escapes, however many times they were applied, in one pass.
func decodeAll(path string) string {
	const escapeBytes = len("%2F")
	var decoded []byte
	for i := range len(path) {
		decoded = append(decoded, path[i])
		for len(decoded) >= escapeBytes && decoded[len(decoded)-escapeBytes] == '%' {
			start := len(decoded) - escapeBytes
			character, err := hex.DecodeString(string(decoded[start+1:]))
			if err != nil {
				break
			}
			decoded = append(decoded[:start], character...)
		}
	}
	return string(decoded)
}

// lenientSegments splits a path as some server may: with no escapes, in one case and one Unicode form,
// at backslashes too, and without ;parameters or the spaces around a name.
func lenientSegments(path string) []string {
	folded := strings.ToLower(strings.ToUpper(norm.NFKD.String(decodeAll(path))))
	segments := strings.Split(separators.Replace(folded), "/")
	for i, segment := range segments {
		name, _, _ := strings.Cut(segment, ";")
		segments[i] = strings.TrimFunc(name, func(r rune) bool { return r <= ' ' })
	}
	return segments
}

// MayClimb reports whether a decoded path has what some servers take for "..".
func MayClimb(path string) bool {
	mayHaveDots := strings.Contains(path, "..") || strings.Contains(path, "%") || !norm.NFKD.IsNormalString(path)
	return mayHaveDots && slices.ContainsFunc(lenientSegments(path), func(segment string) bool {
		return segment == ".." || strings.HasPrefix(segment, ".. ") && strings.Trim(segment, ". ") == ""
	})
}

// lenientNames are the same for all the keys that a server may take for one, but for Windows' other names.
// It also ignores the dots that end one.
func lenientNames(key string) (names []string) {
	segments := lenientSegments(key)
	for i, segment := range segments {
		name := strings.TrimRight(segment, ". ")
		if name != "" || i == len(segments)-1 {
			names = append(names, name)
		}
	}
	return names
}

// mayBeUnder reports whether a server may take a key for one that begins with any of some prefixes.
func mayBeUnder(key string, prefixes []string) bool {
	names := lenientNames(key)
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return mayBeginWith(names, prefix) })
}

func mayBeginWith(names []string, prefix string) bool {
	const next = "\x7f" // keeps a prefix's last dot, which ends no name
	starts := lenientNames(prefix + next)
	if len(names) < len(starts) {
		return false
	}
	for i, start := range starts {
		start = strings.TrimSuffix(start, next)
		file, _, _ := strings.Cut(names[i], ":") // Windows takes the rest for a part of it
		isSame := names[i] == start || file == start || i == len(starts)-1 && strings.HasPrefix(names[i], start)
		if !isSame && !mayBeShortFor(names[i], start) {
			return false
		}
	}
	return true
}

func mayBeShortFor(name, long string) bool {
	long = strings.TrimLeft(long, ".")
	return strings.HasPrefix(name, long[:min(len(long), 2)]) && shortName.MatchString(name)
}
