package primary

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"halden.example/halden/snapshot"
)

const (
	fudge = 300 // seconds of clock error that TSIG allows, as RFC 8945 advises
	// maxUnsigned messages may come between two signed ones (RFC 8945, section 5.3.1). OpenDNSSEC signs every 96th.
	maxUnsigned = 99
)

var (
	be     = binary.BigEndian
	hashes = map[string]func() hash.Hash{dns.HmacSHA256: sha256.New, dns.HmacSHA384: sha512.New384, dns.HmacSHA512: sha512.New}
)

// A Key is a TSIG key.
type Key struct{ algorithm, name, secret string }

// ParseKey reads a key in the form that dig -y takes: ALGORITHM:NAME:BASE64.
func ParseKey(text string) (Key, error) {
	fields := strings.Split(strings.TrimSpace(text), ":")
	if len(fields) != 3 {
		return Key{}, errors.New("a TSIG key must be one line, such as hmac-sha256:NAME:BASE64")
	}
	name, err := snapshot.ParseName(fields[1])
	if err != nil {
		return Key{}, errors.New("the TSIG key's name, between the colons, is not a domain name")
	}
	k := Key{dns.CanonicalName(fields[0]), name.String(), fields[2]}
	if hashes[k.algorithm] == nil {
		return Key{}, errors.New("the TSIG key's algorithm must be hmac-sha256, hmac-sha384 or hmac-sha512")
	}
	if secret, err := base64.StdEncoding.DecodeString(k.secret); err != nil || len(secret) < 16 {
		return Key{}, errors.New("the TSIG key's secret must be at least 16 bytes, in base64")
	}
	return k, nil
}

// ParseKeys reads a key from each line that is not empty.
func ParseKeys(text string) (keys []Key, err error) {
	for line := range strings.SplitSeq(strings.TrimSpace(text), "\n") {
		if keys != nil && strings.TrimSpace(line) == "" {
			continue
		}
		k, err := ParseKey(line)
		if err != nil {
			return nil, err
		}
		if _, taken := secrets(keys...)[k.name]; taken {
			return nil, errors.New("two TSIG keys have the same name: give each its own")
		}
		keys = append(keys, k)
	}
	return keys, nil
}

func secrets(keys ...Key) map[string]string {
	byName := map[string]string{}
	for _, k := range keys {
		byName[k.name] = k.secret
	}
	return byName
}

func (k Key) sign(m *dns.Msg) *dns.Msg {
	return m.SetTsig(k.name, k.algorithm, fudge, time.Now().Unix())
}

// A verifier authenticates the messages of one answer. The library's wants each to be signed, and decodes every record.
type verifier struct {
	mac      hash.Hash // has had the last MAC, and the messages since
	asked    time.Time // when the request was made
	begun    bool      // a message has been signed
	unsigned int       // messages since the last signed one, for which nothing vouches yet
}

// ask returns a signed request, and the verifier of its answer.
func (k Key) ask(request *dns.Msg) ([]byte, *verifier, error) {
	packed, macText, err := dns.TsigGenerate(k.sign(request), k.secret, "", false)
	secret, _ := base64.StdEncoding.DecodeString(k.secret) // ParseKey has checked it
	mac, _ := hex.DecodeString(macText)
	v := &verifier{mac: hmac.New(hashes[k.algorithm], secret), asked: time.Now()}
	v.restart(mac)
	return packed, v, err
}

func (v *verifier) restart(mac []byte) {
	v.mac.Reset()
	v.mac.Write(append(be.AppendUint16(nil, uint16(len(mac))), mac...))
}

// pass takes a message without a TSIG record.
func (v *verifier) pass(message []byte) error {
	if !v.begun {
		return errors.New("the answer is not signed")
	}
	if v.unsigned++; v.unsigned > maxUnsigned {
		return fmt.Errorf("over %d messages in a row are not signed", maxUnsigned)
	}
	v.mac.Write(message)
	return nil
}

// check takes a message that ends with a TSIG record, from at on.
func (v *verifier) check(message []byte, at int) error {
	rr, _, err := dns.UnpackRR(message, at)
	t, ok := rr.(*dns.TSIG)
	if err != nil || !ok {
		return errors.New("the signature is malformed")
	}
	if t.Error != 0 {
		return fmt.Errorf("the primary says %s", dns.RcodeToString[int(t.Error)])
	}
	header := slices.Clone(message[:headerSize])
	be.PutUint16(header, t.OrigId)
	be.PutUint16(header[10:], be.Uint16(header[10:])-1)
	variables := be.AppendUint64(nil, t.TimeSigned<<16|uint64(t.Fudge))
	if !v.begun { // whatever does not parse makes another MAC
		name, _ := snapshot.ParseName(t.Hdr.Name)
		algorithm, _ := snapshot.ParseName(t.Algorithm)
		variables = slices.Concat([]byte(name), []byte{0, dns.ClassANY, 0, 0, 0, 0}, []byte(algorithm), variables, make([]byte, 4))
	}
	for _, part := range [][]byte{header, message[headerSize:at], variables} {
		v.mac.Write(part)
	}
	mac, _ := hex.DecodeString(t.MAC)
	if !hmac.Equal(mac, v.mac.Sum(nil)) {
		return errors.New("the signature is false")
	}
	// PowerDNS gives every message the time of the request. None can be a replay, since each MAC depends on the request's.
	signed := time.Unix(int64(t.TimeSigned), 0)
	if off := max(v.asked.Sub(signed), time.Until(signed)); off > time.Duration(t.Fudge)*time.Second {
		return fmt.Errorf("the clocks differ by %v", off.Round(time.Second))
	}
	v.restart(mac)
	v.begun, v.unsigned = true, 0
	return nil
}
