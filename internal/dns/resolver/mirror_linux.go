package resolver

import (
	"fmt"
	"os"
	"syscall"
)

// DefaultMirror makes a folder in memory for [Config.Mirror]. A mirror belongs to an address, so each network namespace has its own folder.
func DefaultMirror() (string, error) {
	var network syscall.Stat_t
	if err := syscall.Stat("/proc/self/ns/net", &network); err != nil {
		return "", fmt.Errorf("finding the network namespace: %w", err)
	}
	dir := fmt.Sprintf("/dev/shm/halden-resolver-%d-%d", os.Geteuid(), network.Ino)
	return dir, makePrivate(dir)
}

// makePrivate fails unless dir is then a folder that only this user can write. Anybody may have made it first.
func makePrivate(dir string) error {
	if err := os.Mkdir(dir, 0o700); !os.IsExist(err) {
		return err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	if info.Mode() != os.ModeDir|0o700 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return fmt.Errorf("%s is not a folder of this user's alone", dir)
	}
	return nil
}
