package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/core"
	"halden.example/halden/internal/wire"
)

// An identity proves who this node is, and decides whom it believes.
//
// A TLS certificate here is only an envelope for a name and a key. The handshake
// proves that the sender holds the key, and the roster says whose key it is.
type identity struct {
	self         core.Peer
	certificates []tls.Certificate // one for each key
	rosters      atomic.Pointer[[]*cosign.Roster]
	refused      atomic.Uint64
}

func newIdentity(self core.Peer, keys []ed25519.PrivateKey) (*identity, error) {
	id := &identity{self: self}
	id.rosters.Store(new([]*cosign.Roster))
	template := &x509.Certificate{Subject: pkix.Name{CommonName: string(self)}}
	for _, key := range keys {
		der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		if err != nil {
			return nil, fmt.Errorf("making the TLS certificate: %w", err)
		}
		id.certificates = append(id.certificates, tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key})
	}
	return id, nil
}

// certificate returns that of the key which the first roster to list one has.
func (id *identity) certificate() (*tls.Certificate, error) {
	for _, r := range *id.rosters.Load() {
		for i, c := range id.certificates {
			if keyOf(r, id.self).Equal(c.PrivateKey.(ed25519.PrivateKey).Public()) {
				return &id.certificates[i], nil
			}
		}
	}
	return &id.certificates[0], nil
}

// key returns the key of [identity.certificate].
func (id *identity) key() ed25519.PrivateKey {
	c, _ := id.certificate()
	return c.PrivateKey.(ed25519.PrivateKey)
}

// signed reports whether an admitted key of name has signed text.
func (id *identity) signed(name core.Peer, text, signature []byte) bool {
	return slices.ContainsFunc(*id.rosters.Load(), func(r *cosign.Roster) bool {
		key := keyOf(r, name)
		return key != nil && ed25519.Verify(key, text, signature)
	})
}

// keyOf returns the key that r gives to name, or nil.
func keyOf(r *cosign.Roster, name core.Peer) ed25519.PublicKey {
	if name.IsReplica() {
		return r.AuthorityKey()
	}
	if i, ok := r.Index(string(name)); ok {
		return r.Witnesses[i].TransportKey
	}
	return nil
}

// claim returns who the far end of a handshake says that it is.
func claim(s tls.ConnectionState) (core.Peer, ed25519.PublicKey, error) {
	if len(s.PeerCertificates) == 1 {
		c := s.PeerCertificates[0]
		if key, ok := c.PublicKey.(ed25519.PublicKey); ok && len(c.Subject.CommonName) <= wire.MaxName {
			return core.Peer(c.Subject.CommonName), key, nil
		}
	}
	return "", nil, errors.New("its certificate is not a node's")
}

// check returns an error unless an admitted roster gives key to name.
func (id *identity) check(name core.Peer, key ed25519.PublicKey) error {
	for _, r := range *id.rosters.Load() {
		if keyOf(r, name).Equal(key) {
			return nil
		}
	}
	return fmt.Errorf("%q is not in the roster with that key", name)
}

// config admits want, or any node of the rosters if want is empty.
func (id *identity) config(want core.Peer) *tls.Config {
	return &tls.Config{
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.certificate() },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.certificate() },
		NextProtos:           []string{wire.Protocol},
		MinVersion:           tls.VersionTLS13,
		// Everything that nodes say is public, so a post-quantum key exchange
		// would protect nothing, and its hello takes two packets.
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert,
		InsecureSkipVerify:     true, // the roster takes the place of certificate authorities
		VerifyConnection: func(s tls.ConnectionState) error {
			name, key, err := claim(s)
			if err == nil {
				err = id.check(name, key)
			}
			if err == nil && want != "" && name != want {
				err = fmt.Errorf("the node at that address calls itself %q", name)
			}
			if err != nil && want == "" {
				id.refused.Add(1)
			}
			return err
		},
	}
}
