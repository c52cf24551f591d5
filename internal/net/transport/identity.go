package transport

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"halden.example/halden/internal/protocol/wire"
)

// The transport's files spare a restarted node a round trip. They hold no secret. Whatever is in them
// is verified, and can be made or fetched again, so they are not synced and a failure to write them is ignored.
const (
	keyFile         = "transport.key" // a replica's salt.
	credentialsFile = "credentials"   // of other replicas

	saltSize = 16
	// signerWait is how long a start waits for the signature that gives the replica its last key again.
	signerWait = time.Second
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

// takeIdentity returns a replica's transport key, and keeps a credential for it until the
// transport is closed.
//
// No copy of the folder may speak for the replica. So the key is only in memory, and comes from the
// authority's signature of the folder's salt. While there is a next signer, it is drawn at each
// start, or a thief of both the folder and the old key could make one that the next has vouched for.
func (t *Transport) takeIdentity(signers []crypto.Signer) ed25519.PrivateKey {
	salt := t.readFile(keyFile)
	if len(salt) != saltSize {
		salt = random(saltSize)
		t.writeFile(keyFile, func() []byte { return salt })
	}
	seed := random(ed25519.SeedSize)
	if len(signers) == 1 {
		select {
		case seed = <-t.seedFrom(signers[0], salt):
		case <-time.After(signerWait):
		}
	}
	t.credential.Store(&credential{string(t.self), publicOf(seed), make([]endorsement, len(signers))})
	for i, signer := range signers {
		go t.keepEndorsed(i, signer) // each on its own, for one may hang
	}
	return ed25519.NewKeyFromSeed(seed)
}

// seedFrom yields the seed for a salt, or any seed if the signer fails. The signature is shown to nobody.
func (t *Transport) seedFrom(signer crypto.Signer, salt []byte) <-chan []byte {
	seed := make(chan []byte, 1)
	go func() {
		signature, err := signer.Sign(nil, fmt.Appendf(nil, "halden-transport-seed/v1\nreplica %q\nsalt %x\n", t.self, salt), crypto.Hash(0))
		if err != nil {
			signature = random(ed25519.SignatureSize)
		}
		hash := sha256.Sum256(signature)
		seed <- hash[:]
	}()
	return seed
}

func random(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func publicOf(seed []byte) [ed25519.PublicKeySize]byte {
	return [ed25519.PublicKeySize]byte(ed25519.NewKeyFromSeed(seed).Public().(ed25519.PublicKey))
}

// keepEndorsed looks every second, for the date may be set at any time, and no timer notices that.
// It also renews when a peer has refused the credential: that may have been dated by a wrong clock, and peers
// change keys only on a newer word. Anyone can claim a refusal, so that draws one signature in renewRefusedAfter.
func (t *Transport) keepEndorsed(i int, signer crypto.Signer) {
	var answered uint64 // of t.refusals
	for {
		now, e, refusals := time.Now(), t.credential.Load().endorsements[i], t.refusals.Load()
		due := !e.madeWithin(renewAfter, now)
		if due || refusals != answered && !e.madeWithin(renewRefusedAfter, now) {
			if err := t.endorse(i, signer, now); err != nil {
				t.warn("the authority's key cannot vouch for this replica's transport key", "error", err, "time_left", max(e.left(now), 0).Round(time.Hour))
			} else {
				answered = refusals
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
