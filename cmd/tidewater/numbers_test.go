package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func TestEveryNumericFlagIsReadAsDecimal(t *testing.T) {
	numeric := 0
	var check func(*cobra.Command)
	check = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if kind := flag.Value.Type(); !strings.Contains(kind, "int") && !strings.Contains(kind, "float") {
				return
			}
			numeric++
			if err := flag.Value.Set("000063"); err != nil || flag.Value.String() != "63" {
				t.Errorf("%s --%s 000063 is %s: %v", cmd.CommandPath(), flag.Name, flag.Value, err)
			}
			for _, odd := range []string{"0x10", "0o7", "1_0", "1,5", "NaN", "Inf"} {
				if flag.Value.Set(odd) == nil {
					t.Errorf("%s --%s takes %s", cmd.CommandPath(), flag.Name, odd)
				}
			}
		})
		for _, below := range cmd.Commands() {
			check(below)
		}
	}
	check(newRootCommand())
	if numeric == 0 {
		t.Error("no flag was tried")
	}
}
