package zone

import (
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

// data returns the wire form of the words that follow a record's type.
func (p *parser) data(rrtype uint16, words []string) ([]byte, error) {
	d := dataReader{parser: p, words: words, data: make([]byte, 0, 48)}
	if rrtype != dns.TypeSVCB && rrtype != dns.TypeHTTPS { // there, key="value" is one word
		d.words = splitAtQuotes(words)
	}
	// In a TXT record, \# without a length is the string "#".
	if text := rrtype == dns.TypeTXT && (len(d.words) < 2 || strings.Trim(d.words[1], "0123456789") != ""); !text && d.skip(`\#`) {
		d.generic()
	} else if !d.fields(rrtype) {
		d.fail(errors.New(`write it as \# LENGTH HEX`))
	} else if r := (snapshot.Record{Type: rrtype, Data: d.data}); !d.more() && r.Check() == nil && !serversRead(r) {
		// The generic form is left to the gate, so that such a record can be removed.
		d.fail(errors.New("its fields break the rules of that type, and BIND would not load it"))
	}
	if d.more() {
		d.fail(fmt.Errorf("%.40q follows its end", d.words[0]))
	}
	if d.err != nil {
		return nil, fmt.Errorf("the data of the %v record: %w", formatType(rrtype), d.err)
	}
	return d.data, nil
}

// A dataReader turns the words of a record's data into its wire form. Each method that
// returns the reader takes one field, and appends it. After an error, numbers are 0.
type dataReader struct {
	parser *parser  // reads names
	words  []string // that are left
	data   []byte   // so far
	err    error    // the first
}

func (d *dataReader) more() bool { return len(d.words) > 0 }

func (d *dataReader) fail(err error) *dataReader {
	if d.err == nil && err != nil {
		d.words, d.err = nil, err
	}
	return d
}

// want fails unless a word is what it should be.
func (d *dataReader) want(ok bool, word, what string) *dataReader {
	if !ok {
		d.fail(fmt.Errorf("%.40q is not %s", word, what))
	}
	return d
}

func (d *dataReader) next() (word string) {
	if !d.more() {
		d.fail(errors.New("a field is missing"))
		return ""
	}
	word, d.words = d.words[0], d.words[1:]
	return word
}

// rest takes all the words that are left, and at least one, as one.
func (d *dataReader) rest() string {
	text := d.next()
	text, d.words = text+strings.Join(d.words, ""), nil
	return text
}

// skip takes the next word if it is that one.
func (d *dataReader) skip(word string) bool {
	if !d.more() || d.words[0] != word {
		return false
	}
	d.next()
	return true
}

func (d *dataReader) append(data ...byte) *dataReader {
	d.data = append(d.data, data...)
	return d
}

// put appends a number of so many bits.
func (d *dataReader) put(bits int, n uint64) *dataReader {
	for ; bits > 0; bits -= 8 {
		d.append(byte(n >> (bits - 8)))
	}
	return d
}

// counted appends a byte of length, and then data.
func (d *dataReader) counted(data []byte) *dataReader {
	if len(data) > 255 {
		d.fail(errors.New("a string is over 255 bytes long: split it"))
	}
	return d.append(byte(len(data))).append(data...)
}

func (d *dataReader) decimal(word string, bits int) uint64 {
	n, err := strconv.ParseUint(word, 10, bits)
	if err != nil {
		d.want(false, word, fmt.Sprintf("a number from 0 to %d", uint64(1)<<bits-1))
		return 0
	}
	return n
}

// number takes a number, or a word that stands for one.
func (d *dataReader) number(bits int, names map[string]uint64) uint64 {
	word := d.next()
	if n, ok := names[strings.ToUpper(word)]; ok {
		return n
	}
	return d.decimal(word, bits)
}

func (d *dataReader) uint(bits int) *dataReader { return d.named(bits, nil) }

func (d *dataReader) named(bits int, names map[string]uint64) *dataReader {
	return d.put(bits, d.number(bits, names))
}

func (d *dataReader) seconds() *dataReader {
	n, err := parseSeconds(d.next())
	return d.fail(err).put(32, uint64(n))
}

func (d *dataReader) name() *dataReader { return d.nameOf(d.next()) }

func (d *dataReader) nameOf(word string) *dataReader {
	name, err := d.parser.name(word)
	d.data = append(d.data, name...)
	return d.fail(err)
}

// ip returns an address of 4 or 16 bytes.
func (d *dataReader) ip(word string, size int) []byte {
	address, err := netip.ParseAddr(word)
	if err != nil || address.BitLen() != 8*size || address.Zone() != "" {
		d.want(false, word, map[int]string{4: "an IPv4 address", 16: "an IPv6 address"}[size])
		return make([]byte, size)
	}
	return address.AsSlice()
}

func (d *dataReader) address(size int) *dataReader { return d.append(d.ip(d.next(), size)...) }

// text returns the bytes of a word, which may be in quotes.
func (d *dataReader) text(word string) []byte {
	text, err := appendUnescaped(nil, unquote(word))
	d.fail(err)
	return text
}

func (d *dataReader) strings(least, most int) *dataReader {
	for i := 0; i < least || i < most && d.more(); i++ {
		d.counted(d.text(d.next()))
	}
	return d
}

// longString is a string that ends the data, and so has no length.
func (d *dataReader) longString() *dataReader { return d.append(d.text(d.next())...) }

// quoted fails if the next word is not in quotes.
func (d *dataReader) quoted() *dataReader {
	if d.more() {
		d.want(d.words[0][0] == '"', d.words[0], "in quotes")
	}
	return d
}

// bare fails if the next word has quotes or escapes.
func (d *dataReader) bare() *dataReader {
	if d.more() {
		d.want(!strings.ContainsAny(d.words[0], `"\`), d.words[0], "a word without quotes or escapes")
	}
	return d
}

func (d *dataReader) fromHex(text string) []byte {
	data, err := hex.DecodeString(text)
	d.want(err == nil, text, "an even number of hexadecimal digits")
	return data
}

var (
	strictBase64 = base64.StdEncoding.Strict()
	bareBase32   = base32.HexEncoding.WithPadding(base32.NoPadding)
)

func (d *dataReader) fromBase64(text string) []byte {
	data, err := strictBase64.DecodeString(text)
	d.want(err == nil, text, "base64")
	return data
}

func (d *dataReader) hex() *dataReader    { return d.append(d.fromHex(d.rest())...) }
func (d *dataReader) base64() *dataReader { return d.append(d.fromBase64(d.rest())...) }

// generic is the form of RFC 3597, after the \#.
func (d *dataReader) generic() {
	size := d.number(16, nil)
	if d.more() {
		d.hex()
	}
	if uint64(len(d.data)) != size {
		d.fail(fmt.Errorf(`\# announces %d bytes, and %d follow`, size, len(d.data)))
	}
}

// hexGroups is one word of so many hexadecimal numbers.
func (d *dataReader) hexGroups(count, bits int, separator string) *dataReader {
	word := d.next()
	groups := strings.Split(word, separator)
	ok := len(groups) == count
	for _, group := range groups {
		n, err := strconv.ParseUint(group, 16, bits)
		ok = ok && err == nil && len(group) <= bits/4
		d.put(bits, n)
	}
	return d.want(ok, word, fmt.Sprintf("%d hexadecimal numbers of %d bits, with %s between them", count, bits, separator))
}

// keyFlags is a number, which may be hexadecimal, or words such as ZONE|KSK.
func (d *dataReader) keyFlags() *dataReader {
	word := strings.ToUpper(d.next())
	if digits, ok := strings.CutPrefix(word, "0X"); ok {
		n, err := strconv.ParseUint(digits, 16, 16)
		return d.want(err == nil, word, "a number of 16 bits").put(16, n)
	} else if word == "" || isDigit(word[0]) {
		return d.put(16, d.decimal(word, 16))
	}
	var flags uint64
	for name := range strings.SplitSeq(word, "|") {
		flag, ok := keyFlagWords[name]
		d.want(ok, name, "a flag of a key")
		flags |= flag
	}
	return d.put(16, flags)
}

// rrtype is the name or the number of a type.
func (d *dataReader) rrtype() *dataReader {
	if d.more() && isDigit(d.words[0][0]) {
		return d.uint(16)
	}
	return d.put(16, uint64(d.typeName()))
}

func (d *dataReader) typeName() uint16 {
	word := d.next()
	rrtype := parseType(word)
	d.want(rrtype != 0 || strings.EqualFold(word, "TYPE0"), word, "a record type")
	return rrtype
}

// moment is a date or a number of seconds (RFC 4034, section 3.2).
func (d *dataReader) moment() *dataReader {
	if d.more() && len(d.words[0]) <= 10 {
		return d.uint(32)
	}
	return d.date()
}

// date is YYYYMMDDHHmmSS, as seconds modulo 2^32.
func (d *dataReader) date() *dataReader {
	word := d.next()
	if len(word) != 14 {
		return d.want(false, word, "a date of 14 digits")
	}
	minute, err := time.Parse("200601021504", word[:12])
	second := d.decimal(word[12:], 8) // 60 is a leap second
	return d.want(err == nil && second <= 60, word, "a date").put(32, uint64(minute.Unix())+second)
}

func (d *dataReader) salt() *dataReader {
	if d.skip("-") {
		return d.append(0)
	}
	return d.counted(d.fromHex(d.next()))
}

func (d *dataReader) hashedName() *dataReader {
	word := strings.ToUpper(d.next())
	hash, err := bareBase32.DecodeString(word)
	return d.want(err == nil && bareBase32.EncodeToString(hash) == word, word, "base32hex").counted(hash)
}

// types is a list of types in any order, as the bitmap of RFC 4034, section 4.1.2.
func (d *dataReader) types(least int) *dataReader {
	var types []uint16
	for d.more() || len(types) < least {
		types = append(types, d.typeName())
	}
	for slices.Sort(types); len(types) > 0; {
		window, bits := types[0]>>8, []byte(nil)
		for ; len(types) > 0 && types[0]>>8 == window; types = types[1:] {
			bits = setBit(bits, int(types[0]&0xff))
		}
		d.append(byte(window)).counted(bits)
	}
	return d
}

// setBit makes bits just long enough.
func setBit(bits []byte, n int) []byte {
	bits = append(bits, make([]byte, max(0, n/8+1-len(bits)))...)
	bits[n/8] |= 0x80 >> (n % 8)
	return bits
}
