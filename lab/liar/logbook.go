package liar

import (
	"bufio"
	"encoding/json"
	"os"

	"halden.example/halden/internal/ops/config"
	"halden.example/halden/internal/protocol/wire"
)

// A logbook is a file to which the processes of a gang append their notes, one a
// line. It is their private channel: instant, and outside the emulated network.
type logbook struct {
	appender, follower *os.File
	reader             *bufio.Reader
	partial            []byte // the start of a line that is still being written
}

type logLine struct {
	Note    note
	Message []byte `json:",omitempty"`
}

func openLogbook(path string) (b *logbook, err error) {
	b = new(logbook)
	if b.appender, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	if b.follower, err = os.Open(path); err != nil {
		return nil, err
	}
	b.reader = bufio.NewReader(b.follower)
	return b, nil
}

// write leaves out large messages, which hundreds of processes would each have to read.
func (b *logbook) write(n note) {
	line := logLine{Note: n}
	if n.Message != nil {
		if line.Message = wire.Encode(n.Message); len(line.Message) > wire.OnePacket {
			return
		}
	}
	json.NewEncoder(b.appender).Encode(line) // in one write; a lost note only weakens the gang
}

// read teaches g what has been appended since the last call.
func (b *logbook) read(g *Gang) {
	for {
		data, err := b.reader.ReadBytes('\n')
		if b.partial = append(b.partial, data...); err != nil {
			return
		}
		var line logLine
		if json.Unmarshal(b.partial, &line) == nil {
			line.Note.Message, _ = wire.Decode(line.Message)
			g.learn(line.Note)
		}
		b.partial = nil
	}
}

// ReadKeys reads a witness's key file.
func ReadKeys(path string) (Keys, error) {
	key, err := config.ReadWitnessKey(path)
	if err != nil {
		return Keys{}, err
	}
	return Keys{key.Signing, key.Transport, path}, nil
}
