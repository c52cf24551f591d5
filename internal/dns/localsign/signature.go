package localsign

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/snapshot"
)

// Anyone can fetch a local signature through the resolver. A registry could log a record for a few
// seconds, fetch its signature, and replay that later. So nothing that is signed here lasts over five minutes.
const (
	lifetime = 300 // seconds from the start of the period in which a signature is made, to its expiry
	period   = 60  // seconds for which the same records get the same signature
	maxTTL   = lifetime - period
	// backdating allows for a resolver whose clock is behind.
	backdating = 300
)

var be = binary.BigEndian

// signatures are the latest, each in the slot that its digest names.
type signatures [4096]atomic.Pointer[signature]

type signature struct {
	digest [sha256.Size]byte
	data   []byte // of the RRSIG record
}

// sign returns the signature of an RRset whose records all have one TTL.
func (k *Key) sign(apex, owner snapshot.Name, records []snapshot.Record, now time.Time) (snapshot.Record, error) {
	rrtype, ttl, start := records[0].Type, records[0].TTL, uint32(now.Unix()/period*period)
	data := be.AppendUint16(make([]byte, 0, 18+len(apex)+64), rrtype)
	data = append(data, dns.ECDSAP256SHA256, labelsOf(owner))
	data = be.AppendUint32(data, ttl)
	data = be.AppendUint32(data, start+lifetime)
	data = be.AppendUint32(data, start-backdating)
	data = be.AppendUint16(data, k.tag)
	data = append(data, apex...)

	digest := sha256.Sum256(zone.SignedBytes(slices.Clip(data), owner, records))
	slot := &k.made[int(be.Uint16(digest[:]))%len(k.made)]
	made := slot.Load()
	if made == nil || made.digest != digest {
		r, s, err := ecdsa.Sign(rand.Reader, k.private, digest[:])
		if err != nil {
			return snapshot.Record{}, err
		}
		data = append(data, r.FillBytes(make([]byte, 32))...)
		data = append(data, s.FillBytes(make([]byte, 32))...)
		made = &signature{digest, data}
		slot.Store(made)
	}
	return snapshot.Record{Type: dns.TypeRRSIG, TTL: ttl, Data: made.data}, nil
}

// labelsOf counts a name's labels, less the star of a wildcard (RFC 4034, section 3.1.3).
func labelsOf(name snapshot.Name) (count byte) {
	if strings.HasPrefix(string(name), "\x01*") {
		name = name.Parent()
	}
	for ; len(name) > 1; name = name.Parent() {
		count++
	}
	return count
}
