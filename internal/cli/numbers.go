package cli

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	numericType = regexp.MustCompile(`^(u?int|float)[0-9]*$`)
	// decimalNumber has the sign and the digits, without the zeros that pad them.
	decimalNumber = regexp.MustCompile(`^([-+]?)0*([0-9]+(?:\.[0-9]*)?(?:[eE][-+]?[0-9]+)?|\.[0-9]+)$`)
)

// ReadNumbersAsDecimal has every numeric flag of a command, and of those below it, read as a person means it.
// The flag library would take 063 for octal, and accept NaN.
func ReadNumbersAsDecimal(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if numericType.MatchString(flag.Value.Type()) {
			flag.Value = decimal{Value: flag.Value}
		}
	})
	for _, below := range cmd.Commands() {
		ReadNumbersAsDecimal(below)
	}
}

type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	parts := decimalNumber.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return errors.New("a number has decimal digits, and no comma, space or unit")
	}
	return d.Value.Set(parts[1] + parts[2])
}

// parseSize reads a flag such as 500MB or 1.5GiB. A comma may mark thousands or a fraction, so it is refused.
func parseSize(flag, text string) (int64, error) {
	bytes, err := humanize.ParseBytes(strings.TrimSpace(text))
	roundsToNothing := bytes == 0 && strings.ContainsAny(text, "123456789")
	if err != nil || bytes > math.MaxInt64 || roundsToNothing || strings.Contains(text, ",") {
		return 0, fmt.Errorf("--%s takes a size such as 500MB or 1.5GiB, with no comma, or 0, and %q is not one", flag, text)
	}
	return int64(bytes), nil
}
