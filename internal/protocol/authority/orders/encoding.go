package orders

import (
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/protocol/wire"
	"halden.example/halden/snapshot"
)

// Orders are encoded as a list of entries, so that an order changes few of the pages that witnesses keep.
// Each entry begins with one of these. They are on disk, so they never change.
const (
	tokenEntry = 1 + iota
	approvalEntry
	refusalEntry
	restEntry // the last in the list
	revokedEntry
	removedEntry
	refusalFileEntry
	summedEntry
	shelvedEntry // only 0.8.0 writes it
)

// FirstMayOrder is the first version of the protocol whose replicas can read [Token.MayOrder].
const FirstMayOrder = 8

// detailEntry is a [detail], just before the last entry. Earlier releases stop at a kind that they do not know.
// This one they read as a [rest], which the last entry then replaces.
const detailEntry = restEntry

// A [Secret] is among the names of revoked tokens, where earlier releases keep it too. No name begins so.
const spentFlag = "#"

// read reports whether a name is a secret, and then sets s.
func (s *Secret) read(name string) bool {
	digits, flagged := strings.CutPrefix(name, spentFlag)
	data, err := hex.DecodeString(digits)
	return flagged && err == nil && len(data) == len(s) && copy(s[:], data) > 0
}

// Entries returns the encoding of o. The same orders give the same bytes.
func (o *Orders) Entries() (entries [][]byte) {
	add := func(kind byte, m wire.Message) { entries = append(entries, append([]byte{kind}, wire.Marshal(m)...)) }
	for _, t := range o.Tokens {
		add(tokenEntry, t)
	}
	for _, s := range o.Spent {
		add(revokedEntry, new(ended(spentFlag+hex.EncodeToString(s[:]))))
	}
	for _, name := range o.Revoked {
		add(revokedEntry, (*ended)(&name))
	}
	for _, address := range o.Removed {
		add(removedEntry, (*ended)(&address))
	}
	for _, a := range o.Approvals {
		add(approvalEntry, &a)
	}
	// Every sum but the last is shelved. Earlier releases keep only the last.
	for _, sum := range o.Shelved {
		add(summedEntry, (*summed)(&sum))
	}
	if o.Summed.Approvals.Signers.Count() > 0 {
		add(summedEntry, (*summed)(&o.Summed))
	} else if len(o.Shelved) > 0 {
		add(summedEntry, new(summed))
	}
	for _, r := range o.Refusals {
		add(refusalEntry, &r)
	}
	for _, a := range o.RefusalFiles {
		add(refusalFileEntry, &a)
	}
	if belief := o.Serial.belief(); belief != 0 { // in a detail of its own, whose fields say nothing without Until
		add(detailEntry, detail{&Orders{Serial: Serial{SerialDetail: SerialDetail{Counted: true, Taken: belief}}}})
	}
	if (detail{o}).isNeeded() {
		add(detailEntry, detail{o})
	}
	add(restEntry, rest{o})
	return entries
}

// FromEntries is the inverse of [Orders.Entries].
func FromEntries(entries [][]byte) (*Orders, error) {
	o := new(Orders)
	for i, entry := range entries {
		var m wire.Message
		switch {
		case len(entry) == 0:
			return nil, errors.New("an empty entry")
		case entry[0] == tokenEntry:
			o.Tokens = append(o.Tokens, new(Token))
			m = o.Tokens[len(o.Tokens)-1]
		case entry[0] == approvalEntry:
			o.Approvals = append(o.Approvals, Approve{})
			m = &o.Approvals[len(o.Approvals)-1]
		case entry[0] == summedEntry:
			o.Shelve(o.Summed)
			o.Summed = cosign.Handover{}
			m = (*summed)(&o.Summed)
		case entry[0] == shelvedEntry:
			o.Shelved = append(o.Shelved, cosign.Handover{})
			m = (*summed)(&o.Shelved[len(o.Shelved)-1])
		case entry[0] == refusalEntry:
			o.Refusals = append(o.Refusals, Refusal{})
			m = &o.Refusals[len(o.Refusals)-1]
		case entry[0] == refusalFileEntry:
			o.RefusalFiles = append(o.RefusalFiles, RefusalFile{})
			m = &o.RefusalFiles[len(o.RefusalFiles)-1]
		case entry[0] == revokedEntry:
			o.Revoked = append(o.Revoked, "")
			m = (*ended)(&o.Revoked[len(o.Revoked)-1])
		case entry[0] == removedEntry:
			o.Removed = append(o.Removed, "")
			m = (*ended)(&o.Removed[len(o.Removed)-1])
		case entry[0] == detailEntry && i < len(entries)-1:
			m = detail{o}
		case entry[0] == restEntry:
			m, o.Replicas = rest{o}, nil
		default:
			return nil, fmt.Errorf("an entry of unknown kind %d", entry[0])
		}
		if err := wire.Unmarshal(entry[1:], m); err != nil {
			return nil, err
		}
		if d := &o.Serial.SerialDetail; d.Until == 0 && d.Counted {
			d.setBelief(d.Taken)
			d.Counted, d.Taken = false, 0
		}
	}
	if o.Summed.Approvals.Signers.Count() == 0 {
		o.Summed = cosign.Handover{}
	}
	names := o.Revoked
	o.Revoked = nil
	for _, name := range names {
		if s := (Secret{}); s.read(name) {
			o.Spent = append(o.Spent, s)
		} else {
			o.Revoked = append(o.Revoked, name)
		}
	}
	return o, nil
}

