package cosign

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"
)

// An outside witness is one of c2sp.org/tlog-witness, and is in no roster. It sees no record, and vouches only that it has cosigned
// no other log of that origin. Its cosignatures (c2sp.org/tlog-cosignature) are further lines of a certificate, which only a [Policy] reads.

const (
	cosignatureAlgorithm = 4
	cosignatureSize      = timeSize + ed25519.SignatureSize
	// MaxCosignatures is how many a certificate keeps.
	MaxCosignatures = 64
	// A cosignature may be so much older than the stamp. Otherwise a threshold could stamp an old statement anew, and have it pass for fresh.
	cosignatureSlack = time.Minute
)

// A cosignature has not been checked.
type cosignature struct {
	noteKey
	data []byte
}

// WithCosignatures is [Certificate.Bytes] with the lines of outside witnesses that the certificate came with.
func (c *Certificate) WithCosignatures() []byte {
	data := c.Bytes()
	for _, s := range c.outside {
		data = s.appendSignature(data, s.data)
	}
	return data
}

type outsideKey struct {
	noteKey
	key ed25519.PublicKey
}

// parseOutsideKey reads NAME+ID+BASE64.
func parseOutsideKey(text string) (_ outsideKey, valid bool) {
	fields := strings.SplitN(text, "+", 3)
	data, err := b64.DecodeString(fields[len(fields)-1])
	if len(fields) != 3 || err != nil || len(data) != 1+ed25519.PublicKeySize || data[0] != cosignatureAlgorithm || !isKeyName(fields[0]) {
		return outsideKey{}, false
	}
	sum := sha256.Sum256(append([]byte(fields[0]+"\n"), data...))
	k := outsideKey{noteKey{fields[0], binary.BigEndian.Uint32(sum[:])}, data[1:]}
	return k, fields[1] == fmt.Sprintf("%08x", k.id)
}

// isCosignedBy tries every line under the key's name, since anyone can add one.
func (c *Certificate) isCosignedBy(k outsideKey) bool {
	return slices.ContainsFunc(c.outside, func(s cosignature) bool {
		seconds := binary.BigEndian.Uint64(s.data)
		if s.noteKey != k.noteKey || seconds < uint64(max(c.Time-cosignatureSlack.Milliseconds(), 0)/1000) {
			return false
		}
		return ed25519.Verify(k.key, c.appendText(fmt.Appendf(nil, "cosignature/v1\ntime %d\n", seconds)), s.data[timeSize:])
	})
}
