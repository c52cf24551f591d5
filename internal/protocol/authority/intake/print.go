package intake

import (
	"crypto/sha256"
	"encoding/binary"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/dns/zone"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// The gate fills in the TTLs that a small change leaves open, and the log has only the result. A replica with an empty
// disk must know a repeat all the same. So the request and the result are both reduced to a print, by one function.

// A Print identifies a change, before or after its TTLs are filled in.
type Print struct {
	wire.Fingerprint
	outline
}

// An outline splits a change into the TTLs that the gate may have filled in, and the rest. It is zero if it has filled in none.
type outline struct {
	open [16]byte // the sum of the change with all those TTLs open
	ttls string   // in their order, each in [ttlSize] bytes
}

// A TTL in an outline is a byte that is 0 if it is open, and then its value.
const ttlSize = 5

// FingerprintOf returns the fingerprint of an encoded change.
func FingerprintOf(data []byte) wire.Fingerprint {
	sum := sha256.Sum256(data)
	return wire.Fingerprint{ID: [16]byte(data), Sum: [16]byte(sum[:])}
}

// PrintOf returns the print of an encoded change.
func PrintOf(data []byte) Print { return Print{FingerprintOf(data), outlineOf(data)} }

// Print returns that of c, which has been taken. Its sender's replica asks for it twice a second.
func (c *Change) Print() Print {
	if c.outline == nil {
		c.outline = new(outlineOf(c.Data))
	}
	return Print{c.Fingerprint, *c.outline}
}

func outlineOf(data []byte) outline {
	if len(data) > Large {
		return outline{}
	}
	return anyOutlineOf(data)
}

func anyOutlineOf(data []byte) outline {
	if opened, ttls := open(data); opened != nil {
		return outline{FingerprintOf(opened).Sum, ttls}
	}
	return outline{}
}

// Completes is [Print.IsOf] for two changes of any size. The sender of a large one fills in its TTLs itself.
func Completes(published, sent []byte) bool {
	return Print{FingerprintOf(published), anyOutlineOf(published)}.IsOf(Print{FingerprintOf(sent), anyOutlineOf(sent)})
}

// open takes out of a change the TTLs that the gate may have filled in. It returns nil if there are none.
func open(data []byte) (opened []byte, ttls string) {
	if !snapshot.AddsUntyped(data) {
		return nil, ""
	}
	changes, err := snapshot.ParseChanges(data)
	if err != nil || len(changes) != 1 {
		return nil, ""
	}
	var list []byte
	var altered bool
	for _, e := range changes[0].Edits {
		if e.Op != snapshot.Add || e.Type != 0 {
			continue
		}
		var given byte
		if !zone.LeavesTTLOpen(e) {
			given, altered = 1, true
		}
		for i, r := range e.Records {
			list, e.Records[i].TTL = binary.BigEndian.AppendUint32(append(list, given), r.TTL), zone.OpenTTL
		}
	}
	if !altered {
		return nil, ""
	}
	return snapshot.AppendChange(nil, changes[0]), string(list)
}

// Answers reports whether p is of the change that was sent with that sum, as far as a sum can show it.
func (p Print) Answers(sum [16]byte) bool { return sum == p.Sum || p.ttls != "" && sum == p.open }

// KeepsItsSum reports whether whatever a gate makes of p [Print.Answers] its sum. That is not so if it gives some TTLs, and leaves others open.
func (p Print) KeepsItsSum() bool {
	for i := 0; i < len(p.ttls); i += ttlSize {
		if p.ttls[i] == 0 {
			return false
		}
	}
	return true
}

// IsOf reports whether p is the change that was sent, or that with its open TTLs filled in.
func (p Print) IsOf(sent Print) bool {
	if sent.ttls == "" || sent.open != p.open {
		return p.Answers(sent.Sum)
	}
	for i := 0; i < len(sent.ttls); i += ttlSize {
		if sent.ttls[i] != 0 && sent.ttls[i:][:ttlSize] != p.ttls[i:][:ttlSize] {
			return false
		}
	}
	return true
}

// AsSent returns a change without the TTLs that a gate has filled in. Its attempt shows whether one has.
func AsSent(c wire.Change) wire.Change {
	if opened, _ := open(c.Data); opened != nil && AttemptOf(FingerprintOf(opened), c.Force) == c.Attempt {
		c.Fingerprint, c.Data = FingerprintOf(opened), opened
	}
	return c
}

// AttemptOf names a change as it was sent. The same key with other edits, or forced, is another attempt.
func AttemptOf(f wire.Fingerprint, force bool) wire.Attempt {
	text := append(append(make([]byte, 0, 33), f.ID[:]...), f.Sum[:]...)
	if force {
		text = append(text, 1)
	}
	sum := sha256.Sum256(text)
	return wire.Attempt(sum[:])
}

// Raising names those copies of an attempt that say [wire.Forward.RaisesSerial].
func Raising(a wire.Attempt) wire.Attempt {
	sum := sha256.Sum256(a[:])
	return wire.Attempt(sum[:])
}

// ChangesIn returns those of the two parts of a statement's payload that are lists of changes.
func ChangesIn(s *cosign.Statement, batch, inline []byte) [][]byte {
	if s.Handover != nil {
		return [][]byte{inline} // the batch is the roster
	}
	return [][]byte{batch, inline}
}

// Prints returns those of the changes in the two parts of a statement's payload.
func Prints(s *cosign.Statement, batch, inline []byte) (all []Print, err error) {
	for _, part := range ChangesIn(s, batch, inline) {
		changes, err := snapshot.SplitChanges(part)
		if err != nil {
			return nil, err
		}
		for _, c := range changes {
			all = append(all, PrintOf(c))
		}
	}
	return all, nil
}
