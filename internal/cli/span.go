package cli

import (
	"errors"
	"strconv"
	"strings"
	"time"
)

// A span is a flag's length of time, which may be in days. It is zero only if the flag was not given.
type span time.Duration

func (s *span) Set(text string) error {
	const day = 24 * time.Hour
	length, err := time.ParseDuration(text)
	if digits, isDays := strings.CutSuffix(text, "d"); isDays {
		var days uint64
		days, err = strconv.ParseUint(digits, 10, 16) // a Duration holds 292 years
		length = time.Duration(days) * day
	}
	if err != nil || length <= 0 {
		return errors.New("give a length of time, such as 90s, 12h or 30d")
	}
	*s = span(length)
	return nil
}

func (s *span) String() string {
	if *s == 0 {
		return ""
	}
	return time.Duration(*s).String()
}

func (*span) Type() string { return "duration" }
