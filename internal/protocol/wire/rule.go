package wire

import (
	"fmt"
	"reflect"
	"slices"
	"time"
)

// OnePacket is the size of the largest encoded message that travels as one packet,
// on a path with the smallest MTU that IPv6 allows: 1,280 bytes.
const OnePacket = 1164

// ShutOut is how long a witness is not listened to after a malformed message. One that has
// been repaired counts towards the promise of three seconds after 3 s, and must be heard by then.
const ShutOut = 2 * time.Second

// A Rule says who may send a kind of message, and bounds what it can cost. The
// transport and package budget enforce it before a machine sees the message, and
// README.md lists it.
type Rule struct {
	From Senders
	Size int  // the most bytes, encoded
	Work Work // the dearest thing that one message can make its receiver do
	Rate Rate // of messages from witnesses; zero if only replicas send it

	Detour Detour
}

// A Detour says when a message from one witness to another also goes by way of a
// replica. That is for the few kinds which a replica cannot answer in a witness's place.
type Detour uint8

// The choices.
const (
	Direct Detour = iota // never
	Follow               // if the peer's last packet came that way
	Seek                 // also if the peer has said nothing since the last such message
)

// Senders is a set of roles.
type Senders uint8

// The roles.
const (
	Witnesses Senders = 1 << iota
	Replicas
	Anyone = Witnesses | Replicas
)

// Work is a class of cost. A peer whose messages have wasted too much is refused
// every kind from Signature up.
type Work uint8

// The classes, cheapest first.
const (
	Lookup    Work = iota // in memory, and perhaps a small answer
	Transfer              // hashing, reading or sending as many bytes as a message holds
	Signature             // Ed25519 verifications, 50 µs each
	Pairing               // BLS verifications, 1.3 ms each
)

// A Rate shares out something that a node can do only so often. All figures are a
// second's worth. With 500 liars, the node does at most All + 500 × Sure for them.
type Rate struct {
	// Sure is what one peer gets whatever the others do. It should cover all that an
	// honest peer must have for a statement to be on time, at ten statements a second.
	Sure float64
	// Beyond that, one peer gets at most Each, and all together at most All.
	Each, All float64
}

// A Kind is one row of the registry.
type Kind struct {
	Rule
	Name string
	Tag  byte // the first byte of an encoded message
	lane Lane
	typ  reflect.Type
}

var (
	kindByTag  [256]*Kind
	kindByType = map[reflect.Type]*Kind{}
)

// retiredTags were those of kinds that are gone. Older nodes may still send them.
var retiredTags = []byte{80, 81, 82, 89, 110, 112, 120, 121, 122, 123, 131, 132}

// register declares a kind of message.
func register(tag byte, lane Lane, m Message, rule Rule) {
	k := &Kind{rule, reflect.TypeOf(m).Elem().Name(), tag, lane, reflect.TypeOf(m)}
	switch rate := rule.Rate; {
	case kindByTag[tag] != nil || slices.Contains(retiredTags, tag):
		panic(fmt.Sprintf("wire: tag %d is used twice", tag))
	case rule.From == 0 || rule.Size <= 0 || rule.Size > MaxSize:
		panic("wire: " + k.Name + " needs senders, and a size of at most MaxSize")
	case rule.From&Witnesses != 0 && (rate.Sure <= 0 || rate.Each <= 0 || rate.All < rate.Each):
		panic("wire: witnesses may send " + k.Name + ", so it needs a rate")
	}
	kindByTag[tag], kindByType[k.typ] = k, k
}

// Kinds lists every kind of message, by tag.
func Kinds() []*Kind {
	return slices.DeleteFunc(slices.Clone(kindByTag[:]), func(k *Kind) bool { return k == nil })
}

// KindOf returns the kind of m. That is nil for an [Echo], which no peer can send.
func KindOf(m Message) *Kind { return kindByType[reflect.TypeOf(m)] }

// New returns an empty message of this kind.
func (k *Kind) New() Message { return reflect.New(k.typ.Elem()).Interface().(Message) }

// Check returns an error unless a node in that role may send a message with that tag and size.
func Check(from Senders, tag byte, size int) error {
	switch k := kindByTag[tag]; {
	case k == nil:
		return fmt.Errorf("%w: %d", ErrUnknown, tag)
	case size > k.Size:
		return fmt.Errorf("%s of %d bytes: the limit is %d", k.Name, size, k.Size)
	case k.From&from == 0:
		return fmt.Errorf("%s from a node whose role does not send it", k.Name)
	}
	return nil
}
