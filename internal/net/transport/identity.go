package transport

import (
	"bytes"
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
	keyFile         = "transport.key"    // a replica's: the seed of its key, then its credential
	originFile      = "transport.origin" // the public half of that key, then the authority's key under which it was made
	credentialsFile = "credentials"      // of other replicas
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
// No copy of the folder may outlast a change of the authority's key. So a saved transport key
// is used only with the one signer under which it was made. While there is a next signer, each
// start makes a new transport key, and does not save it. Earlier releases kept the key through a
// change, and noted no origin, so a key of theirs is replaced.
func (t *Transport) takeIdentity(signers []crypto.Signer) ed25519.PrivateKey {
	changing := len(signers) != 1
	seed, saved := make([]byte, ed25519.SeedSize), endorsement{}
	if !changing {
		saved = t.readIdentity(seed, signers[0])
	}
	endorsements := []endorsement{saved}
	if saved == (endorsement{}) {
		rand.Read(seed)
		endorsements = make([]endorsement, len(signers))
	}
	t.credential.Store(&credential{string(t.self), publicOf(seed), endorsements})
	save := func() {
		if changing { // peers now refuse the saved key, with which an earlier release would go on
			t.writeFile(keyFile, func() []byte { return nil })
			return
		}
		t.writeFile(originFile, func() []byte { return originOf(seed, signers[0]) })
		t.writeFile(keyFile, func() []byte { return slices.Concat(seed, wire.Marshal(t.credential.Load())) })
	}
	for i, signer := range signers {
		go t.keepEndorsed(i, signer, save) // each on its own, for one may hang
	}
	return ed25519.NewKeyFromSeed(seed)
}

// readIdentity fills in the saved seed, and returns the signer's endorsement of it, if it was made under that signer.
func (t *Transport) readIdentity(seed []byte, signer crypto.Signer) endorsement {
	var saved credential
	data := t.readFile(keyFile)
	if n := copy(seed, data); wire.Unmarshal(data[n:], &saved) != nil || !bytes.Equal(t.readFile(originFile), originOf(seed, signer)) {
		return endorsement{}
	}
	saved.name, saved.key = string(t.self), publicOf(seed) // what was signed for another no longer verifies
	return saved.endorsedBy(signer.Public().(ed25519.PublicKey))
}

func originOf(seed []byte, signer crypto.Signer) []byte {
	key := publicOf(seed)
	return append(key[:], signer.Public().(ed25519.PublicKey)...)
}

func publicOf(seed []byte) [ed25519.PublicKeySize]byte {
	return [ed25519.PublicKeySize]byte(ed25519.NewKeyFromSeed(seed).Public().(ed25519.PublicKey))
}

// keepEndorsed looks every second, for the date may be set at any time, and no timer notices that.
// It also renews at the start, and when a peer has refused the credential: the key may come from a backup,
// or have been dated by a wrong clock, and peers change keys only on a newer word. Anyone can claim
// a refusal, so that draws no write, and one signature in renewRefusedAfter.
func (t *Transport) keepEndorsed(i int, signer crypto.Signer, save func()) {
	var saved endorsement // by this process
	var answered uint64   // of t.refusals
	for {
		now, e, refusals := time.Now(), t.credential.Load().endorsements[i], t.refusals.Load()
		due := !saved.madeWithin(renewAfter, now) || !e.madeWithin(renewAfter, now)
		if due || refusals != answered && !e.madeWithin(renewRefusedAfter, now) {
			if err := t.endorse(i, signer, now); err != nil {
				t.warn("the authority's key cannot vouch for this replica's transport key", "error", err, "time_left", max(e.left(now), 0).Round(time.Hour))
			} else if answered = refusals; due {
				saved = t.credential.Load().endorsements[i]
				save()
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
