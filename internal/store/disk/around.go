package disk

// AroundSyncs returns an [FS] that is fs, but has around make each call that waits for the disk to make something durable.
func AroundSyncs(fs FS, around func(sync func() error) error) FS { return aroundFS{fs, around} }

type aroundFS struct {
	FS
	around func(sync func() error) error
}

func (a aroundFS) Open(name string) (File, error)   { return a.wrap(a.FS.Open(name)) }
func (a aroundFS) Create(name string) (File, error) { return a.wrap(a.FS.Create(name)) }
func (a aroundFS) Sync() error                      { return a.around(a.FS.Sync) }
func (a aroundFS) SyncArchive() error               { return a.around(a.FS.SyncArchive) }

func (a aroundFS) wrap(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return aroundFile{f, a.around}, nil
}

type aroundFile struct {
	File
	around func(sync func() error) error
}

func (f aroundFile) Sync() error { return f.around(f.File.Sync) }

func (f aroundFile) WriteSectors(sectors []byte, offset int64) error {
	return f.around(func() error { return f.File.WriteSectors(sectors, offset) })
}
