package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// emptyMeansNone is the annotation of a flag for which nothing is a value like any other.
const emptyMeansNone = "empty means none"

// AllowEmpty exempts flags from RefuseEmpty.
func AllowEmpty(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		cmd.Flags().Lookup(name).Annotations = map[string][]string{emptyMeansNone: nil}
	}
}

// RefuseEmpty refuses an argument or a flag that was given nothing, as by a script's unset variable. A flag that is left
// out means every bucket, no condition or any box, and one that was meant to narrow that must not pass for left out.
func RefuseEmpty(cmd *cobra.Command, args []string) error {
	var problems []error
	if own, _ := splitCommand(cmd, args); slices.Contains(own, "") {
		problems = append(problems, fmt.Errorf("an argument is empty; usage: %s", cmd.UseLine()))
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if _, allowed := flag.Annotations[emptyMeansNone]; !allowed && isEmpty(flag.Value) {
			problems = append(problems, fmt.Errorf("--%s has an empty value; give it one, or leave it out", flag.Name))
		}
	})
	return errors.Join(problems...)
}

func isEmpty(value pflag.Value) bool {
	if list, ok := value.(pflag.SliceValue); ok {
		return len(list.GetSlice()) == 0 || slices.Contains(list.GetSlice(), "")
	}
	return value.String() == ""
}
