//go:build !(cgo && !purego && (arm64 || (amd64 && (linux || freebsd))))

package bls

// The tag purego leaves blst out even with cgo, which saves compiling its C; that was not measured. It is off because
// only blst claims to sign in constant time, and it takes 0.13 ms in place of 0.20. Use it where blst does not build,
// or in a program that only verifies. See journal/two-libraries-for-one-curve.md.
func native() []Library { return nil }
