// Package packing makes any stretch of a list of changes shorter, for its way to the witnesses.
//
// About half of a signed zone is noise, which no compressor can shorten: signatures, digests, keys, and the changes' IDs.
// Left in place it spoils the statistics of the rest. So a packed stretch has two columns:
//
//	the length of the noise, as a uvarint
//	the noise
//	the outline, as a Zstandard frame
//
// The outline is the rest of the stretch, with [marker] and a length where each run of noise was. A length of 0 stands
// for the marker's own byte. Only [Pack] knows what changes look like, and if it guesses wrongly the result is merely longer.
package packing

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// MaxSize bounds a stretch.
const MaxSize = 64 << 10

// marker is rare in names and in small numbers.
const marker = 0xf5

// maxOutline is that of a stretch which is all markers.
const maxOutline = 2 * MaxSize

// A leader packs on several goroutines, and a witness unpacks on one. A quiet process has neither coder.
var (
	encoders = sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(maxOutline), zstd.WithEncoderLevel(zstd.SpeedFastest)))
	}}
	outlineRooms = sync.Pool{New: func() any { return new([MaxSize]byte) }}
	decoder      = sync.OnceValue(func() *zstd.Decoder {
		return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxMemory(maxOutline)))
	})
)

func must[T any](coder T, err error) T {
	if err != nil {
		panic(err) // the options are constants
	}
	return coder
}

// Pack appends the packed form of up to [MaxSize] bytes, which may begin and end anywhere. It may be longer than they are.
func Pack(dst, stretch []byte) []byte {
	outline, noise := make([]byte, 0, len(stretch)), make([]byte, 0, len(stretch))
	done := 0
	for from, to := range noiseIn(stretch) {
		outline = appendEscaped(outline, stretch[done:from])
		outline = binary.AppendUvarint(append(outline, marker), uint64(to-from))
		noise = append(noise, stretch[from:to]...)
		done = to
	}
	outline = appendEscaped(outline, stretch[done:])

	encoder := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(encoder)
	dst = binary.AppendUvarint(dst, uint64(len(noise)))
	return encoder.EncodeAll(outline, append(dst, noise...))
}

func appendEscaped(outline, text []byte) []byte {
	for {
		before, after, found := bytes.Cut(text, []byte{marker})
		outline = append(outline, before...)
		if !found {
			return outline
		}
		outline, text = append(outline, marker, 0), after
	}
}

// Unpack undoes [Pack]. It returns nil unless packed stands for exactly size bytes. Whatever packed is, the work is
// bounded by its length and [MaxSize].
func Unpack(packed []byte, size int) []byte {
	noise, frame, ok := cutRun(packed)
	if !ok || size > MaxSize {
		return nil
	}
	room := outlineRooms.Get().(*[MaxSize]byte)
	defer outlineRooms.Put(room)
	outline, err := decoder().DecodeAll(frame, room[:0])
	if err != nil {
		return nil
	}
	stretch := make([]byte, 0, size)
	for {
		text, rest, found := bytes.Cut(outline, []byte{marker})
		stretch = append(stretch, text...)
		if !found {
			break
		}
		length, n := binary.Uvarint(rest)
		if n <= 0 || length > uint64(len(noise)) {
			return nil
		}
		if length == 0 {
			stretch = append(stretch, marker)
		}
		stretch = append(stretch, noise[:length]...)
		noise, outline = noise[length:], rest[n:]
	}
	if len(stretch) != size || len(noise) > 0 {
		return nil
	}
	return stretch
}

// cutRun cuts off a length and so many bytes.
func cutRun(data []byte) (run, rest []byte, ok bool) {
	length, n := binary.Uvarint(data)
	if n <= 0 || length > uint64(len(data)-n) {
		return nil, nil, false
	}
	return data[n:][:length], data[n:][length:], true
}
