//go:build !linux && !darwin && !freebsd

package disk

// Identity implements [FS], but cannot tell files apart. Here only a mark that is ahead of its log shows a restore.
func (d *Folder) Identity(string) (string, error) { return "0", nil }
