//go:build purego || !amd64

package pairing

// Available reports whether this processor can run [Check].
func Available() bool { return false }

func dot(_, _ *vector, _ *[2]vector, _ *vector, _ *[2]vector, _ []product) { panic(unavailable) }

func sum(*vector, *[maxTerms]*vector, []term) { panic(unavailable) }

const unavailable = "pairing: this processor lacks AVX-512 IFMA"
