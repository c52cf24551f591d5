// Halden runs and checks a witness cosigning network. See "halden help".
//
// Each command is one file, which adds itself to the root command.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

var root = &cobra.Command{
	Use:   "halden",
	Short: "A witness cosigning network for a naming authority",
	Long: `Halden makes a naming authority publish in the open. Every second the authority
issues a statement of its zone, and resolvers accept it only once a threshold of
independent witnesses have checked and cosigned it.`,
	Example: `  halden dev    start a small network on this machine, and watch it publish`,
	// An error in a file or on the network is not helped by a page of flags.
	SilenceUsage:  true,
	SilenceErrors: true,
}

// An exitError ends the program with a status other than 1.
type exitError struct {
	status int
	error
}

// finish does for the commands, once all are added, what cobra leaves undone.
func finish() {
	root.InitDefaultCompletionCmd()
	for _, cmd := range root.Commands() {
		if cmd.Name() == "completion" {
			cmd.Example = "  halden completion bash > /etc/bash_completion.d/halden"
			for _, shell := range cmd.Commands() {
				shell.Example = fmt.Sprintf("  halden completion %[1]s > halden.%[1]s", shell.Name())
			}
		}
		// Or a mistyped "halden roster aprove" would print help, and succeed.
		if !cmd.Runnable() {
			cmd.Args, cmd.RunE = cobra.NoArgs, func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
		}
	}
}

// showUsage has a wrong number of arguments answered with the command's form.
func showUsage(cmd *cobra.Command) {
	if check := cmd.Args; check != nil && !cmd.HasSubCommands() {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if err := check(cmd, args); err != nil {
				return fmt.Errorf("%w\nUsage: %s", err, cmd.UseLine())
			}
			return nil
		}
	}
	for _, sub := range cmd.Commands() {
		showUsage(sub)
	}
}

func main() {
	finish()
	showUsage(root)
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w: see %q", err, cmd.CommandPath()+" --help")
	})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// After the first signal, a second one ends the program at once.
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "halden:", err)
		if exit, ok := errors.AsType[exitError](err); ok {
			os.Exit(exit.status)
		}
		os.Exit(1)
	}
}
