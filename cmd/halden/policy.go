package main

import (
	"bytes"
	"errors"

	"github.com/spf13/cobra"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/userfile"
)

// A policyFlag reads the file that --policy names. Without that flag, Policy is nil.
type policyFlag struct {
	*cosign.Policy
	path string
}

func (f *policyFlag) addTo(cmd *cobra.Command) {
	// Off by default: Config.Policy in package client says why, and when to give it.
	cmd.Flags().Var(f, "policy", "a `file` that asks for more signers than the roster's threshold: see docs/policies.md")
}

func (f *policyFlag) String() string { return f.path }
func (f *policyFlag) Type() string   { return "file" }

func (f *policyFlag) Set(path string) error {
	if f.Policy != nil {
		return errors.New("give one policy: put the lines of both in one file")
	}
	data, err := userfile.Text(path, cosign.MaxPolicy)
	if err == nil {
		f.path = path
		f.Policy, err = cosign.ParsePolicy(data)
	}
	if err == nil && !bytes.HasSuffix(data, []byte("\n")) {
		return userfile.ErrCutShort // "signers 180" asks for less than "signers 1800"
	}
	return err
}
