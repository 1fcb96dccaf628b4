package web

import (
	"strconv"
	"strings"

	"harborline.example/tidewater/internal/object"
)

// preferredEncoding reads Accept-Encoding. Between equals it takes the smaller variant.
func preferredEncoding(header string) object.Encoding {
	best := object.Plain
	bestWeight := 0.0
	if header == "" {
		return best
	}
	for _, e := range [...]object.Encoding{object.Brotli, object.Gzip} {
		weight, listed := weightOf(header, string(e))
		if !listed {
			weight, _ = weightOf(header, "*")
		}
		if weight >= 1 {
			return e
		}
		if weight > bestWeight {
			best = e
			bestWeight = weight
		}
	}
	if plain, _ := weightOf(header, "identity"); plain > bestWeight {
		return object.Plain
	}
	return best
}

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
