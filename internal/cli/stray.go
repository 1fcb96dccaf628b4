package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

// RefuseStrayWords has each command that only groups others fail for a word that is none of them.
// cobra would take that for a request for help, and exit 0.
func RefuseStrayWords(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	for _, cmd := range root.Commands() {
		if !cmd.Runnable() {
			cmd.Args = cobra.NoArgs
			cmd.RunE = func(cmd *cobra.Command, _ []string) error {
				return fmt.Errorf("%s takes a command; see: %[1]s --help", cmd.CommandPath())
			}
		}
	}
}
