package migrate

import "halden.example/halden/internal/store/disk"

// A peek is a folder whose logs can be opened without a write. To open a log otherwise takes two syncs, at every start.
type peek struct{ disk.FS }

func (p peek) Open(name string) (disk.File, error) {
	f, err := p.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return peekedFile{f}, nil
}

type peekedFile struct{ disk.File }

func (peekedFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }
func (peekedFile) WriteSectors([]byte, int64) error          { return nil }
func (peekedFile) Sync() error                               { return nil }
