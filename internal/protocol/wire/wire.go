// Package wire defines the messages that nodes send each other.
//
// A message is one byte for its kind, then its fields in order: numbers as
// shortest varints, hashes and signatures as they are, and strings and lists
// after their length. Every length has a limit. Decoding checks form only. Whether a
// message is true is for the machine that receives it to find out.
//
// Fields and tags never change. A later release may add kinds, and fields at the end of
// a message, and this one ignores both (version.go).
//
// Each kind is registered once, beside its type, with the [Rule] that bounds its cost.
//
// Begin with signing.go, which has the messages of a round.
package wire

import (
	"errors"
	"fmt"
)

// MaxInTransit is how many of one peer's messages a node puts together at a time.
// If more are on their way, reordered packets keep pushing each other out.
const MaxInTransit = 32

// MaxFromReplica is the same between two replicas, which copy whole zones.
const MaxFromReplica = 256

// MaxSize bounds an encoded message. Anything larger travels in chunks.
const MaxSize = 256 << 10

// A Message is a pointer to one of the structs in this package.
type Message interface {
	// Code lists the fields, once, for both encoding and decoding.
	Code(c *Codec)
}

// A Lane is the way in which a kind of message travels.
type Lane uint8

const (
	// Datagram is for small messages that are better lost than late.
	Datagram Lane = iota
	// Paced is for larger ones whose sender bounds their rate, and repeats them if
	// it must. A congestion window would cost them whole round trips.
	Paced
	// Stream is for messages that are worth repeating for a moment until they
	// have arrived. They may still overtake each other.
	Stream
	// Bulk is the same for transfers, which must never hold up the other lanes.
	Bulk
)

// For returns the lane that a message of that size really takes. One of too many
// packets would too often be lost if it were sent only once.
func (l Lane) For(size int) Lane {
	if l == Datagram && size > OnePacket || l == Paced && size > 48<<10 {
		return Stream
	}
	return l
}

// Parities returns how many packets the transport adds to a message of so many, and so
// how many may be lost. At a loss of 1%, one saves 24 in 25 of the messages of eight
// packets that would be lost without it.
func (l Lane) Parities(packets int) int {
	if l.Resent() || packets < 3 {
		return 0
	}
	return 1
}

// Resent reports whether the transport repeats what is lost in this lane.
func (l Lane) Resent() bool { return l >= Stream }

// LaneOf returns the lane on which m travels.
func LaneOf(m Message) Lane {
	return KindOf(m).lane
}

// Encode returns the bytes of m, even if it is over a limit. To send them, use [Append].
func Encode(m Message) []byte {
	data, _ := Append(make([]byte, 0, 128), m)
	return data
}

// Append appends the bytes of m to dst. With an error, [Decode] would refuse them.
func Append(dst []byte, m Message) ([]byte, error) {
	k := KindOf(m)
	c := Codec{data: append(dst, k.Tag)}
	m.Code(&c)
	if c.err != nil {
		return c.data, fmt.Errorf("malformed %s: %w", k.Name, c.err)
	}
	return c.data, Check(Anyone, k.Tag, len(c.data)-len(dst))
}

// Decode parses a message, which then shares memory with data. It ignores up to
// [MaxExtension] bytes after the last field that this release knows.
func Decode(data []byte) (Message, error) {
	if len(data) == 0 {
		return nil, errors.New("an empty message")
	}
	if err := Check(Anyone, data[0], len(data)-MaxExtension); err != nil {
		return nil, err
	}
	k := kindByTag[data[0]]
	m, c := k.New(), Codec{data: data[1:], decoding: true}
	m.Code(&c)
	if len(c.data) > MaxExtension || len(data)-len(c.data) > k.Size {
		c.fail(errLong)
	}
	if c.err != nil {
		return nil, fmt.Errorf("malformed %s: %w", k.Name, c.err)
	}
	return m, nil
}

// Marshal returns the fields of m without a kind, for records on disk.
func Marshal(m Message) []byte {
	var c Codec
	m.Code(&c)
	return c.data
}

// Unmarshal is the inverse of [Marshal]. m then shares memory with data. Unlike [Decode]
// it ignores nothing: a node must not act on, or write back, part of what it has promised.
func Unmarshal(data []byte, m Message) error {
	c := Codec{data: data, decoding: true}
	m.Code(&c)
	if c.err == nil && len(c.data) > 0 {
		return errors.New("bytes after the last field")
	}
	return c.err
}
