package blinder

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"halden.example/halden/internal/dns/private"
	"halden.example/halden/internal/store/disk"
	"halden.example/halden/snapshot"
)

// passesPrefix and a key's ID name a file of records: a name's digest, its pass, and a checksum of the two.
// It is never synced. A record that is lost or damaged costs only the 0.2 ms that its pass takes.
const (
	passesPrefix = "passes-"
	passRecord   = len(digest{}) + len(private.Pass{}) + 4
)

type digest [16]byte

// passes remembers those of one key. [passes.of] is safe for concurrent use between calls of [passes.learn].
type passes struct {
	secret *private.Secret
	salt   private.Pass // so that no digest is known before the key is
	known  map[digest]private.Pass
	folder disk.FS
	end    int64 // of the last whole record
}

func openPasses(folder disk.FS, secret *private.Secret) *passes {
	p := &passes{secret: secret, salt: secret.Pass(""), known: map[digest]private.Pass{}, folder: folder}
	file, err := folder.Open(p.fileName())
	if err != nil {
		return p
	}
	defer file.Close()
	size, _ := file.Size()
	records := bufio.NewReaderSize(io.NewSectionReader(file, 0, size), 1<<20)
	for record := make([]byte, passRecord); ; p.end += int64(passRecord) {
		if _, err := io.ReadFull(records, record); err != nil {
			return p
		}
		body, sum := record[:passRecord-4], record[passRecord-4:]
		if disk.Checksum(body) == binary.BigEndian.Uint32(sum) {
			p.known[digest(body)] = private.Pass(body[len(digest{}):])
		}
	}
}

func (p *passes) fileName() string { return passesPrefix + p.secret.Key().ID() }

func (p *passes) digest(name snapshot.Name) digest {
	sum := sha256.Sum256(append(append(make([]byte, 0, 320), p.salt[:]...), name...))
	return digest(sum[:])
}

// of returns the pass of a name that has been learned.
func (p *passes) of(name snapshot.Name) private.Pass { return p.known[p.digest(name)] }

// learn makes the passes that are new, on all cores. An error says only that they are not on the disk.
func (p *passes) learn(names []snapshot.Name) error {
	var missing []snapshot.Name
	for _, name := range names {
		if _, ok := p.known[p.digest(name)]; !ok {
			missing = append(missing, name)
		}
	}
	if missing == nil {
		return nil
	}
	var records []byte
	for i, pass := range inParallel(missing, p.secret.Pass) {
		d, start := p.digest(missing[i]), len(records)
		p.known[d] = pass
		records = append(append(records, d[:]...), pass[:]...)
		records = binary.BigEndian.AppendUint32(records, disk.Checksum(records[start:]))
	}
	file, err := p.folder.Create(p.fileName())
	if err != nil {
		return err
	}
	_, err = file.WriteAt(records, p.end)
	if err == nil {
		p.end += int64(len(records))
	}
	return errors.Join(err, file.Close())
}

// inParallel returns what work makes of each item.
func inParallel[T, U any](items []T, work func(T) U) []U {
	const share = 16
	results := make([]U, len(items))
	var taken atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), (len(items)+share-1)/share) {
		workers.Go(func() {
			for end := int(taken.Add(share)); end-share < len(items); end = int(taken.Add(share)) {
				for i := end - share; i < min(end, len(items)); i++ {
					results[i] = work(items[i])
				}
			}
		})
	}
	workers.Wait()
	return results
}
