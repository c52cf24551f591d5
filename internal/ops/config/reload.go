package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"halden.example/halden/internal/userfile"
)

// rereadAfter is how soon a secret that has been replaced takes effect.
const rereadAfter = time.Second

// rereading returns a function that gives what read last did, and calls that again
// when rereadAfter has passed. read gets its last result.
func rereading[T any](first T, read func(last T) T) func() T {
	var mu sync.Mutex
	value, readAt := first, time.Now()
	return func() T {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(readAt) >= rereadAfter {
			value, readAt = read(value), time.Now()
		}
		return value
	}
}

// WatchToken returns a function that gives the token which is in a file now. If the file has gone, or
// holds no token, that is "": whoever did that meant to revoke it. A file that cannot be read says nothing
// of the token, and the function gives the error. Neither stops a start.
func WatchToken(path string, log *slog.Logger) func() (string, error) {
	type reading struct {
		token string
		err   error
	}
	const unread = "the main token cannot be read, and lets nobody in"
	first, err := ReadToken(path)
	if err != nil {
		log.Error(unread, "error", err)
	}
	present := rereading(reading{first, unlessRevoked(err)}, func(last reading) reading {
		token, err := ReadToken(path)
		if err != nil && last.token != "" {
			log.Error(unread, "error", err)
		} else if token != last.token && last.err == nil {
			log.Info("the main token has been replaced")
		}
		return reading{token, unlessRevoked(err)}
	})
	return func() (string, error) { r := present(); return r.token, r.err }
}

// CheckSecrets returns what a replica that started now would find wrong with its main token or its TLS files.
func (c *Replica) CheckSecrets() error {
	_, err := ReadToken(c.Token)
	if err = unlessRevoked(err); err == nil && c.HTTPS.Listen != "" {
		_, err = c.HTTPS.read()
	}
	return err
}

// unlessRevoked returns an error of [ReadToken], unless it shows that there is no token.
func unlessRevoked(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errNoToken) {
		return nil
	}
	return err
}

// HTTPS is a second address for clients, with TLS. It is optional.
//
// It keeps tokens secret on their way. It is off because it needs a certificate, and readers verify what they get
// without it. Set it if tokens come from other machines and no proxy adds TLS. Neither gain nor cost was measured, and
// there is no journal entry.
type HTTPS struct {
	Listen      string `toml:"listen"`
	Certificate string `toml:"certificate"` // the file of the chain, in PEM
	Key         string `toml:"key"`         // the file of its key, in PEM
}

func (h HTTPS) read() (*tls.Certificate, error) {
	chain, err := userfile.Text(h.Certificate, userfile.Small)
	if err != nil {
		return nil, fmt.Errorf("https.certificate: %w", err)
	}
	pair, err := readSecret(h.Key, func(key string) (tls.Certificate, error) { return tls.X509KeyPair(chain, []byte(key)) })
	if err != nil {
		return nil, fmt.Errorf("https.key: %w", err)
	}
	return &pair, nil
}

// Watch returns the settings of a server that takes up a renewed certificate by itself.
// While the two files do not match, as they may between two writes, it keeps the old.
func (h HTTPS) Watch(log *slog.Logger) (*tls.Config, error) {
	first, err := h.read()
	if err != nil {
		return nil, err
	}
	present := rereading(first, func(last *tls.Certificate) *tls.Certificate {
		next, err := h.read()
		if err != nil {
			log.Warn("keeping the TLS certificate that was read earlier", "error", err)
			return last
		}
		return next
	})
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return present(), nil }}, nil
}
