package config

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/userfile"
)

// A WitnessKey is all of a witness's secrets, with the name that they belong to.
//
// Its file is the line "halden-witness-key/v1", then one line with the name, the
// country, the BLS key and the seed of the transport key.
type WitnessKey struct {
	Name, Country string
	Signing       *cosign.SecretKey
	Transport     ed25519.PrivateKey
}

const witnessKeyHeader = "halden-witness-key/v1\n"

// These are as the roster's format fixes them.
var (
	witnessName = regexp.MustCompile(`^[a-z0-9.-]{1,63}$`)
	countryCode = regexp.MustCompile(`^[A-Z]{2}$`)
)

// GenerateWitnessKey makes new keys.
func GenerateWitnessKey(name, country string) (*WitnessKey, error) {
	signing, err := cosign.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	_, transport, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, err
	}
	if !witnessName.MatchString(name) {
		return nil, fmt.Errorf("%q cannot name a witness: use 1 to 63 of a-z, 0-9, dots and hyphens, best a domain of yours", name)
	}
	if !countryCode.MatchString(country) {
		return nil, fmt.Errorf("%q is no country: use its ISO 3166 code of two capitals, such as NL", country)
	}
	return &WitnessKey{name, country, signing, transport}, nil
}

// Listing returns the public line with which the witness joins a roster.
func (k *WitnessKey) Listing() cosign.Listing {
	return k.Signing.Listing(cosign.Witness{Name: k.Name, Country: k.Country, TransportKey: k.Transport.Public().(ed25519.PublicKey)})
}

// ListedIn returns the one of keys that r lists, or nil. r may be from [Node.ReadLaterRoster].
func ListedIn(r *cosign.Roster, keys []*WitnessKey) *WitnessKey {
	for _, k := range keys {
		if i, ok := r.Index(k.Name); ok && r.Listing(i).Key == k.Signing.PublicKey() && r.Witnesses[i].TransportKey.Equal(k.Transport.Public()) {
			return k
		}
	}
	return nil
}

// Write writes the keys to a new file.
func (k *WitnessKey) Write(path string) error {
	b64 := base64.StdEncoding.EncodeToString
	return WriteSecret(path, witnessKeyHeader+strings.Join([]string{k.Name, k.Country, b64(k.Signing.Bytes()), b64(k.Transport.Seed())}, " "))
}

// ReadWitnessKey reads what [WitnessKey.Write] wrote.
func ReadWitnessKey(path string) (*WitnessKey, error) { return readSecret(path, parseWitnessKey) }

// Errors about secrets never quote them.
func parseWitnessKey(text string) (*WitnessKey, error) {
	line, ok := strings.CutPrefix(text, witnessKeyHeader)
	if !ok {
		return nil, errors.New("it is not a witness's key file, or is of a newer version")
	}
	damaged := errors.New("the key file is damaged: restore it from a backup")
	fields := strings.Split(line, " ")
	if len(fields) != 4 {
		return nil, damaged
	}
	secret, err1 := base64.StdEncoding.DecodeString(fields[2])
	seed, err2 := base64.StdEncoding.DecodeString(fields[3])
	signing, err3 := cosign.ParseSecretKey(secret)
	if errors.Join(err1, err2, err3) != nil || len(seed) != ed25519.SeedSize {
		return nil, damaged
	}
	return &WitnessKey{fields[0], fields[1], signing, ed25519.NewKeyFromSeed(seed)}, nil
}

// ReadAuthorityKey reads a file that holds [cosign.AuthorityKey.Secret].
func ReadAuthorityKey(path string) (*cosign.AuthorityKey, error) {
	return readSecret(path, cosign.ParseAuthorityKey)
}

// NextKeyFile returns where the keys wait that take over when a roster lists them.
// Moving that file over the present one ends the change, and destroys the old keys.
func (n *Node) NextKeyFile() string { return n.Key + ".next" }

// ReadKeys returns a node's present keys, and then its next ones if it has any.
func ReadKeys[K any](n *Node, read func(path string) (K, error)) ([]K, error) {
	present, err := read(n.Key)
	if err != nil {
		return nil, err
	}
	next, err := read(n.NextKeyFile())
	if errors.Is(err, fs.ErrNotExist) {
		return []K{present}, nil
	}
	return []K{present, next}, err
}

// ReadToken reads the token that changes must carry.
func ReadToken(path string) (string, error) {
	return readSecret(path, func(token string) (string, error) {
		if len(token) < 16 || strings.ContainsAny(token, " \t\r\n") {
			return "", errNoToken
		}
		return token, nil
	})
}

var errNoToken = errors.New("a token must be one word of at least 16 characters")

func readSecret[T any](path string, parse func(string) (T, error)) (secret T, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return secret, err
	}
	// The group may read, because that is how systemd hands over credentials.
	if info.Mode().Perm()&0o027 != 0 {
		return secret, fmt.Errorf("%s is open to other users: run chmod 600 on it", path)
	}
	text, err := userfile.Text(path, maxSecretFile)
	if err != nil {
		return secret, err
	}
	if secret, err = parse(strings.TrimSpace(withoutTheft(string(text)))); err != nil {
		return secret, fmt.Errorf("%s: %w", path, err)
	}
	return secret, nil
}
