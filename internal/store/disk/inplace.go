package disk

// InPlace returns fsys, except that a write to a file that it has made never needs a new block, also on btrfs. So such a file takes writes on a full disk.
func InPlace(fsys FS) FS { return inPlace{fsys} }

type inPlace struct{ FS }

func (p inPlace) Create(name string) (File, error) {
	f, err := p.FS.Create(name)
	if f, ok := f.(copiedOnWrite); ok && err == nil {
		f.writeInPlace() // which does nothing unless the file is empty
	}
	return f, err
}
