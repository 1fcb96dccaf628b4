// Package cli is the commands with which a person talks to a running network.
package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
)

// Commands makes the commands. With no flags they talk to the `tidewater dev` that runs in devDir.
func Commands(devDir string) []*cobra.Command {
	var commands []*cobra.Command
	builders := []func(*invocation) *cobra.Command{
		put, get, watch, ls, rm, where, status, top, logs, showAudit, token, bucket, secret,
		deploy, rollback, uploads, purge, sign, retain, site, expectContent, drain, fsck, allow, revoke, certificate, confirmRecovery, vouch, takeBackup, dismissFork, upgradeCommands,
	}
	for _, build := range builders {
		in := &invocation{devDir: devDir}
		cmd := build(in)
		in.addFlags(cmd)
		cmd.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
			if err := RefuseEmpty(cmd, args); err != nil {
				return err
			}
			in.out = cmd.OutOrStdout()
			in.errOut = cmd.ErrOrStderr()
			return in.findNetwork()
		}
		commands = append(commands, cmd)
	}
	return commands
}

// An invocation is what every command shares: which network, and how to show the result.
type invocation struct {
	devDir      string
	out, errOut io.Writer

	// From flags, and then from findNetwork.
	dir, box, token string
	urls, adminURLs []string
	json            bool
}

// show prints result as JSON if that was asked for, and otherwise calls prose, whose tabs make columns.
func (in *invocation) show(result any, prose func(w io.Writer)) error {
	if in.json {
		encoder := json.NewEncoder(in.out)
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	const gap = 2
	columns := tabwriter.NewWriter(in.out, 0, 0, gap, ' ', 0)
	prose(columns)
	return columns.Flush()
}

// say is show for a result that takes one line.
func (in *invocation) say(result any, format string, args ...any) error {
	return in.show(result, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

// arguments checks how many there are, and shows the command's form if that is wrong.
func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || len(args) > most {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		return nil
	}
}

func size(bytes int64) string { return humanize.Bytes(uint64(max(bytes, 0))) }
