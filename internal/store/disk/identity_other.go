//go:build !linux && !darwin && !freebsd

package disk

import "os"

// identify cannot tell files apart.
func identify(*os.File, string) (Identity, error) { return Identity{}, nil }
