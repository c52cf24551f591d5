//go:build !linux || !(amd64 || arm64)

package disk

import (
	"errors"
	"os"
)

// Only Linux has an AIO context.
type aioContext struct{}

const directFlags = os.O_WRONLY

func openAIO() *aioContext                              { return nil }
func (*aioContext) write(*os.File, []byte, int64) error { return errors.ErrUnsupported }
func (*aioContext) sync(*os.File, bool) error           { return errors.ErrUnsupported }
func (*aioContext) close()                              {}
