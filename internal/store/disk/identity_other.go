//go:build !linux && !darwin && !freebsd

package disk

// Identity implements [FS], but cannot tell files apart.
func (d *Folder) Identity(string) (Identity, error) { return Identity{}, nil }
