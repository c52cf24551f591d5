package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"halden.example/halden/client"
	"halden.example/halden/cosign"
	"halden.example/halden/internal/userfile"
)

// A policyFlag reads the file that --policy names. Without that flag, Policy is nil.
type policyFlag struct {
	*cosign.Policy
	path string
	text []byte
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
		f.path, f.text = path, data
		f.Policy, err = cosign.ParsePolicy(data)
	}
	return err
}

// checkWhole refuses a file that may have lost its last rules. One without an end mark
// is taken only if an earlier release has left the very same text in the store, which may be nil.
func (f *policyFlag) checkWhole(store client.Store) error {
	if f.Policy == nil || f.HasEnd() {
		return nil
	}
	path, err := filepath.Abs(f.path)
	if err != nil {
		return err
	}
	if store != nil {
		last, _ := store.Load(fmt.Sprintf("policy-%.8x", sha256.Sum256([]byte(path))))
		if bytes.Equal(last, f.text) {
			return nil
		}
	}
	return errors.New(`nothing shows that the file of --policy is whole: check that it has all your rules, and add the line "begin" before them and the line "end" after them`)
}
