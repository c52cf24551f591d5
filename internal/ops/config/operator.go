package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"

	"halden.example/halden/internal/userfile"
)

// Commands write these two files beside a witness's configuration. The witness reads them again while it runs.

// ConsentFile returns where the operator's decisions about rosters are.
func (c *Witness) ConsentFile() string { return filepath.Join(c.dir, "consent.toml") }

// OperatorFile returns where the witness's application to the authority is.
func (c *Witness) OperatorFile() string { return filepath.Join(c.dir, "operator.toml") }

// CheckNoPassword is for URLs that are to be kept in a file which anyone can read.
func CheckNoPassword(servers []string) error {
	if slices.ContainsFunc(servers, func(server string) bool { return strings.Contains(server, "@") }) {
		return errors.New("every user of this machine could read a password in --server: have the server admit this machine by its address")
	}
	return nil
}

// ReadOptional decodes a TOML file into v. If there is no such file, it leaves v as it is.
func ReadOptional(path string, v any) error {
	text, err := userfile.Text(path, userfile.Small)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	meta, err := toml.Decode(string(text), v)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return fmt.Errorf("%s: unknown setting %q", path, unknown[0])
	}
	return nil
}

// WriteTOML is the inverse of [ReadOptional].
func WriteTOML(path string, v any) error {
	var text bytes.Buffer
	if err := toml.NewEncoder(&text).Encode(v); err != nil {
		return err
	}
	return WritePublic(path, text.Bytes())
}
