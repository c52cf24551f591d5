package zone

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// This file reads the fields that only rare or obsolete types have.

// location is all of a LOC record (RFC 1876).
func (d *dataReader) location() *dataReader {
	const base = 100_000_00 // centimetres below the spheroid
	latitude, longitude := d.angle(90, "N", "S"), d.angle(180, "E", "W")
	altitude := uint64(base)
	if word, below := strings.CutPrefix(strings.TrimSuffix(d.next(), "m"), "-"); below {
		altitude -= d.fixedPoint(word, 2, base)
	} else {
		altitude += d.fixedPoint(word, 2, math.MaxUint32-base)
	}
	sizes := []byte{0x12, 0x16, 0x13} // 1 m, 10 km and 10 m
	for i := 0; i < len(sizes) && d.more(); i++ {
		digit, exponent := d.fixedPoint(strings.TrimSuffix(d.next(), "m"), 2, 90_000_000_99), uint64(0)
		for ; digit > 9; digit /= 10 {
			exponent++
		}
		sizes[i] = byte(digit<<4 | exponent)
	}
	return d.append(0).append(sizes...).put(32, latitude).put(32, longitude).put(32, altitude)
}

// angle takes DEGREES [MINUTES [SECONDS]] and a direction.
func (d *dataReader) angle(degrees uint64, plus, minus string) uint64 {
	const minute, degree, zero = 60_000, 3_600_000, 1 << 31
	finer := func() bool { return d.more() && d.words[0] != plus && d.words[0] != minus }
	angle := d.fixedPoint(d.next(), 0, degrees) * degree
	if finer() {
		angle += d.fixedPoint(d.next(), 0, 59) * minute
	}
	if finer() {
		angle += d.fixedPoint(d.next(), 3, minute-1)
	}
	if angle > degrees*degree {
		d.fail(fmt.Errorf("an angle is over %d degrees", degrees))
	}
	if d.skip(minus) {
		return zero - angle
	}
	word := d.next()
	d.want(word == plus, word, plus+" or "+minus)
	return zero + angle
}

// fixedPoint returns a number with so many decimal places, in units of the last.
func (d *dataReader) fixedPoint(word string, places int, limit uint64) uint64 {
	whole, fraction, pointed := strings.Cut(word, ".")
	if places > 0 && whole != "+" {
		whole = strings.TrimPrefix(whole, "+")
	}
	n, err := strconv.ParseUint(cmp.Or(whole, "0")+fraction+strings.Repeat("0", max(0, places-len(fraction))), 10, 64)
	ok := err == nil && whole+fraction != "" && len(fraction) <= places && (places > 0 || !pointed) && n <= limit
	d.want(ok, word, fmt.Sprintf("a number up to %.*f, with at most %[1]d decimals", places, float64(limit)/math.Pow10(places)))
	return n
}

// prefixes is any number of [!]FAMILY:ADDRESS/LENGTH (RFC 3123).
func (d *dataReader) prefixes() *dataReader {
	for d.more() {
		word, negated := strings.CutPrefix(d.next(), "!")
		number, prefix, _ := strings.Cut(word, ":")
		address, bits, _ := strings.Cut(prefix, "/")
		family, length := d.decimal(number, 16), d.decimal(bits, 8)
		size := map[uint64]int{1: 4, 2: 16}[family]
		d.want(size > 0 && int(length) <= 8*size, word, "a prefix such as 1:192.0.2.0/24")
		d.put(16, family).put(8, length)
		at := len(d.data)
		if d.counted(bytes.TrimRight(d.ip(address, size), "\x00")); negated {
			d.data[at] |= 0x80
		}
	}
	return d
}

// gateway is that of an IPSECKEY record, or the relay of an AMTRELAY record.
func (d *dataReader) gateway(kind uint64) *dataReader {
	switch kind {
	case 0:
		word := d.next()
		return d.want(word == ".", word, "a dot, which stands for no gateway")
	case 1:
		return d.address(4)
	case 2:
		return d.address(16)
	case 3:
		return d.name()
	}
	return d.fail(errors.New("the type of its gateway is not from 0 to 3"))
}

