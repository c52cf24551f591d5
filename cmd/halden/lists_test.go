package main

import (
	"slices"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// F2250
func TestAListHasEveryLine(t *testing.T) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	names := listVar(flags, new([]string), "remove", "")
	if err := flags.Parse([]string{"--remove", "\ufeffa\r\nb\n", "--remove", "c, d"}); err != nil || !slices.Equal(*names, []string{"a", "b", "c", "d"}) {
		t.Errorf("%q, %v", *names, err)
	}
	for _, comment := range []string{"a\n# b", "a\n#b,c", "a # b"} { // F2403
		if flags.Set("remove", comment) == nil {
			t.Errorf("%q is taken", comment)
		}
	}
	var check func(*cobra.Command)
	check = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
			if f.Value.Type() == "stringSlice" {
				t.Errorf("%s --%s reads only the first line", cmd.CommandPath(), f.Name)
			}
		})
		for _, sub := range cmd.Commands() {
			check(sub)
		}
	}
	check(root)
}
