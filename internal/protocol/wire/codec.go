package wire

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"halden.example/halden/cosign"
)

// Limits on fields that many messages share.
const (
	MaxName        = 255 // an origin, a peer or an address
	MaxCertificate = 16 << 10
	MaxStatement   = 65535
	MaxWitnesses   = 1 << 16
)

var (
	errShort   = errors.New("it ends too early")
	errLong    = errors.New("a field is over its limit")
	errInvalid = errors.New("a field makes no sense")
	errNumber  = errors.New("a number is out of range or not in its shortest form")
)

// A Codec either writes the fields that it is shown or fills them in. After the
// first error in decoding it leaves the remaining fields empty. In encoding it notes the same errors, and goes on.
type Codec struct {
	data     []byte
	decoding bool
	err      error
}

func (c *Codec) fail(err error) {
	c.err = cmp.Or(c.err, err)
	if c.decoding {
		c.data = nil
	}
}

// Require fails unless a field that has been coded is valid.
func (c *Codec) Require(valid bool) {
	if !valid {
		c.fail(errInvalid)
	}
}

func (c *Codec) take(n int) []byte {
	if n > len(c.data) {
		c.fail(errShort)
	}
	if c.err != nil || n == 0 {
		return nil
	}
	taken := c.data[:n:n]
	c.data = c.data[n:]
	return taken
}

// length codes the length of a string or a list.
func (c *Codec) length(n, limit int) int {
	Number(c, &n)
	if n > limit {
		c.fail(errLong)
		if c.decoding {
			return 0
		}
	}
	return n
}

// Number codes an integer that is not negative.
func Number[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, v *T) {
	if !c.decoding {
		c.data = binary.AppendUvarint(c.data, uint64(*v))
		if *v < 0 {
			c.fail(errNumber)
		}
		return
	}
	u, n := binary.Uvarint(c.data)
	if n <= 0 || n > 1 && c.data[n-1] == 0 || T(u) < 0 || uint64(T(u)) != u {
		c.fail(errNumber)
		return
	}
	*v, c.data = T(u), c.data[n:]
}

// More reports whether to code a last field: if it is wanted, or in decoding if it is there.
func (c *Codec) More(wanted bool) bool {
	if c.decoding {
		return len(c.data) > 0
	}
	return wanted
}

// Optional codes a last number, which is left out if it is 0.
func (c *Codec) Optional(v *uint64) {
	if c.decoding && len(c.data) == 0 || !c.decoding && *v == 0 {
		return
	}
	Number(c, v)
	if *v == 0 {
		c.fail(errNumber)
	}
}

// List codes at most limit elements, each of which takes at least one byte.
func List[T any](c *Codec, v *[]T, limit int, element func(*T)) {
	n := c.length(len(*v), limit)
	if c.decoding {
		// Growing further only as elements arrive keeps a false length from costing memory.
		*v = slices.Grow(*v, min(n, len(c.data), 64))
	}
	for i := 0; i < n && (c.err == nil || !c.decoding); i++ {
		if c.decoding {
			*v = append(*v, *new(T))
		}
		element(&(*v)[i])
	}
}

// Bool codes a flag.
func (c *Codec) Bool(v *bool) {
	n := 0
	if *v {
		n = 1
	}
	n = c.length(n, 1)
	if c.decoding {
		*v = n == 1
	}
}

// Bools codes up to seven flags in one byte, the first in its lowest bit.
func (c *Codec) Bools(flags ...*bool) {
	n := 0
	for i, v := range flags {
		if *v {
			n |= 1 << i
		}
	}
	n = c.length(n, 1<<len(flags)-1)
	if c.decoding {
		for i, v := range flags {
			*v = n>>i&1 == 1
		}
	}
}

// Fixed codes a field whose length both sides know.
func (c *Codec) Fixed(v []byte) {
	if c.decoding {
		copy(v, c.take(len(v)))
	} else {
		c.data = append(c.data, v...)
	}
}

// Bytes codes at most limit bytes.
func (c *Codec) Bytes(v *[]byte, limit int) {
	if n := c.length(len(*v), limit); c.decoding {
		*v = c.take(n)
	} else {
		c.data = append(c.data, *v...)
	}
}

// String codes a string of at most limit bytes.
func (c *Codec) String(v *string, limit int) {
	if n := c.length(len(*v), limit); c.decoding {
		*v = string(c.take(n))
	} else {
		c.data = append(c.data, *v...)
	}
}

// Hash codes a hash.
func (c *Codec) Hash(v *cosign.Hash) { c.Fixed(v[:]) }

// Digest codes the name of a batch.
func (c *Codec) Digest(v *cosign.Digest) {
	Number(c, &v.Size)
	c.Hash(&v.Root)
}

// Stamp codes a stamp.
func (c *Codec) Stamp(v *cosign.Stamp) {
	c.String(&v.Origin, MaxName)
	Number(c, &v.Number)
	c.Hash(&v.Root)
	c.Hash(&v.Statement)
	c.Hash(&v.Roster)
	Number(c, &v.Time)
	c.Fixed(v.Signature[:])
}
