//go:build !linux

package slack

import "time"

func set(time.Duration) {}

func rouse() {}
