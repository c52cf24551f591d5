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

// unlessCut opens a reader, unless the file has lost its last rules since it was read with this store, which may be nil.
// A reading counts only if the policy fits the pinned roster, or a later one that the reader knows.
func (f *policyFlag) unlessCut(store client.Store, pinned *cosign.Roster, open func() error) error {
	if f.Policy == nil || store == nil {
		return open()
	}
	path, err := filepath.Abs(f.path)
	if err != nil {
		return err
	}
	name := fmt.Sprintf("policy-%.8x", sha256.Sum256([]byte(path)))
	last, _ := store.Load(name) // without it, this is a first reading
	if bytes.Equal(last, f.text) {
		return open()
	}
	if whole, err := cosign.ParsePolicy(last); err == nil && whole.ID() != f.ID() && bytes.HasPrefix(last, f.text) {
		return fmt.Errorf("%s has lost its last lines since it was last read: restore them, or if you meant that, end the file with a comment", f.path)
	}
	if err = open(); err == nil || f.Fits(pinned) == nil {
		_ = store.Save(name, f.text) // a full disk must not keep a reader from starting
	}
	return err
}
