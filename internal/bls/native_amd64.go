//go:build cgo && !purego && (linux || freebsd)

package bls

// Unless CGO_CFLAGS has -D__BLST_PORTABLE__, blst uses the ADX instructions, which
// Intel's processors have had since 2014 and AMD's since 2017, and which some
// hypervisors hide. A module cannot set that flag for another. So on a processor
// without ADX, such a build leaves blst alone and uses gnark-crypto.
//
// blst's binding tries one of those instructions before Go starts, in its only call
// of blst_fp_sqr, and exits if that fails. The linker sends that call here instead.

/*
#cgo LDFLAGS: -Wl,--wrap=blst_fp_sqr

void __wrap_blst_fp_sqr(void *square, const void *x) {}

#ifdef __BLST_PORTABLE__
#define PORTABLE 1
#else
#define PORTABLE 0
#endif
*/
import "C"

import "golang.org/x/sys/cpu"

func native() []Library {
	if C.PORTABLE == 1 || cpu.X86.HasADX && cpu.X86.HasBMI2 {
		return []Library{blst{}}
	}
	return nil
}
