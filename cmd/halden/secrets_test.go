package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/testkit/testlog"
	"halden.example/halden/internal/testkit/testnet"
)

// A secret that is named in place of another file must not end up in an error, and
// so in a terminal's history or a bug report. This tries every file of every command.
func TestErrorsQuoteNoSecret(t *testing.T) {
	dir, log := t.TempDir(), testlog.New(testnet.New(4, 3))
	log.Publish("add . SOA a. b. 1 1 1 1 1")
	testnet.Must(config.CreateAuthority(dir, "o", config.KeySource{}))
	testnet.Must(config.CreateWitness(dir, "w", "NO"))
	testnet.Must(0, os.WriteFile(filepath.Join(dir, "roster"), log.Network.Roster.Bytes(), 0o644))
	known := map[string]string{"roster": "roster", "server": log.Serve(t), "data": "resolver", "token-file": "token", "timeout": "100ms"}

	for _, secret := range []string{"token", "authority.key", "witness.key"} {
		words := regexp.MustCompile(`[A-Za-z0-9+/]{20,}`).FindAllString(string(testnet.Must(os.ReadFile(filepath.Join(dir, secret)))), -1)
		for _, args := range misuses(root, secret, known) {
			cmd := exec.Command("halden", args...)
			cmd.Dir = dir
			out, _ := cmd.CombinedOutput()
			for _, word := range words {
				for i := range len(word) - 11 {
					if strings.Contains(strings.ToLower(string(out)), strings.ToLower(word[i:i+12])) {
						t.Errorf("halden %s:\n%s", strings.Join(args, " "), out)
						break
					}
				}
			}
		}
	}
}

// misuses returns the command lines that give file to a flag or an argument of cmd
// or of a command below it. Other flags have the known values.
func misuses(cmd *cobra.Command, file string, known map[string]string) (lines [][]string) {
	for _, sub := range cmd.Commands() {
		lines = append(lines, misuses(sub, file, known)...)
	}
	path := strings.Fields(cmd.CommandPath())[1:]
	if len(path) == 0 || path[0] == "dev" || path[0] == "keygen" || path[0] == "setup" { // these make files, and start processes
		return lines
	}
	line := func(flag string, argument string) (args []string) {
		args = append(args, path...)
		for _, word := range strings.Fields(cmd.Use)[1:] {
			if word[0] != '[' {
				args = append(args, argument)
			}
		}
		for name, value := range known {
			if name != flag && cmd.Flags().Lookup(name) != nil {
				args = append(args, "--"+name, value)
			}
		}
		return args
	}
	if regexp.MustCompile(`FILE|ROSTER|OLD`).MatchString(cmd.Use) {
		lines = append(lines, line("", file))
	}
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if strings.Contains(f.Usage, "`file`") {
			lines = append(lines, append(line(f.Name, "example."), "--"+f.Name, file))
		}
	})
	return lines
}
