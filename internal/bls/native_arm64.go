//go:build cgo && !purego

package bls

func native() []Library { return []Library{blst{}} }
