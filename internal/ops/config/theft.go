package config

import (
	"fmt"
	"os"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/userfile"
)

// A theft of the authority's key is declared in the file of the next key, so that every backup of that key has the declaration.
// The file then goes on with this line, and with the roster that is to take office.
const (
	theftLine     = "\nThe present key is stolen, and this roster is to take office:\n"
	maxSecretFile = userfile.Small + cosign.MaxRoster
)

func withoutTheft(text string) string {
	key, _, _ := strings.Cut(text, theftLine)
	return key
}

// ReadTheft returns the roster that a file of the next key declares, or nil. The keys of its witnesses are not checked.
func ReadTheft(path string) (*cosign.Roster, error) {
	text, err := userfile.Text(path, maxSecretFile)
	if err != nil {
		return nil, err
	}
	_, file, declared := strings.Cut(string(text), theftLine)
	if !declared {
		return nil, nil
	}
	roster, err := cosign.PeekRoster([]byte(strings.TrimSpace(file) + "\n"))
	if err != nil {
		return nil, fmt.Errorf("%s: the declaration of a theft: %w: copy the file again from another replica", path, err)
	}
	return roster, nil
}

// DeclareTheft writes a declaration into the file of the next key, in place of any other. The file keeps its owner and its mode.
func DeclareTheft(path string, next *cosign.Roster) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	text, err := userfile.Text(path, maxSecretFile)
	if err != nil {
		return err
	}
	key := strings.TrimSpace(withoutTheft(string(text)))
	return writeWhole(path, []byte(key+theftLine+string(next.Bytes())), info.Mode().Perm(), func(draft, path string) error {
		if err := copyOwner(draft, info); err != nil {
			return err
		}
		return os.Rename(draft, path)
	})
}
