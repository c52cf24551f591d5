//go:build !linux

package timeline

import "time"

// A runQueue knows nothing here.
type runQueue struct{}

func (runQueue) waited() time.Duration { return 0 }
func (runQueue) close()                {}
