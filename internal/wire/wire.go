// Package wire defines the messages that nodes send each other.
//
// A message is one byte for its kind, then its fields in order: numbers as
// shortest varints, hashes and signatures as they are, and strings and lists
// after their length. Every length has a limit, and nothing may follow the last
// field. Decoding checks form only. Whether a message is true is for the machine
// that receives it to find out.
package wire

import (
	"errors"
	"fmt"
	"reflect"
)

// Protocol names this version of the messages in the TLS handshake.
const Protocol = "halden/1"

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
	// Datagram is for small messages that are better lost than late. One that
	// does not fit in a packet takes the Stream lane.
	Datagram Lane = iota
	// Stream is for messages that are on a statement's way to being published.
	// Of these, a [Proposal] that is not very large is sent once and may be lost.
	Stream
	// Bulk is for transfers, which must never hold up the other lanes. Of these,
	// a [Chunk] is sent once and may be lost.
	Bulk
)

type kind struct {
	tag  byte
	lane Lane
	typ  reflect.Type
}

var (
	kindByTag  [256]*kind
	kindByType = map[reflect.Type]*kind{}
)

// register gives a kind of message its first byte and its lane.
func register(tag byte, lane Lane, m Message) {
	if kindByTag[tag] != nil {
		panic(fmt.Sprintf("wire: tag %d is used twice", tag))
	}
	k := &kind{tag, lane, reflect.TypeOf(m)}
	kindByTag[tag], kindByType[k.typ] = k, k
}

// LaneOf returns the lane on which m travels.
func LaneOf(m Message) Lane { return kindByType[reflect.TypeOf(m)].lane }

// Encode returns the bytes of m.
func Encode(m Message) []byte {
	c := Codec{data: append(make([]byte, 0, 128), kindByType[reflect.TypeOf(m)].tag)}
	m.Code(&c)
	return c.data
}

// Decode parses a message, which then shares memory with data.
func Decode(data []byte) (Message, error) {
	if len(data) == 0 || len(data) > MaxSize {
		return nil, fmt.Errorf("message of %d bytes: must be 1 to %d", len(data), MaxSize)
	}
	k := kindByTag[data[0]]
	if k == nil {
		return nil, fmt.Errorf("message of unknown kind %d", data[0])
	}
	m := reflect.New(k.typ.Elem()).Interface().(Message)
	if err := Unmarshal(data[1:], m); err != nil {
		return nil, fmt.Errorf("malformed %s: %w", k.typ.Elem().Name(), err)
	}
	return m, nil
}

// Marshal returns the fields of m without a kind, for records on disk.
func Marshal(m Message) []byte {
	var c Codec
	m.Code(&c)
	return c.data
}

// Unmarshal is the inverse of [Marshal]. m then shares memory with data.
func Unmarshal(data []byte, m Message) error {
	c := Codec{data: data, decoding: true}
	m.Code(&c)
	if c.err == nil && len(c.data) > 0 {
		return errors.New("bytes after the last field")
	}
	return c.err
}
