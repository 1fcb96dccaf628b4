package object

import (
	"encoding/hex"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/cases"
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

// A segment is a part of a path, without its ;parameter or the spaces around it.
type segment struct {
	name string
	// hasParameter is set if the segments that follow may be the rest of that: their slashes may have been escaped.
	hasParameter bool
}

// lenientSegments splits a path as some server may: with no escapes, in one case and one Unicode form, and at backslashes too.
func lenientSegments(path string) (segments []segment) {
	folded := norm.NFKC.String(cases.Fold().String(strings.ToUpper(norm.NFKC.String(decodeAll(path)))))
	for text := range strings.SplitSeq(separators.Replace(folded), "/") {
		name, _, hasParameter := strings.Cut(text, ";")
		segments = append(segments, segment{name: strings.TrimFunc(name, func(r rune) bool { return r <= ' ' }), hasParameter: hasParameter})
	}
	return segments
}

// MayClimb reports whether a decoded path has what some servers take for "..".
func MayClimb(path string) bool {
	mayHaveDots := strings.Contains(path, "..") || strings.Contains(path, "%") || !norm.NFKC.IsNormalString(path)
	return mayHaveDots && slices.ContainsFunc(lenientSegments(path), func(s segment) bool {
		return s.name == ".." || strings.HasPrefix(s.name, ".. ") && strings.Trim(s.name, ". ") == ""
	})
}

// file is a segment's name without the dots that end it, which Windows ignores.
func (s segment) file() string { return strings.TrimRight(s.name, ". ") }

// mayBeUnder reports whether a server may take a key for one that begins with any of some prefixes.
func mayBeUnder(key string, prefixes []string) bool {
	segments := lenientSegments(key)
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return mayBeginWith(segments, prefix) })
}

func mayBeginWith(segments []segment, prefix string) bool {
	const next = "\x7f" // keeps a prefix's last dot, which ends no name
	starts := slices.DeleteFunc(lenientSegments(prefix+next), func(s segment) bool { return s.file() == "" })
	maySkip := false
	for _, s := range segments {
		if len(starts) == 0 {
			break
		}
		if s.mayBe(strings.CutSuffix(starts[0].file(), next)) {
			starts = starts[1:]
		} else if s.file() != "" && !maySkip {
			return false
		}
		maySkip = maySkip || s.hasParameter
	}
	return len(starts) == 0
}

func (s segment) mayBe(name string, isOnlyStart bool) bool {
	whole, _, _ := strings.Cut(s.file(), ":") // Windows takes the rest for a part of that
	return s.file() == name || whole == name || isOnlyStart && strings.HasPrefix(s.file(), name) || mayBeShortFor(s.file(), name)
}

func mayBeShortFor(name, long string) bool {
	long = strings.TrimLeft(long, ".")
	return strings.HasPrefix(name, long[:min(len(long), 2)]) && shortName.MatchString(name)
}
