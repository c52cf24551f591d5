//go:build !linux || !(amd64 || arm64)

package disk

import (
	"errors"
	"os"
)

// Only Linux has a chute.
type chute struct{}

const directFlags = os.O_WRONLY

func openChute() *chute                            { return nil }
func (*chute) write(*os.File, []byte, int64) error { return errors.ErrUnsupported }
func (*chute) sync(*os.File, bool) error           { return errors.ErrUnsupported }
func (*chute) close()                              {}
