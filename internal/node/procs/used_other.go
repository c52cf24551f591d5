//go:build !unix

package procs

import "time"

// TimeUsed is not known here, where only the verifier's tests run.
func TimeUsed() time.Duration { return 0 }
