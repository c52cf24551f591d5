//go:build !linux

package dev

import "syscall"

// Elsewhere, nodes outlive a parent that is killed outright.
func dieWithParent() *syscall.SysProcAttr { return nil }

func lowerPriority() {}
