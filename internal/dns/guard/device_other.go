//go:build !linux

package guard

import (
	"errors"
	"os"
	"syscall"
)

var errNotLinux = errors.New("the guard runs only on Linux")

func openDevice() (*os.File, error)                 { return nil, errNotLinux }
func reservePort() (uint16, *os.File, error)        { return 0, nil, errNotLinux }
func onDevice(_, _ string, _ syscall.RawConn) error { return errNotLinux }

func fromAnyAddress(_, _ string, _ syscall.RawConn) error { return nil }
