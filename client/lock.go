//go:build !wasm

package client

import "github.com/rogpeppe/go-internal/lockedfile"

// lockFile waits until nobody else has the lock on a file, which it makes if need be.
// The end of the process gives the lock up too.
func lockFile(path string) (unlock func(), err error) { return lockedfile.MutexAt(path).Lock() }
