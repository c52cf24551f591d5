package transport

import (
	"cmp"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"maps"
	"slices"
	"sync"
	"time"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/chacha20poly1305"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
)

// A keyring works out the keys that this node shares with others.
//
// Every node has an Ed25519 key: a witness's is in the roster, and a replica's in its
// credential. The same point is an X25519 key, so two nodes can each compute a secret
// from their own key and the other's, as in NaCl's box. That gives no forward secrecy,
// which would protect nothing here: all that nodes say is public.
//
// Anyone can claim a name, so all arithmetic is done once and kept. The rosters and
// maxCredentials bound what is kept.
type keyring struct {
	self        core.Peer
	own         []ownKey
	soleVoucher ed25519.PublicKey // see [Config.SoleVoucher]

	mu          sync.Mutex
	rosters     []*cosign.Roster
	authorities []ed25519.PublicKey // that may vouch for a replica, newest first
	witnesses   map[id]core.Peer    // of all the rosters
	replicas    map[id]held
	secrets     map[keyPair]secret
	shared      map[id][]sharedKey // emptied whenever the fields above change
}

// maxCredentials is several times the replicas that an authority can have.
const maxCredentials = 64

// An id stands for a node's name in packets. It is a hash of the name, but for the
// lowest bit of its first byte, which is set for a replica.
type id [16]byte

func idOf(name core.Peer) id {
	hash := sha256.Sum256([]byte(name))
	if hash[0] &^= 1; name.IsReplica() {
		hash[0] |= 1
	}
	return id(hash[:])
}

func (i id) isReplica() bool { return i[0]&1 == 1 }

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
	k := &keyring{self: self, replicas: map[id]held{}, secrets: map[keyPair]secret{}, shared: map[id][]sharedKey{}}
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
	k.rosters, k.authorities, k.witnesses = rosters, authoritiesOf(rosters, k.self), map[id]core.Peer{}
	if k.soleVoucher != nil {
		k.authorities = []ed25519.PublicKey{k.soleVoucher}
	}
	for _, r := range rosters {
		for i := range r.Witnesses {
			k.witnesses[idOf(core.Witness(r, i))] = core.Witness(r, i)
		}
	}
	for i, h := range k.replicas {
		k.replicas[i] = judge(h.credential, k.authorities)
	}
	k.forget()
}

// authoritiesOf lists the keys that may vouch for a replica, newest first. A roster that
// comes after one of a later generation has retired. Witnesses still hear its authority,
// who may be waiting for their word on the handover. Replicas do not, or its key could
// still change the zone.
func authoritiesOf(rosters []*cosign.Roster, self core.Peer) (keys []ed25519.PublicKey) {
	var believed []*cosign.Roster
	for _, r := range rosters {
		if !self.IsReplica() || !slices.ContainsFunc(believed, func(before *cosign.Roster) bool { return before.Generation > r.Generation }) {
			believed = append(believed, r)
		}
	}
	slices.SortStableFunc(believed, func(a, b *cosign.Roster) int { return cmp.Compare(b.Generation, a.Generation) })
	for _, r := range believed {
		keys = append(keys, r.AuthorityKey())
	}
	return slices.CompactFunc(keys, func(a, b ed25519.PublicKey) bool { return a.Equal(b) })
}

// forget drops what was worked out from keys that are no longer admitted.
func (k *keyring) forget() {
	clear(k.shared)
	maps.DeleteFunc(k.secrets, func(pair keyPair, s secret) bool { return !k.lists(s.owner, pair.theirs[:]) })
}

// remember takes credentials that will be judged when rosters are admitted.
func (k *keyring) remember(all credentials) {
	for _, c := range all {
		if c.peer().IsReplica() {
			k.replicas[idOf(c.peer())] = held{credential: c}
		}
	}
}

// offer reports whether c is believed. It then replaces any other of its replica.
func (k *keyring) offer(c credential, now time.Time) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	h, i := judge(c, k.authorities), idOf(c.peer())
	if old, known := k.replicas[i]; !now.Before(h.believedUntil) || old.outdates(h, now) || !known && len(k.replicas) == maxCredentials {
		return false
	}
	k.replicas[i] = h
	delete(k.shared, i)
	return true
}

// expire drops the credentials that are no longer believed.
func (k *keyring) expire(now time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	before := len(k.replicas)
	if maps.DeleteFunc(k.replicas, func(_ id, h held) bool { return k.rosters != nil && !now.Before(h.believedUntil) }); len(k.replicas) < before {
		k.forget()
	}
}

// heldFor returns a replica's credential, or else one that is not believed.
func (k *keyring) heldFor(i id) held {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.replicas[i]
}

func (k *keyring) allCredentials() (all credentials) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, h := range k.replicas {
		all = append(all, h.credential)
	}
	return all
}

func (k *keyring) lists(name core.Peer, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(k.keysOf(name), func(listed ed25519.PublicKey) bool { return listed.Equal(key) })
}

// keysOf returns the keys that are admitted for name, the foremost roster's first.
func (k *keyring) keysOf(name core.Peer) (keys []ed25519.PublicKey) {
	if h, ok := k.replicas[idOf(name)]; ok && time.Now().Before(h.believedUntil) {
		return append(keys, h.key[:])
	}
	for _, r := range k.rosters {
		if i, ok := r.Index(string(name)); ok {
			keys = append(keys, r.Witnesses[i].TransportKey)
		}
	}
	return keys
}

// lookUp returns the name that i stands for and the keys for that peer, or nothing if
// it is not admitted. The first key is made of the foremost of the two ends' keys.
func (k *keyring) lookUp(i id) (core.Peer, []sharedKey) {
	k.mu.Lock()
	defer k.mu.Unlock()
	name := k.witnesses[i]
	if i.isReplica() {
		name = core.Peer(k.replicas[i].name)
	}
	keys, known := k.shared[i]
	if !known && name != "" && name != k.self {
		keys = k.deriveAll(name)
		k.shared[i] = keys
	}
	return name, keys
}

func (k *keyring) deriveAll(name core.Peer) (keys []sharedKey) {
	listed := func(own ownKey) bool { return k.lists(k.self, own.public) }
	unlisted := !slices.ContainsFunc(k.own, listed) // a replica, or in a roster that it has yet to see
	foremost := k.foremost()
	for _, theirs := range k.keysOf(name) {
		for j := range k.own {
			i := (foremost + j) % len(k.own)
			pair := keyPair{i, [ed25519.PublicKeySize]byte(theirs)}
			if slices.ContainsFunc(keys, func(key sharedKey) bool { return key.keyPair == pair }) {
				continue
			}
			if s := k.secretOf(pair, name); s != nil {
				keys = append(keys, sharedKey{pair, derive(s, k.self, name), derive(s, name, k.self), unlisted || listed(k.own[i]) || name.IsReplica()})
			}
		}
	}
	return keys
}

// foremost returns the place in own of the key that the earliest of the rosters lists.
func (k *keyring) foremost() int {
	for _, key := range k.keysOf(k.self) {
		if i := slices.IndexFunc(k.own, func(own ownKey) bool { return own.public.Equal(key) }); i >= 0 {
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

// derive returns the key for one direction. The names keep a packet from being reflected.
func derive(secret []byte, from, to core.Peer) cipher.AEAD {
	// Neither call can fail for a key of this size.
	key, _ := hkdf.Key(sha256.New, secret, []byte(packetFormat), string(from+"\n"+to), chacha20poly1305.KeySize)
	aead, _ := chacha20poly1305.NewX(key)
	return aead
}
