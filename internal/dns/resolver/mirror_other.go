//go:build !linux

package resolver

import "errors"

// DefaultMirror fails: only Linux has a folder that is sure to be in memory.
func DefaultMirror() (string, error) { return "", errors.New("this system has no /dev/shm") }
