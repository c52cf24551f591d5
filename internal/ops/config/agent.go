package config

import (
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/net/sshagent"
	"halden.example/halden/internal/protocol/authority/signer"
	"halden.example/halden/internal/userfile"
)

// An agentKey is an authority's key that stays in an ssh-agent. Its file holds no secret,
// but one line: "ssh-agent", the key as the roster has it, and the agent's socket.
type agentKey struct {
	sshagent.Key
	verifier string
}

const agentPrefix = "ssh-agent "

func (k agentKey) Verifier() string { return k.verifier }

// ReadAuthoritySigner reads the file of an authority's key, wherever its secret is. It
// does not ask an agent, which may be started later.
func ReadAuthoritySigner(path string) (cosign.AuthoritySigner, error) {
	return readSecret(path, func(text string) (cosign.AuthoritySigner, error) {
		line, inAgent := strings.CutPrefix(text, agentPrefix)
		if !inAgent {
			return cosign.ParseAuthorityKey(text)
		}
		verifier, socket, _ := strings.Cut(line, " ")
		if _, err := note.NewVerifier(verifier); err != nil || !filepath.IsAbs(socket) {
			return nil, errors.New("want one line: ssh-agent, the key as the roster has it, and the absolute path of the agent's socket")
		}
		material, _ := base64.StdEncoding.DecodeString(strings.SplitN(verifier, "+", 3)[2]) // the algorithm's byte, then the key
		return agentKey{sshagent.Key{Socket: socket, PublicKey: material[1:]}, verifier}, nil
	})
}

// NamesAgentKey reports whether the file at path only names a key that an agent has.
func NamesAgentKey(path string) bool {
	key, err := ReadAuthoritySigner(path)
	_, inAgent := key.(agentKey)
	return err == nil && inAgent
}

// A KeySource says where a new key for the authority comes from. The zero value is chance.
type KeySource struct {
	Agent      string // the socket of an ssh-agent that has the key
	PublicFile string // which of its keys that is, if it has several
}

// Create writes the file of a key with that name, and returns the key as a roster has it.
func (s KeySource) Create(path, name string) (verifier string, err error) {
	verifier, file, err := s.Key(name)
	if err != nil {
		return "", err
	}
	return verifier, WriteSecret(path, file)
}

// Key returns a key with that name as a roster has it, and the text of its file.
func (s KeySource) Key(name string) (verifier, file string, err error) {
	fresh, err := cosign.GenerateAuthorityKey(rand.Reader, name) // this also judges the name
	switch {
	case err != nil:
		return "", "", err
	case s.Agent == "" && s.PublicFile != "":
		return "", "", errors.New("--ssh-key names a key in an agent: give its socket with --ssh-agent")
	case s.Agent == "":
		return fresh.Verifier(), fresh.Secret(), nil
	}
	var public []byte
	if s.PublicFile != "" {
		if public, err = userfile.Text(s.PublicFile, userfile.Small); err != nil {
			return "", "", err
		}
	}
	socket, err := filepath.Abs(s.Agent)
	if err != nil {
		return "", "", err
	}
	key, err := sshagent.Find(socket, public)
	if err != nil {
		return "", "", err
	}
	if err := sshagent.Try(key, []byte(signer.ProbeMessage)); err != nil {
		return "", "", fmt.Errorf("that key cannot be the authority's: %w", err)
	}
	if verifier, err = note.NewEd25519VerifierKey(name, key.PublicKey); err != nil {
		return "", "", err
	}
	return verifier, fmt.Sprint(agentPrefix, verifier, " ", socket), nil
}

// Holds reports whether the key is asked for at that source's agent.
func (s KeySource) Holds(key cosign.AuthoritySigner) bool {
	k, inAgent := key.(agentKey)
	socket, err := filepath.Abs(s.Agent)
	return inAgent && err == nil && k.Socket == socket
}
