package escrow

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/wire"
)

// pageSize is the mean size of a page.
const pageSize = 4 << 10

// A key encrypts escrows. Witnesses learn their size and when they change, but no name, scope or hash of a token.
type key [32]byte

// KeyMessage is signed by the authority's key to make a [key], so that may be in an ssh-agent. The signature
// is shown to nobody. It must be the same each time, as RFC 8032 has it: [Keys] gives no other.
func KeyMessage(origin string) []byte { return []byte("halden-escrow-key/v1\n" + origin) }

// keyFrom makes a key of that signature, or nil of none.
func keyFrom(signature []byte) *key {
	if signature == nil {
		return nil
	}
	return new(key(sha256.Sum256(signature)))
}

func (k *key) derive(purpose string, parts ...[]byte) []byte {
	mac := hmac.New(sha256.New, k[:])
	mac.Write([]byte(purpose))
	for _, p := range parts {
		mac.Write(append(binary.AppendUvarint(nil, uint64(len(p))), p...))
	}
	return mac.Sum(nil)
}

func (k *key) aead() cipher.AEAD {
	block, _ := aes.NewCipher(k.derive("cipher\n")) // neither fails with 32 bytes
	aead, _ := cipher.NewGCM(block)
	return aead
}

// seal takes its nonce from what it seals, so the same text always gives the same bytes.
func (k *key) seal(text, context []byte) []byte {
	aead := k.aead()
	nonce := k.derive("nonce\n", text, context)[:aead.NonceSize()]
	return aead.Seal(slices.Clone(nonce), nonce, text, context)
}

func (k *key) open(sealed, context []byte) ([]byte, bool) {
	aead := k.aead()
	if len(sealed) < aead.NonceSize() {
		return nil, false
	}
	text, err := aead.Open(nil, sealed[:aead.NonceSize()], sealed[aead.NonceSize():], context)
	return text, err == nil
}

// A page is some of the entries that make up the orders.
type page [][]byte

func (p *page) Code(c *wire.Codec) {
	wire.List(c, (*[][]byte)(p), MaxBytes, func(entry *[]byte) { c.Bytes(entry, MaxBytes) })
}

// paginate puts the pages of some entries in b, with their table of contents, and returns the digest of that.
// Whether a page ends after an entry depends on that entry alone, so to add or remove one changes one page or two.
// One also ends with each kind of entry, which its first byte gives: the few that every order changes then take no others along.
func (k *key) paginate(entries [][]byte, b blobs) cosign.Digest {
	var table contents
	for first, i := 0, 0; i < len(entries); i++ {
		if i == len(entries)-1 || !bytes.HasPrefix(entries[i+1], entries[i][:min(1, len(entries[i]))]) ||
			int(binary.BigEndian.Uint16(k.derive("cut\n", entries[i]))%pageSize) < len(entries[i]) {
			table, first = append(table, b.add(k.seal(wire.Marshal(new(page(entries[first:i+1]))), nil))), i+1
		}
	}
	return b.add(wire.Marshal(&table))
}

// entries is the inverse of paginate, for a download that is whole.
func (k *key) entries(d *download) (entries [][]byte, ok bool) {
	for _, digest := range d.table {
		var p page
		if text, ok := k.open(d.got[digest], nil); !ok || wire.Unmarshal(text, &p) != nil {
			return nil, false
		}
		entries = append(entries, p...)
	}
	return entries, true
}

func (b blobs) add(data []byte) cosign.Digest {
	d := cosign.DigestOf(data)
	b[d] = data
	return d
}

// sealed returns what a label's seals vouch for.
func sealed(l wire.Label) []byte {
	l.Seals = nil
	return l.Unsigned()
}

// unseal returns the key of a label's pages. It reports false unless whoever made the label had k.
func (k *key) unseal(l *wire.Label) (pages key, ok bool) {
	for _, seal := range l.Seals {
		if text, ok := k.open(seal, sealed(*l)); ok && len(text) == len(pages) {
			return key(text), true
		}
	}
	return key{}, false
}

// vouchesFor reports whether whoever made a label had k, even if its seal is an empty one.
func (k *key) vouchesFor(l *wire.Label) bool {
	return slices.ContainsFunc(l.Seals, func(seal []byte) bool {
		_, ok := k.open(seal, sealed(*l))
		return ok
	})
}

// opensTwice reports whether the next key's seal has the key of the pages too.
func opensTwice(l *wire.Label) bool { return len(l.Seals) == 2 && len(l.Seals[1]) == len(l.Seals[0]) }

// Keys makes the keys of escrows from the authority's. Each function returns nil until its signature is ready.
type Keys struct {
	Sign     func(*cosign.Roster, []byte) []byte // with a roster's authority
	SignNext func([]byte) []byte                 // with a key that is not in office yet, if there is one

	made map[string]*key // by the authority's key that they come from
}

func (k *Keys) of(roster *cosign.Roster) *key {
	if k.made == nil {
		k.made = map[string]*key{}
	}
	if k.made[roster.Authority] == nil {
		k.made[roster.Authority] = keyFrom(k.Sign(roster, KeyMessage(roster.Origin)))
	}
	return k.made[roster.Authority]
}

func (k *Keys) next(origin string) *key { return keyFrom(k.SignNext(KeyMessage(origin))) }

// Ready reports whether escrows of that roster can be opened and sealed.
func (k *Keys) Ready(roster *cosign.Roster) bool { return k.of(roster) != nil }

// Sample returns a value that only the same key gives, or zero until that is ready. It reveals nothing.
func (k *Keys) Sample(roster *cosign.Roster) (sample [16]byte) {
	if own := k.of(roster); own != nil {
		copy(sample[:], own.derive("sample\n"))
	}
	return sample
}

// NextVouches reports whether whoever made l had the next key. It is not sure until that key has signed.
func (k *Keys) NextVouches(origin string, l *wire.Label) (vouches, sure bool) {
	next := k.next(origin)
	return next != nil && next.vouchesFor(l), next != nil
}
