//go:build !(cgo && !purego && (arm64 || (amd64 && (linux || freebsd))))

package bls

func native() []Library { return nil }
