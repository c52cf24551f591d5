//go:build !unix

package node

import "math"

func descriptors() int { return math.MaxInt32 }
