package web

import (
	"strconv"
	"strings"
)

// weightOf finds an item in a header such as Accept, and gives its q of RFC 9110, 12.4.2.
func weightOf(header, item string) (weight float64, listed bool) {
	for element := range strings.SplitSeq(header, ",") {
		name, parameters, _ := strings.Cut(element, ";")
		if !strings.EqualFold(strings.TrimSpace(name), item) {
			continue
		}
		for parameter := range strings.SplitSeq(parameters, ";") {
			if name, value, _ := strings.Cut(strings.TrimSpace(parameter), "="); strings.EqualFold(name, "q") {
				weight, _ = strconv.ParseFloat(value, 64)
				return weight, true
			}
		}
		return 1, true
	}
	return 0, false
}