// hostIdentity is all of a HIP record (RFC 8005).
func (d *dataReader) hostIdentity() *dataReader {
	algorithm, word := d.number(8, nil), d.next()
	tag, key := d.fromHex(word), d.fromBase64(d.next())
	d.want(len(tag) <= 255, word, "a tag of up to 255 bytes")
	d.append(byte(len(tag))).put(8, algorithm).put(16, uint64(len(key))).append(tag...).append(key...)
	for d.more() {
		d.name()
	}
	return d
}

var x25Address = regexp.MustCompile(`^[0-9]{4,}$`)

func (d *dataReader) x25() *dataReader {
	word := unquote(d.next())
	return d.want(x25Address.MatchString(word), word, "an address of at least four digits").counted([]byte(word))
}

// BIND looks these up in the files of its machine. Here only the commonest have names.
var (
	protocolWords = map[string]uint64{"TCP": 6, "UDP": 17}
	serviceWords  = map[uint64]map[string]uint64{
		6:  {"FTP": 21, "SSH": 22, "TELNET": 23, "SMTP": 25, "DOMAIN": 53, "HTTP": 80, "POP3": 110, "IMAP": 143, "HTTPS": 443},
		17: {"DOMAIN": 53, "TFTP": 69, "NTP": 123, "SNMP": 161},
	}
)

// wellKnownServices is all of a WKS record (RFC 1035).
func (d *dataReader) wellKnownServices() *dataReader {
	protocol := d.address(4).number(8, protocolWords)
	var ports []byte
	for d.more() {
		ports = setBit(ports, int(d.number(16, serviceWords[protocol])))
	}
	return d.put(8, protocol).append(ports...)
}

// lowTypes is the list of types of an NXT record (RFC 2535).
func (d *dataReader) lowTypes() *dataReader {
	var bits []byte
	for d.more() {
		word := d.next()
		rrtype := uint64(parseType(word))
		if rrtype == 0 {
			rrtype = d.decimal(word, 7)
		}
		d.want(0 < rrtype && rrtype < 128, word, "a type from 1 to 127")
		bits = setBit(bits, int(rrtype))
	}
	return d.append(bits...)
}

// nsap is 0x and then hexadecimal digits, with dots anywhere (RFC 1706).
func (d *dataReader) nsap() *dataReader {
	word := d.next()
	digits, ok := strings.CutPrefix(strings.ToLower(word), "0x")
	return d.want(ok, word, "an address that begins with 0x").append(d.fromHex(strings.ReplaceAll(digits, ".", ""))...)
}

var atmSpelling = regexp.MustCompile(`^(\+\d+(\.\d+)*|[[:xdigit:]]+(\.[[:xdigit:]]+)*)$`)

// atma is an E.164 number after a plus, or else hexadecimal digits.
func (d *dataReader) atma() *dataReader {
	word := d.next()
	d.want(atmSpelling.MatchString(word), word, "an ATM address")
	digits, e164 := strings.CutPrefix(strings.ReplaceAll(word, ".", ""), "+")
	if e164 {
		return d.append(1).append([]byte(digits)...)
	}
	return d.append(0).append(d.fromHex(digits)...)
}

// a6 is the length of a prefix, the rest of the address, and the name that has the prefix (RFC 2874).
func (d *dataReader) a6() *dataReader {
	prefix := d.number(8, nil)
	if prefix > 128 {
		return d.fail(errors.New("its prefix is over 128 bits long"))
	}
	if d.put(8, prefix); prefix < 128 {
		suffix := d.ip(d.next(), 16)[prefix/8:]
		suffix[0] &= 0xff >> (prefix % 8)
		d.append(suffix...)
	}
	if prefix > 0 {
		d.name()
	}
	return d
}
