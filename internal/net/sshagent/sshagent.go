// Package sshagent signs with an Ed25519 key that stays in an ssh-agent, and so
// perhaps in an HSM. An agent signs the bytes that it is given, and its Ed25519
// signatures are plain ones, so they serve for stamps and certificates as they are.
package sshagent

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"
)

// timeout ends a request to an agent that hangs. A replica gives up on it sooner.
const timeout = 2 * time.Second

// A Key is a [crypto.Signer]. Each request has a connection of its own, so an agent
// that is started again is found again.
type Key struct {
	Socket    string
	PublicKey ed25519.PublicKey
}

func ask(socket string, request func(agent.Agent) error) error {
	conn, err := net.DialTimeout("unix", socket, timeout)
	if err == nil {
		defer conn.Close()
		deadline := time.Now().Add(timeout)
		conn.SetDeadline(deadline)
		heard := &io.LimitedReader{R: conn, N: math.MaxInt64}
		err = request(agent.NewClient(struct {
			io.Reader
			io.Writer
		}{heard, conn}))
		if err != nil && heard.N == math.MaxInt64 && time.Now().Before(deadline) {
			err = fmt.Errorf("%w: it hung up without an answer, as OpenSSH's does to every user but its own and root: run it as the same user as halden", err)
		}
	}
	if err != nil {
		return fmt.Errorf("the ssh-agent at %s: %w", socket, err)
	}
	return nil
}

// Find returns an agent's Ed25519 key: the one in a file such as ssh-keygen's .pub, or if
// that is nil, the only one.
func Find(socket string, publicFile []byte) (Key, error) {
	var wanted ssh.PublicKey
	if publicFile != nil {
		var err error
		if wanted, _, _, _, err = ssh.ParseAuthorizedKey(publicFile); err != nil {
			return Key{}, errors.New("the file is not an SSH public key")
		}
	}
	var found []Key
	err := ask(socket, func(a agent.Agent) error {
		keys, err := a.List()
		for _, k := range keys {
			parsed, err := ssh.ParsePublicKey(k.Blob)
			if err == nil && k.Type() == ssh.KeyAlgoED25519 && (wanted == nil || bytes.Equal(wanted.Marshal(), k.Blob)) {
				found = append(found, Key{socket, parsed.(ssh.CryptoPublicKey).CryptoPublicKey().(ed25519.PublicKey)})
			}
		}
		return err
	})
	switch {
	case err != nil:
		return Key{}, err
	case len(found) == 0:
		return Key{}, fmt.Errorf("the ssh-agent at %s holds no such Ed25519 key: add it with ssh-add", socket)
	case len(found) > 1:
		return Key{}, fmt.Errorf("the ssh-agent at %s holds %d Ed25519 keys: name the public file of one with --ssh-key", socket, len(found))
	}
	return found[0], nil
}

// Public implements [crypto.Signer].
func (k Key) Public() crypto.PublicKey { return k.PublicKey }

// Sign implements [crypto.Signer]. It verifies what the agent returns: a false signature
// in a certificate would be served, and refused by every client.
func (k Key) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) (signature []byte, err error) {
	public, err := ssh.NewPublicKey(k.PublicKey)
	if err != nil {
		return nil, err
	}
	err = ask(k.Socket, func(a agent.Agent) error {
		s, err := a.Sign(public, message)
		if err != nil {
			return err
		}
		if !ed25519.Verify(k.PublicKey, message, s.Blob) {
			return errors.New("its signature is false")
		}
		signature = s.Blob
		return nil
	})
	return signature, err
}

// ErrVaries is what [Try] says of a signer that draws a new nonce each time. The authority derives a secret from a signature, and cannot use that.
var ErrVaries = errors.New("its signatures of one message differ, and RFC 8032's do not")

// Try has a key sign a message twice.
func Try(key crypto.Signer, message []byte) error {
	first, err := key.Sign(nil, message, crypto.Hash(0))
	if err != nil {
		return err
	}
	second, err := key.Sign(nil, message, crypto.Hash(0))
	if err == nil && !bytes.Equal(first, second) {
		return ErrVaries
	}
	return err
}
