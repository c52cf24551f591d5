package ledger

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"halden.example/halden/internal/store/disk"
)

// With [Config.Trail], pruning leaves a trail: the log's hashes, from which the ledger can still prove to a
// node that has been away that the head extends what it has. A hash that it never had is zero or absent.
//
// The hashes within each run of 65,536 statements have a file, in tlog's order. Those above have one
// file for good, which grows by 30 KB a year. There is no checksum, so each proof is verified instead.
const (
	trailFile   = "ledger.hashes"
	trailPrefix = trailFile + "."
	trailLevels = 16
	trailBytes  = 2 * tlog.HashSize // for each statement
	// The trail counts against a quarter of [Limits.Bytes] at most. The rest of it comes on top, for no limit deletes a hash.
	trailShare = 4
)

// trailPlace returns where the trail has the nth hash of a level.
func trailPlace(level int, n int64) (file string, offset int64) {
	if level >= trailLevels {
		return trailFile, tlog.StoredHashIndex(level-trailLevels, n) * tlog.HashSize
	}
	perFile := int64(1) << (trailLevels - level)
	return fmt.Sprint(trailPrefix, n/perFile), tlog.StoredHashIndex(level, n%perFile) * tlog.HashSize
}

// trailSize returns the bytes of the trail below floor: those that count against the limits, and the rest.
func (l *Ledger) trailSize(floor uint64) (counted, onTop int64) {
	if !l.config.Trail || floor == 0 {
		return 0, 0
	}
	all := int64(floor-1) * trailBytes
	if counted = all; l.config.Limits.Bytes > 0 {
		counted = min(all, l.config.Limits.Bytes/trailShare)
	}
	return counted, all - counted
}

// A trailPatch is hashes on their way to the trail, by file.
type trailPatch map[string][]trailHash

type trailHash struct {
	offset int64
	hash   tlog.Hash
}

// add takes a record of hashes.
func (p trailPatch) add(r record) {
	level := bits.TrailingZeros64(r.number)
	for hash := range slices.Chunk(r.body, tlog.HashSize) {
		file, offset := trailPlace(level, int64(r.number>>level)-1)
		p[file] = append(p[file], trailHash{offset, tlog.Hash(hash)})
		level--
	}
}

// write makes the hashes durable. Those that are there already stay as they are, so a crash cannot harm them.
func (p trailPatch) write(fsys disk.FS) error {
	for _, name := range slices.Sorted(maps.Keys(p)) {
		if err := patchFile(fsys, name, p[name]); err != nil {
			return err
		}
	}
	return nil
}

func patchFile(fsys disk.FS, name string, hashes []trailHash) error {
	f, err := fsys.Create(name)
	if err != nil {
		return err
	}
	defer f.Close()
	from, to := hashes[0].offset, hashes[0].offset
	for _, h := range hashes {
		from, to = min(from, h.offset), max(to, h.offset)
	}
	data := make([]byte, to-from+tlog.HashSize)
	if _, err := f.ReadAt(data, from); err != nil && err != io.EOF {
		return err
	}
	for _, h := range hashes {
		copy(data[h.offset-from:], h.hash[:])
	}
	if _, err := f.WriteAt(data, from); err != nil {
		return err
	}
	return f.Sync()
}

// trailSkipped gives the trail the hashes below the floor that lie in segments which stay. A jump
// leaves such a segment for as long as the limit lasts, and its hashes lead across the hole.
func (l *Ledger) trailSkipped(s *state) error {
	for segment := s.oldest; l.trailed != s.floor; segment++ {
		if p, err := l.store.preface(segment); err != nil || p.head+1 >= s.floor {
			l.trailed = s.floor // what could not be read comes when it is pruned
		} else if err := l.trailSegment(segment, s.floor); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) trailSegment(segment int, floor uint64) error {
	f, err := l.fsys.Open(segmentFile(segment))
	if err != nil {
		return err
	}
	defer f.Close()
	trail := trailPatch{}
	err = l.salvage(f, segment, func(r record, _ int64) {
		if r.kind == kindHashes && r.number < floor {
			trail.add(r)
		}
	})
	if err != nil {
		return err
	}
	return trail.write(l.fsys)
}

// readTrail is [Ledger.ReadHashes], with the trail for what history lacks.
func (l *Ledger) readTrail(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		level, n := tlog.SplitStoredHashIndex(index)
		var err error
		if hashes[i], err = l.subtree(uint64(n+1)<<level, level); isAbsent(err) {
			hashes[i], err = l.trailHash(level, n)
		}
		if err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

func (l *Ledger) trailHash(level int, n int64) (hash tlog.Hash, err error) {
	name, offset := trailPlace(level, n)
	f, err := l.fsys.Open(name)
	if err != nil {
		return hash, err
	}
	defer f.Close()
	_, err = f.ReadAt(hash[:], offset)
	return hash, err
}

// proveByTrail is [Ledger.ProveTree] from a size whose hashes history lacks.
func (l *Ledger) proveByTrail(newer, older uint64) (proof tlog.TreeProof, ok bool) {
	newRoot, err := l.RootAt(newer)
	if err != nil {
		return nil, false
	}
	oldRoot, err := tlog.TreeHash(int64(older), tlog.HashReaderFunc(l.readTrail))
	if err == nil {
		proof, err = tlog.ProveTree(int64(newer), int64(older), tlog.HashReaderFunc(l.readTrail))
	}
	return proof, err == nil && tlog.CheckTree(proof, int64(newer), newRoot, int64(older), oldRoot) == nil
}

func isAbsent(err error) bool { return errors.Is(err, ErrPruned) || errors.Is(err, ErrMissing) }
