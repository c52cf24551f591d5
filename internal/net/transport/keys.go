package transport

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"maps"
	"slices"
	"sync"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/chacha20poly1305"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
)

// A keyring works out the keys that this node shares with others.
//
// The roster gives every node an Ed25519 key, and the same point is an X25519 key.
// So two nodes can each compute a secret from their own key and the roster, as in
// NaCl's box. That gives no forward secrecy, which would protect nothing here: all
// that nodes say is public.
type keyring struct {
	self core.Peer
	own  []ownKey

	mu      sync.Mutex
	rosters []*cosign.Roster
	// Anyone can claim a name, so the arithmetic is done once for each key.
	secrets map[keyPair]secret
}

type ownKey struct {
	public ed25519.PublicKey
	scalar *ecdh.PrivateKey
}

// A keyPair is one of this node's keys, by its place in own, and one of a peer's.
// There is more than one for a peer only around a handover that changes a key.
type keyPair struct {
	own    int
	theirs [ed25519.PublicKeySize]byte
}

type secret struct {
	owner core.Peer // of keyPair.theirs
	bytes []byte    // nil if that key is of no use
}

// A sharedKey seals the packets for one peer, and opens those from it.
type sharedKey struct {
	keyPair
	seals, opens cipher.AEAD
	offered      bool // the peer can be expected to know this node's half
}

func newKeyring(self core.Peer, keys []ed25519.PrivateKey) *keyring {
	k := &keyring{self: self, secrets: map[keyPair]secret{}}
	for _, key := range keys {
		expanded := sha512.Sum512(key.Seed())                   // as in RFC 8032
		scalar, _ := ecdh.X25519().NewPrivateKey(expanded[:32]) // any 32 bytes will do
		k.own = append(k.own, ownKey{key.Public().(ed25519.PublicKey), scalar})
	}
	return k
}

func (k *keyring) admit(rosters []*cosign.Roster) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.rosters = rosters
	maps.DeleteFunc(k.secrets, func(pair keyPair, s secret) bool { return !k.lists(s.owner, pair.theirs[:]) })
}

func (k *keyring) lists(name core.Peer, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(k.rosters, func(r *cosign.Roster) bool { return keyOf(r, name).Equal(key) })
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

// sharedWith returns the keys for a peer: none unless an admitted roster lists it.
// The first is made of the keys that the foremost rosters give to the two ends.
func (k *keyring) sharedWith(name core.Peer) (keys []sharedKey) {
	k.mu.Lock()
	defer k.mu.Unlock()
	listed := func(own ownKey) bool { return k.lists(k.self, own.public) }
	unlisted := !slices.ContainsFunc(k.own, listed) // perhaps it is in a roster that it has yet to see
	foremost := k.foremost()
	for _, r := range k.rosters {
		theirs := keyOf(r, name)
		if theirs == nil || name == k.self {
			continue
		}
		for j := range k.own {
			i := (foremost + j) % len(k.own)
			pair := keyPair{i, [ed25519.PublicKeySize]byte(theirs)}
			if slices.ContainsFunc(keys, func(key sharedKey) bool { return key.keyPair == pair }) {
				continue
			}
			if s := k.secretOf(pair, name); s != nil {
				keys = append(keys, sharedKey{pair, derive(s, k.self, name), derive(s, name, k.self), unlisted || listed(k.own[i])})
			}
		}
	}
	return keys
}

// foremost returns the place in own of the key that the earliest of the rosters lists.
func (k *keyring) foremost() int {
	for _, r := range k.rosters {
		if i := slices.IndexFunc(k.own, func(own ownKey) bool { return own.public.Equal(keyOf(r, k.self)) }); i >= 0 {
			return i
		}
	}
	return 0
}

func (k *keyring) secretOf(pair keyPair, owner core.Peer) []byte {
	s, known := k.secrets[pair]
	if !known {
		s.owner = owner
		if point, err := new(edwards25519.Point).SetBytes(pair.theirs[:]); err == nil {
			public, _ := ecdh.X25519().NewPublicKey(point.BytesMontgomery())
			s.bytes, _ = k.own[pair.own].scalar.ECDH(public) // it refuses a point of low order
		}
		k.secrets[pair] = s
	}
	return s.bytes
}

// derive returns the key for one direction. The names keep a packet from being
// reflected, and tell the replicas apart, who all hold one key.
func derive(secret []byte, from, to core.Peer) cipher.AEAD {
	// Neither call can fail for a key of this size.
	key, _ := hkdf.Key(sha256.New, secret, []byte(wire.Protocol), string(from+"\n"+to), chacha20poly1305.KeySize)
	aead, _ := chacha20poly1305.NewX(key)
	return aead
}
