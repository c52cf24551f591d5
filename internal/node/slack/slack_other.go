//go:build !linux

package slack

import (
	"net"
	"time"
)

func set(time.Duration) {}

func rouse() {}

// Quiet returns l itself on this system.
func Quiet(l net.Listener) net.Listener { return l }
