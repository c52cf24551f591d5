package runner

import (
	"bytes"
	"errors"
	"hash/maphash"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
)

const blockSize = 16 << 10

// A vault keeps copies of data folders in memory.
//
// Who will be rolled back is not known when the copies must be made, so every
// candidate is copied: gigabytes, which written to disk would stall each witness's
// sync. But witnesses store nearly the same bytes, so equal blocks are kept once.
type vault struct {
	seed   maphash.Seed
	blocks sync.Map // by hash
}

// A backup is a folder's files, by their paths within it.
type backup map[string]copied

type copied struct {
	version version
	blocks  [][]byte
}

// A version changes whenever a file does.
type version struct{ size, modified int64 }

func newVault() *vault { return &vault{seed: maphash.MakeSeed()} }

// copy returns a copy of dir, and reports whether that is how it was at one
// instant, as after a crash: whether nothing changed while it was being read.
// Files that are as they were in an earlier attempt are not read again.
func (v *vault) copy(dir string, earlier backup) (b backup, still bool, err error) {
	before, err := versions(dir)
	if err != nil {
		return nil, false, err
	}
	b = backup{}
	for name, version := range before {
		if b[name] = earlier[name]; b[name].version == version {
			continue
		}
		blocks, err := v.read(filepath.Join(dir, name))
		if errors.Is(err, fs.ErrNotExist) {
			return b, false, nil
		} else if err != nil {
			return nil, false, err
		}
		b[name] = copied{version, blocks}
	}
	after, err := versions(dir)
	return b, maps.Equal(before, after), err
}

func versions(dir string) (map[string]version, error) {
	all := map[string]version{}
	return all, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				all[name] = version{info.Size(), info.ModTime().UnixNano()}
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func (v *vault) read(path string) (blocks [][]byte, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	for buffer := make([]byte, blockSize); ; {
		n, err := io.ReadFull(f, buffer)
		if n > 0 {
			blocks = append(blocks, v.keep(buffer[:n]))
		}
		if err == io.EOF || err == io.ErrUnexpectedEOF {
			return blocks, nil
		} else if err != nil {
			return nil, err
		}
	}
}

func (v *vault) keep(block []byte) []byte {
	hash := maphash.Bytes(v.seed, block)
	if kept, ok := v.blocks.Load(hash); ok && bytes.Equal(kept.([]byte), block) {
		return kept.([]byte)
	}
	block = bytes.Clone(block)
	v.blocks.Store(hash, block)
	return block
}

// restore makes dir as it was. It writes only the blocks that differ.
func (b backup) restore(dir string) error {
	now, err := versions(dir)
	if err != nil {
		return err
	}
	for name := range now {
		if _, existed := b[name]; !existed {
			err = errors.Join(err, os.Remove(filepath.Join(dir, name)))
		}
	}
	for name, file := range b {
		if now[name] != file.version {
			err = errors.Join(err, file.restore(filepath.Join(dir, name)))
		}
	}
	return err
}

func (c copied) restore(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	buffer, at := make([]byte, blockSize), int64(0)
	for _, block := range c.blocks {
		if n, _ := f.ReadAt(buffer[:len(block)], at); !bytes.Equal(buffer[:n], block) {
			_, writeErr := f.WriteAt(block, at)
			err = errors.Join(err, writeErr)
		}
		at += int64(len(block))
	}
	return errors.Join(err, f.Truncate(at), f.Close())
}
