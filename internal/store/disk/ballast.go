package disk

import "os"

// A Ballast is room on a disk that can be given back once that is full. Its file has no name, so no copy of the folder shares its blocks.
type Ballast struct{ file *os.File }

// TakeBallast takes so many bytes of the folder's disk.
func (d *Folder) TakeBallast(size int) (*Ballast, error) {
	f, err := os.CreateTemp(d.Path(), "ballast")
	if err != nil {
		return nil, err
	}
	b := &Ballast{f}
	err = os.Remove(f.Name())
	if err == nil {
		_, err = f.Write(make([]byte, size))
	}
	if err == nil {
		err = f.Sync()
	}
	if err != nil {
		b.Release()
		return nil, err
	}
	return b, nil
}

// Release frees the room at once. A nil ballast has none.
func (b *Ballast) Release() {
	if b != nil {
		b.file.Truncate(0) // closing alone would free it later
		b.file.Close()
	}
}

// Unshare writes the log's files again as they are, which no crash can harm. They then share no block with a copy.
func (l *Log) Unshare() error {
	for _, f := range l.files {
		if f == nil {
			continue
		}
		data, err := readAll(f)
		if err == nil {
			err = writeAndSync(f, data, 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
