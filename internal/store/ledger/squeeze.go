package ledger

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math/bits"
)

// Statements and certificates are text, mostly base64, and each is much like the one
// before. So they are stored squeezed, and as a difference. Neither step knows their
// format, and both give back any bytes exactly.

// A word of at least leastWord characters is worth decoding.
const leastWord = 16

var b64 = base64.StdEncoding.Strict()

// squeeze replaces each word of base64 by a zero, the number of its bytes, and those.
// A zero in text becomes two.
func squeeze(text []byte) []byte {
	out := make([]byte, 0, len(text))
	var raw []byte
	for len(text) > 0 {
		n := bytes.IndexAny(text, " \n\r\x00")
		if n < 0 {
			n = len(text)
		}
		var err error
		if raw, err = b64.AppendDecode(raw[:0], text[:n]); n >= leastWord && err == nil {
			out = append(binary.AppendUvarint(append(out, 0), uint64(len(raw))), raw...)
		} else {
			out = append(out, text[:n]...)
		}
		if text = text[n:]; len(text) > 0 {
			if out = append(out, text[0]); text[0] == 0 {
				out = append(out, 0)
			}
			text = text[1:]
		}
	}
	return out
}

// unsqueeze returns nil if data is malformed.
func unsqueeze(data []byte) []byte {
	text := make([]byte, 0, len(data)*4/3+16)
	for {
		plain, rest, found := bytes.Cut(data, []byte{0})
		if text = append(text, plain...); !found {
			return text
		}
		size, n := binary.Uvarint(rest)
		if n <= 0 || size > uint64(len(rest)-n) {
			return nil
		}
		if size == 0 {
			text = append(text, 0)
		}
		text, data = b64.AppendEncode(text, rest[n:][:size]), rest[n:][size:]
	}
}

// appendDifference describes data by a base: its length, and then for every 64 bytes a
// bit for each group of eight that differs. Such a group has a bit for each byte that
// does, and then those bytes.
func appendDifference(dst, base, data []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(data)))
	var groups, group int // where their bits are in dst
	for i, b := range data {
		if i%64 == 0 {
			groups, dst = len(dst), append(dst, 0)
		}
		if i < len(base) && b == base[i] {
			continue
		}
		if bit := byte(1) << (i / 8 % 8); dst[groups]&bit == 0 {
			dst[groups] |= bit
			group, dst = len(dst), append(dst, 0)
		}
		dst[group] |= 1 << (i % 8)
		dst = append(dst, b)
	}
	return dst
}

// applyDifference returns nil if the difference is malformed.
func applyDifference(base, difference []byte) []byte {
	size, n := binary.Uvarint(difference)
	if n <= 0 || size > 64*uint64(len(difference)) {
		return nil
	}
	data, rest, ok := make([]byte, size+64), difference[n:], true
	copy(data, base)
	next := func() (b byte) {
		if ok = ok && len(rest) > 0; ok {
			b, rest = rest[0], rest[1:]
		}
		return b
	}
	for at := 0; at < int(size); at += 64 {
		for groups := next(); groups != 0; groups &= groups - 1 {
			for group := next(); group != 0; group &= group - 1 {
				data[at+8*bits.TrailingZeros8(groups)+bits.TrailingZeros8(group)] = next()
			}
		}
	}
	if !ok || len(rest) > 0 {
		return nil
	}
	return data[:size]
}