type ended string

func (e *ended) Code(c *wire.Codec) { c.String((*string)(e), wire.MaxName) }

type summed cosign.Handover

func (s *summed) Code(c *wire.Codec) { c.Handover((*cosign.Handover)(s)) }

type list [][]byte

func (l *list) Code(c *wire.Codec) {
	wire.List(c, (*[][]byte)(l), math.MaxInt32, func(entry *[]byte) { c.Bytes(entry, wire.MaxSize) })
}

// Bytes returns the entries as one file, for the replicas.
func (o *Orders) Bytes() []byte { return wire.Marshal(new(list(o.Entries()))) }

// Petitions returns the proposal and its approvals, in files that each fit a message. Sums would be smaller, but two of them cannot be merged.
func (o *Orders) Petitions() (files [][]byte) {
	const most = 2048
	for first := 0; first == 0 || first < len(o.Approvals); first += most {
		part := Orders{Revision: o.Revision, Proposal: o.Proposal, ProposedTo: o.ProposedTo, Approvals: o.Approvals[first:min(first+most, len(o.Approvals))], Summed: o.Summed}
		files = append(files, part.Bytes())
	}
	return files
}

// Parse is the inverse of [Orders.Bytes].
func Parse(data []byte) (*Orders, error) {
	var entries list
	if err := wire.Unmarshal(data, &entries); err != nil {
		return nil, err
	}
	return FromEntries(entries)
}

// rest is all that has no entries of its own.
type rest struct{ *Orders }

func (o rest) Code(c *wire.Codec) {
	wire.Number(c, &o.Revision)
	wire.List(c, &o.Replicas, wire.MaxReplicas, func(p *core.Peer) { codePeer(c, p) })
	o.Serial.Code(c)
	c.Hash(&o.ProposedTo)
	wire.Number(c, &o.Unlisted)
	if c.More(o.Proposal != nil) {
		if o.Proposal == nil {
			o.Proposal = new(Proposal)
		}
		o.Proposal.Code(c)
	}
}

// detail is what earlier releases can do without.
type detail struct{ *Orders }

func (o detail) isNeeded() bool {
	d := o.Serial.SerialDetail
	d.setBelief(0)
	return d != SerialDetail{} || o.OldKeysUntil != 0
}

func (o detail) Code(c *wire.Codec) {
	o.Serial.SerialDetail.Code(c)
	wire.Number(c, &o.OldKeysUntil)
	c.Require(o.isNeeded())
}

func kinds() []Order {
	return []Order{new(AddToken), new(RevokeToken), new(Propose), new(Withdraw), new(Approve), new(AbandonHistory), new(ResetSerial), new(NoteSerial), new(AddReplica), new(RemoveReplica)}
}

// Encode returns the bytes in which an order goes to the leader.
func Encode(order Order) []byte {
	kind := slices.IndexFunc(kinds(), func(other Order) bool { return reflect.TypeOf(other) == reflect.TypeOf(order) })
	return append([]byte{byte(kind)}, wire.Marshal(order)...)
}

// Decode is the inverse of [Encode].
func Decode(data []byte) (Order, error) {
	all := kinds()
	if len(data) == 0 || int(data[0]) >= len(all) {
		return nil, errors.New("an order of unknown kind")
	}
	return all[data[0]], wire.Unmarshal(data[1:], all[data[0]])
}

func (t *Token) Code(c *wire.Codec) {
	c.String(&t.Name, MaxTokenName)
	c.Fixed(t.Hash[:])
	wire.List(c, &t.Scope, MaxScope, func(n *snapshot.Name) { c.String((*string)(n), 255) })
	c.Bools(&t.MayForce, &t.MayOrder)
	wire.Number(c, &t.Nonce)
}

func (p *Proposal) Code(c *wire.Codec) {
	wire.Number(c, &p.Nonce)
	c.Hash(&p.From)
	c.Hash(&p.Roster)
	c.Digest(&p.File)
	c.Bools(&p.Abandoned, &p.AfterTheft)
}

func (e *Approve) Code(c *wire.Codec) {
	c.Hash(&e.Roster)
	wire.Number(c, &e.Witness)
	c.Require(e.Witness < cosign.MaxWitnesses)
	c.Fixed(e.Signature[:])
}

func (r *Refusal) Code(c *wire.Codec) {
	c.Fixed(r.Attempt[:])
	wire.Number(c, &r.Until)
}

func (a *RefusalFile) Code(c *wire.Codec) {
	c.Digest(&a.File)
	wire.Number(c, &a.Until)
}

func (e *RemoveReplica) Code(c *wire.Codec) {
	codePeer(c, &e.Peer)
	c.Bool(&e.Force)
}

func (e *RevokeToken) Code(c *wire.Codec)    { c.String(&e.Name, MaxTokenName) }
func (e *Withdraw) Code(c *wire.Codec)       { c.Hash(&e.From) }
func (e *AbandonHistory) Code(c *wire.Codec) { c.Hash(&e.Roster) }
func (e *AddReplica) Code(c *wire.Codec)     { codePeer(c, &e.Peer) }

func codePeer(c *wire.Codec, p *core.Peer) {
	c.String((*string)(p), wire.MaxName)
	c.Require(p.IsReplica())
}
