package fetch

import (
	"halden.example/halden/cosign"
	"halden.example/halden/internal/protocol/core"
	"halden.example/halden/internal/store/disk"
)

// spoolFile holds the one batch that is being fetched to the disk. The next replaces any that a crash has left.
const spoolFile = "fetch.spool"

// A spool is where a blob's chunks go in place of memory. The first zone of 6 million names is twice what a witness has.
type spool struct {
	file disk.File
	job  *disk.Job // nil until all chunks are written; syncs them, and fills in err
	err  error     // of a write, or of that sync
}

// Spool is [Fetcher.Fetch] into a file of [Config.FS], for bytes that are only to be kept. Once that is whole and
// synced it returns its name, which lasts until [Fetcher.Drop]. Blobs are spooled one at a time, and only
// while the node does not want them in memory: it then returns nothing, and [Fetcher.Get] will have them.
func (s *Fetcher) Spool(d cosign.Digest, number uint64, from []core.Peer) (name string, err error) {
	b := s.find(d)
	if b == nil && s.spooling == nil {
		b, err = s.beginSpool(d)
		if err != nil {
			return "", err
		}
	}
	if b == nil || b != s.spooling {
		return "", nil
	}
	b.used = s.env.Clock.Now()
	b.wanted, b.awaited = b.used, true
	switch p := b.spool; {
	case p.job != nil && !p.job.Done():
	case p.err != nil:
		s.Drop(d)
		return "", p.err
	case p.job != nil:
		return spoolFile, nil
	case b.missing > 0:
		s.addSources(b, number, from)
	default:
		p.job = s.config.FS.Background(func() { p.err = p.file.Sync() })
	}
	return "", nil
}

func (s *Fetcher) beginSpool(d cosign.Digest) (*blob, error) {
	// The old file may have a second name, so it is not written over.
	if err := s.config.FS.Remove(spoolFile); err != nil {
		return nil, err
	}
	file, err := s.config.FS.Create(spoolFile)
	if err != nil {
		return nil, err
	}
	s.spooling = s.open(d)
	s.spooling.spool = &spool{file: file}
	return s.spooling, nil
}

// tendSpool deletes the file of a blob that has been forgotten.
func (s *Fetcher) tendSpool() {
	if b := s.spooling; b != nil && s.find(b.digest) != b {
		b.spool.file.Close()
		s.config.FS.Remove(spoolFile) // or else the next spool does
		s.spooling = nil
	}
}

func (p *spool) write(data []byte, at int) {
	if p.err == nil {
		_, p.err = p.file.WriteAt(data, int64(at))
	}
}
