package setup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"halden.example/halden/internal/dns/blinder"
	"halden.example/halden/internal/dns/oracle"
	"halden.example/halden/internal/dns/primary"
	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/net/writeapi"
	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/userfile"
)

const passKeys = "pass.keys"

// Blinder starts "halden blinder". The paths in c are of the operator's files, which are copied, and PassKeys may be "".
func (m Machine) Blinder(ctx context.Context, trust Trust, c config.Blinder) error {
	own, err := ownAddress(c.HTTP)
	if err != nil {
		return err
	}
	roster, _, err := trust.client(ctx)
	if err != nil {
		return err
	}
	given := c
	c.Servers, c.PassKeys, c.Roster, c.Token, c.Data = trust.Servers, passKeys, "roster", "token", "data"
	secrets, err := readBlinderSecrets(given, &c)
	if err != nil {
		return err
	}
	name, _ := c.Zone() // checked
	head, _, err := blinder.Config{Zone: name, Roster: roster, Servers: c.Servers}.ReadHead(ctx)
	if err != nil && !errors.Is(err, private.ErrNoKey) {
		return err
	}
	keys, err := readGivenKeys(given.PassKeys)
	if err != nil {
		return err
	}
	err = m.asService("blinder", func(dir string) error {
		return allOrNone(dir, func() error {
			if err := m.pin(filepath.Join(dir, c.Roster), roster); err != nil {
				return err
			}
			if err := m.placeKeys(filepath.Join(dir, passKeys), keys, head.Key); err != nil {
				return err
			}
			for name, text := range secrets {
				if err := config.WritePrivate(filepath.Join(dir, name), text); err != nil {
					return err
				}
			}
			return config.Write(filepath.Join(dir, "blinder.toml"), &c)
		})
	})
	if err != nil {
		return err
	}
	return m.start(ctx, "blinder", fmt.Sprintf("http://%v/readyz", own), "ok", blinder.Loading)
}

// readBlinderSecrets checks the settings. It returns the token and any TSIG key, by the names that it gives them in c.
func readBlinderSecrets(given config.Blinder, c *config.Blinder) (map[string][]byte, error) {
	token, err := config.ReadToken(given.Token)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(c.Check(), (&writeapi.Client{Servers: c.Servers, Token: token, PlainHTTP: c.PlainHTTP}).CheckServers()); err != nil {
		return nil, err
	}
	secrets := map[string][]byte{c.Token: []byte(token + "\n")}
	if c.File.Path != "" {
		c.File.Path, err = filepath.Abs(c.File.Path)
		return secrets, err
	}
	if err := config.CheckAddress(c.Primary.Address); err != nil {
		return nil, fmt.Errorf("--primary: %w", err)
	}
	c.Primary.Key = "tsig.key"
	if secrets[c.Primary.Key], err = userfile.Text(given.Primary.Key, userfile.Small); err != nil {
		return nil, err
	}
	if _, err := primary.ParseKeys(string(secrets[c.Primary.Key])); err != nil {
		return nil, fmt.Errorf("%s: %w", given.Primary.Key, err)
	}
	return secrets, nil
}

// givenKeys is the operator's file of keys for passes, which the service's user may be unable to read. The zero value is none.
type givenKeys struct {
	text    []byte
	secrets []*private.Secret
}

func readGivenKeys(path string) (keys givenKeys, err error) {
	if path == "" {
		return keys, nil
	}
	if keys.secrets, err = config.ReadPassKeys(path); err != nil {
		return keys, err
	}
	keys.text, err = userfile.Text(path, userfile.Small)
	return keys, err
}

// placeKeys leaves a file at path that has the key in use, if there is one. It never drops a key, and makes one only for a log that has none.
func (m Machine) placeKeys(path string, given givenKeys, inUse private.DatedKey) error {
	var present []*private.Secret
	var err error
	if exists(path) {
		if present, err = config.ReadPassKeys(path); err != nil {
			return err
		}
	}
	switch {
	case !inUse.IsZero() && private.SecretOf(append(present, given.secrets...), inUse.Key) == nil:
		return fmt.Errorf("the log uses the key %s for passes: give the file that has it with --pass-keys", inUse.Key.ID())
	case given.text != nil:
		if slices.ContainsFunc(present, func(s *private.Secret) bool { return private.SecretOf(given.secrets, s.Key()) == nil }) {
			return fmt.Errorf("%s has a key that the given file lacks: if that key is no longer needed, remove its line first", path)
		}
		return config.WritePrivate(path, given.text)
	case present != nil:
		return nil
	}
	key, err := config.AddPassKey(path)
	if err == nil {
		m.say("Made the key %s for passes. Back up %s: without it the zone stops for a week. Each oracle needs a copy.", key.ID(), path)
	}
	return err
}

// Oracle starts "halden oracle". c.PassKeys is the operator's file, which is copied.
func (m Machine) Oracle(ctx context.Context, c config.Oracle) error {
	own, err := ownAddress(c.HTTP)
	if err != nil {
		return err
	}
	if _, err := oracle.NewLimits(c.Rate, c.Rates); err != nil {
		return err
	}
	keys, err := readGivenKeys(c.PassKeys)
	if err != nil || keys.text == nil {
		return cmp.Or(err, errors.New("an oracle needs a copy of the blinder's keys: give --pass-keys"))
	}
	c.PassKeys = passKeys
	err = m.asService("oracle", func(dir string) error {
		if err := m.placeKeys(filepath.Join(dir, passKeys), keys, private.DatedKey{}); err != nil {
			return err
		}
		return config.Write(filepath.Join(dir, "oracle.toml"), &c)
	})
	if err != nil {
		return err
	}
	return m.start(ctx, "oracle", fmt.Sprintf("http://%v/readyz", own), "ok")
}
