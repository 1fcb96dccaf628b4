// Package rules reads a site's _headers and _redirects, in the format that Netlify and Cloudflare Pages share,
// and says what they make of a path. The command line and the boxes both use it, so they refuse the same files.
package rules

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// maxPatterns bounds the rules of a file that have a * or a placeholder. A read tries each of those, and looks the others up.
const maxPatterns = 100

// usePrivateBucket ends the refusal of a rule that would keep some readers out.
const usePrivateBucket = "Deploy what is not for everyone to a bucket of its own, after: tidewater bucket BUCKET --private"

// Rules are one release's. They never change. Every path given to them is decoded, and begins with a slash.
// Every host name is as object.CanonicalHost gives it.
type Rules struct {
	headers   table[headerBlock]
	redirects table[redirect]
}

// Parse refuses bad rules as Malformed, with the file and the line. hosts are the site's own names,
// through which a loop may lead.
func Parse(files object.RuleFiles, hosts []string) (*Rules, error) {
	r, err := parseWhole(files, hosts)
	if err == nil {
		err = checkPasted(files)
	}
	if err != nil {
		return nil, err
	}
	return r, nil
}

// CheckReleased refuses a release's rules if they would not do what they did when it was served.
// A pasted character passes, since its rule is as idle as it was then.
func CheckReleased(files object.RuleFiles) error {
	_, err := parseWhole(files, nil)
	return err
}

func parseWhole(files object.RuleFiles, hosts []string) (*Rules, error) {
	err := checkSize(files)
	if err != nil {
		return nil, err
	}
	r, err := parse(files)
	if err != nil {
		return nil, err
	}
	return r, cmp.Or(r.checkWrappedValues(), r.checkLoops(hosts))
}

// Stored reads the rules of a release that has been made. It leaves out any line that an earlier build took and this
// one refuses, such as a password, and keeps the others.
func Stored(files object.RuleFiles) *Rules {
	r, _ := parse(files)
	return r
}

// parse gives the rules of all the good lines, and the refusal of the first bad one.
func parse(files object.RuleFiles) (r *Rules, first error) {
	r = &Rules{}
	read := func(file, text string, add func(line) error) {
		for l := range linesOf(file, text) {
			err := l.check()
			if err == nil {
				err = add(l)
			}
			if err != nil {
				first = cmp.Or(first, l.refuse(err))
			}
		}
	}
	read(object.HeadersFile, files.Headers, r.addHeadersLine)
	read(object.RedirectsFile, files.Redirects, r.addRedirectsLine)
	return r, first
}

// CheckFiles refuses a release with a file that a rule is meant to hide. Rules hold only at host names,
// so it could still be read under the bucket's name at any box. index is the document that stands for a folder.
func (r *Rules) CheckFiles(files []object.File, index string) error {
	for _, hiding := range r.redirects.rules {
		if !hiding.action.force || hiding.action.status < firstRefusal {
			continue
		}
		for _, file := range files {
			paths := pathsTo(file.Key, index)
			isHidden := slices.ContainsFunc(paths, func(path string) bool { return hiding.path.matchPath(path, nil) })
			if isHidden && !slices.Contains(paths, hiding.action.rest) {
				return hiding.line.refuse(fmt.Errorf("this would not hide %s, which anyone could read at a box's own URL; "+
					"leave it out of the folder. %s", file.Key, usePrivateBucket))
			}
		}
	}
	return nil
}

// pathsTo gives every path that may lead to a file: its own, its clean URL's and its folder's.
func pathsTo(key, index string) []string {
	own := "/" + key
	paths := []string{own}
	if page, isPage := strings.CutSuffix(own, ".html"); isPage {
		paths = append(paths, page, page+"/")
	}
	if folder, isIndex := strings.CutSuffix(own, "/"+index); isIndex {
		paths = append(paths, folder, folder+"/")
	}
	return paths
}

// checkSize names the line at which the files pass their limit.
func checkSize(files object.RuleFiles) error {
	file := object.HeadersFile
	text := files.Headers
	roomBytes := object.MaxRuleBytes
	if len(text) <= roomBytes {
		roomBytes -= len(text)
		file = object.RedirectsFile
		text = files.Redirects
	}
	if len(text) <= roomBytes {
		return nil
	}
	at := line{file: file, number: 1 + strings.Count(text[:roomBytes], "\n")}
	return at.refuse(fmt.Errorf("%s and %s may have %d bytes together", object.HeadersFile, object.RedirectsFile, object.MaxRuleBytes))
}
