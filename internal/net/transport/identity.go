package transport

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// The transport's files spare a restarted node a round trip, and a restarted replica
// the need for its signer. Whatever is in them is verified, and can be made or fetched
// again, so they are not synced and a failure to write them is ignored.
const (
	keyFile         = "transport.key" // a replica's: the seed of its key, then its credential
	credentialsFile = "credentials"   // of other replicas
)

func (t *Transport) readFile(name string) (data []byte) {
	if t.dir != "" {
		data, _ = os.ReadFile(filepath.Join(t.dir, name))
	}
	return data
}

// writeFile calls content under a lock, so that the newest is written last.
func (t *Transport) writeFile(name string, content func() []byte) {
	t.files.Lock()
	defer t.files.Unlock()
	select {
	case <-t.closed:
	default:
		if t.dir != "" {
			os.WriteFile(filepath.Join(t.dir, name), content(), 0o600)
		}
	}
}

// credentials is the content of credentialsFile.
type credentials []credential

func (m *credentials) Code(c *wire.Codec) {
	wire.List(c, (*[]credential)(m), maxCredentials, func(each *credential) { each.Code(c) })
}

// takeIdentity returns a replica's transport key, which is new unless its folder has
// one, and keeps a credential for it until the transport is closed.
func (t *Transport) takeIdentity(signers []crypto.Signer) ed25519.PrivateKey {
	var saved credential
	seed, data := make([]byte, ed25519.SeedSize), t.readFile(keyFile)
	if n := copy(seed, data); wire.Unmarshal(data[n:], &saved) != nil || saved.peer() != t.self {
		rand.Read(seed)
	}
	key := ed25519.NewKeyFromSeed(seed)
	own := &credential{name: string(t.self), key: [ed25519.PublicKeySize]byte(key.Public().(ed25519.PublicKey))}
	saved.name, saved.key = own.name, own.key // what was signed for another no longer verifies
	for _, signer := range signers {
		own.endorsements = append(own.endorsements, saved.endorsedBy(signer.Public().(ed25519.PublicKey)))
	}
	t.credential.Store(own)
	for i, signer := range signers {
		go t.keepEndorsed(i, signer, seed) // each on its own, for one may hang
	}
	return key
}

// keepEndorsed looks every second, for the date may be set at any time, and no timer notices that.
func (t *Transport) keepEndorsed(i int, signer crypto.Signer, seed []byte) {
	for {
		now := time.Now()
		if left := t.credential.Load().endorsements[i].left(now); left < credentialLasts-renewAfter || left > credentialLasts {
			if err := t.endorse(i, signer, now); err != nil {
				t.warn("the authority's key cannot vouch for this replica's transport key", "error", err, "time_left", max(left, 0).Round(time.Hour))
			} else {
				t.writeFile(keyFile, func() []byte { return slices.Concat(seed, wire.Marshal(t.credential.Load())) })
			}
		}
		select {
		case <-t.closed:
			return
		case <-time.After(time.Second):
		}
	}
}

func (t *Transport) endorse(i int, signer crypto.Signer, now time.Time) error {
	e := endorsement{expires: now.Add(credentialLasts).Unix()}
	text := t.credential.Load().text(e.expires)
	signature, err := signer.Sign(nil, text, crypto.Hash(0))
	if err != nil {
		return err
	}
	if !ed25519.Verify(signer.Public().(ed25519.PublicKey), text, signature) {
		return errors.New("the signer made a signature that does not verify")
	}
	copy(e.signature[:], signature)
	for {
		old := t.credential.Load()
		next := &credential{old.name, old.key, slices.Clone(old.endorsements)}
		if next.endorsements[i] = e; t.credential.CompareAndSwap(old, next) {
			return nil
		}
	}
}
