package archive

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"

	"halden.example/halden/cosign"
	"halden.example/halden/internal/store/disk"
)

// A part is the index of some consecutive statements, in a file that is written once:
//
//	the head's length ‖ the sealed head ‖ the edits, sorted by name and number
//
// The head has the span, and then a [block] for each blockEdits of the edits. So a name costs one read, and every byte that is
// read is checked. A file that a crash has torn is one that is damaged, so none is synced.
type part struct {
	span
	path   string
	start  int64 // where the edits are in the file
	blocks []block
}

// A span is the statements that a part covers.
type span struct {
	First, Last uint64
	Root        cosign.Hash // of the log at Last
}

type block struct {
	Name     nameHash // of its first edit
	Size     uint32
	Checksum uint32
}

// An edit says that a statement edits a name.
type edit struct {
	name   nameHash
	number uint64
}

const (
	partFormat = "halden-edited/v3"
	editSize   = 16 + 4 // a number is stored less its part's first
	blockEdits = 512
)

var be = binary.BigEndian

// A nameHash stands for a name, so that all edits have one size.
type nameHash [16]byte

func hashOf(name []byte) nameHash {
	sum := sha256.Sum256(name)
	return nameHash(sum[:])
}

func (h nameHash) compare(other nameHash) int { return bytes.Compare(h[:], other[:]) }

// writePart sorts the edits, which it may alter.
func writePart(path string, s span, edits []edit) (*part, error) {
	slices.SortFunc(edits, func(a, b edit) int { return cmp.Or(a.name.compare(b.name), cmp.Compare(a.number, b.number)) })
	p, body := &part{span: s, path: path}, make([]byte, 0, len(edits)*editSize)
	for some := range slices.Chunk(slices.Compact(edits), blockEdits) {
		from := len(body)
		for _, e := range some {
			body = be.AppendUint32(append(body, e.name[:]...), uint32(e.number-s.First))
		}
		p.blocks = append(p.blocks, block{some[0].name, uint32(len(body) - from), disk.Checksum(body[from:])})
	}
	head, _ := binary.Append(nil, be, s) // neither can fail: the sizes are fixed
	head, _ = binary.Append(head, be, p.blocks)
	head = disk.Seal(partFormat, head)
	p.start = int64(4 + len(head))
	return p, os.WriteFile(path, slices.Concat(be.AppendUint32(nil, uint32(len(head))), head, body), 0o600)
}

// readPart reads only the head.
func readPart(path string) (*part, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var size uint32
	if err := binary.Read(file, be, &size); err != nil {
		return nil, err
	}
	head, err := io.ReadAll(io.LimitReader(file, int64(size)))
	if err == nil {
		head, err = disk.Unseal(partFormat, head)
	}
	if err != nil {
		return nil, err
	}
	p := &part{path: path, start: 4 + int64(size)}
	read, err := binary.Decode(head, be, &p.span)
	if err != nil {
		return nil, err
	}
	p.blocks = make([]block, (len(head)-read)/binary.Size(block{}))
	_, err = binary.Decode(head[read:], be, p.blocks)
	return p, err
}

// numbers returns those of the statements that edit a name, in order.
func (p *part) numbers(name nameHash) (numbers []uint64, err error) {
	file, err := os.Open(p.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	i := max(sort.Search(len(p.blocks), func(i int) bool { return p.blocks[i].Name.compare(name) >= 0 })-1, 0)
	for ; i < len(p.blocks) && p.blocks[i].Name.compare(name) <= 0; i++ {
		data := make([]byte, p.blocks[i].Size)
		_, err := file.ReadAt(data, p.start+int64(i)*blockEdits*editSize)
		if err != nil || disk.Checksum(data) != p.blocks[i].Checksum {
			return nil, fmt.Errorf("%s: %w", p.path, disk.ErrCorrupt)
		}
		for e := range slices.Chunk(data, editSize) {
			if nameHash(e) == name {
				numbers = append(numbers, p.First+uint64(be.Uint32(e[len(name):])))
			}
		}
	}
	return numbers, nil
}
