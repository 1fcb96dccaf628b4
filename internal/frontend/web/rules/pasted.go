package rules

import (
	"cmp"
	"fmt"
	"net/url"
	"strings"
	"unicode"

	"harborline.example/tidewater/internal/object"
)

// checkPasted refuses the characters that come with text from a web page or a word processor. They
// look like nothing, or like ASCII, and leave a rule matching nothing or a policy unread.
func checkPasted(files object.RuleFiles) error {
	for l := range linesOf(object.HeadersFile, files.Headers) {
		var err error
		if isPath(l.text) {
			err = checkPastedPath(withoutComment(l.text))
		} else {
			h, _ := parseHeader(l.text) // parse has taken it
			err = checkPastedValue(h)
		}
		if err != nil {
			return l.refuse(err)
		}
	}
	for l := range linesOf(object.RedirectsFile, files.Redirects) {
		for field := range strings.FieldsSeq(withoutComment(l.text)) {
			if err := cmp.Or(checkPastedPath(field), checkPastedHost(field)); err != nil {
				return l.refuse(err)
			}
		}
	}
	return nil
}

func isInvisible(r rune) bool {
	const blankBraille = '\u2800'
	return r > unicode.MaxASCII && (unicode.IsSpace(r) || r == blankBraille ||
		unicode.In(r, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point))
}

func checkPastedPath(path string) error {
	// These pass for a pattern's *, / and :, or are left by a failed decoding.
	const lookalikes = "\uff0a\u2217\u204e\u2731\ufe61\uff0f\u2215\u2044\uff1a\ufffd"
	for _, r := range path {
		if isInvisible(r) || strings.ContainsRune(lookalikes, r) {
			return fmt.Errorf("this has %U, which may have been pasted in unseen; type the line again, "+
				"or write %s if the path does have it", r, url.PathEscape(string(r)))
		}
	}
	return nil
}

func checkPastedHost(field string) error {
	u, err := url.Parse(field)
	if err != nil || !isAbsolute(field) {
		return nil // it is no URL, and parse has taken it
	}
	_, err = asciiHost(u)
	return err
}

// checkPastedValue allows only ASCII in a header that is all keywords.
func checkPastedValue(h Header) error {
	isKeywords := strings.Contains(h.Name, "-Policy") || strings.HasSuffix(h.Name, "-Options") ||
		strings.Contains(h.Name, "-Control") || h.Name == "Strict-Transport-Security" || h.Name == "X-Robots-Tag"
	for _, r := range h.Value {
		if isInvisible(r) || isKeywords && r > unicode.MaxASCII {
			return fmt.Errorf("%s has %U, which a browser would not understand; type the line again", h.Name, r)
		}
	}
	return nil
}
