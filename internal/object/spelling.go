package object

import (
	"slices"
	"strings"
)

// Servers differ in which paths they take for one file. These are the readings of the most lenient.

var pathEscapes = strings.NewReplacer("%2e", ".", "%2f", "/", "%5c", "/", `\`, "/", "+", " ")

// lenientSegments splits a decoded path as some server may: in lower case, at backslashes too,
// with dots and slashes decoded once more, and without ;parameters or the spaces around a name.
func lenientSegments(path string) []string {
	segments := strings.Split(pathEscapes.Replace(strings.ToLower(path)), "/")
	for i, segment := range segments {
		name, _, _ := strings.Cut(segment, ";")
		segments[i] = strings.TrimFunc(name, func(r rune) bool { return r <= ' ' })
	}
	return segments
}

// MayClimb reports whether a decoded path has what some servers take for "..".
func MayClimb(path string) bool {
	mayHaveDots := strings.Contains(path, "..") || strings.Contains(path, "%")
	return mayHaveDots && slices.Contains(lenientSegments(path), "..")
}

// lenientKey is the same for all the keys that a server may take for one. Windows ignores the dots that end a name.
func lenientKey(key string) string {
	segments := lenientSegments(key)
	var names []string
	for i, segment := range segments {
		name := strings.TrimRight(segment, ". ")
		if name != "" || i == len(segments)-1 {
			names = append(names, name)
		}
	}
	return strings.Join(names, "/")
}

// mayBeUnder reports whether a server may take a key for one that begins with any of some prefixes.
func mayBeUnder(key string, prefixes []string) bool {
	const next = "x" // keeps a prefix's last dot, which ends no name
	key = lenientKey(key)
	return slices.ContainsFunc(prefixes, func(prefix string) bool {
		return strings.HasPrefix(key, strings.TrimSuffix(lenientKey(prefix+next), next))
	})
}
